package httpapi

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
)

func metricsHandler(s *Server) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{s}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// A compressor would cost a megabyte to save a kilobyte.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

// statusCollector reads the status at each scrape, so metrics cost nothing in between.
type statusCollector struct{ *Server }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	s, err := c.node.Status()
	if err != nil {
		return
	}
	var labels prometheus.Labels
	// One repeat would fail the whole scrape. A restarted peer may hold two links for a moment, and two revoked members may share a name.
	added := map[string]bool{}
	add := func(name, help string, value float64) {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		if series := fmt.Sprint(name, labels); !added[series] {
			added[series] = true
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidecast_"+name, help, nil, labels), kind, value)
		}
	}
	add("delivered_updates", "The number of the last update that can be read here.", float64(s.Delivered))
	add("stale_seconds", "Time since this node last knew that it had all that the post had accepted.", s.Stale)
	add("never_current", "1 until this node has been up to date since it started.", oneIf(s.NeverCurrent))
	if s.LiveStale != nil {
		add("live_stale_seconds", "Like stale_seconds, but ignoring old history that is still being fetched.", *s.LiveStale)
	}
	if s.PostHeard != nil {
		add("post_heard_seconds", "The age of the newest word of a post.", *s.PostHeard)
	}
	if wait := s.WaitingFor; wait != nil {
		add("waiting_for_first_update", "The first of the older updates that a reader here waits for.", float64(wait.First))
		add("waiting_for_last_update", "The last of them.", float64(wait.Last))
		add("waiting_for_out_of_reach", "1 while no node in reach has the first of them.", oneIf(wait.OutOfReach))
	}
	var withheld uint64
	for _, w := range s.Withheld {
		withheld += w.Updates
	}
	add("withheld_updates", "Updates here that were accepted under a key which is now retired or revoked.", float64(withheld))
	add("unanswered_tablets", "Tablets that a starting or promoted post has not heard from.", float64(len(s.Unanswered)))
	add("awaited_tablets", "Nodes that this post or spare waits for.", float64(len(s.Awaited)))
	add("revoked_members", "Members that this node knows to be revoked.", float64(len(s.Revoked)))
	add("highest_member", "The highest member's number that this node has seen.", float64(s.HighestMember))
	add("uptime_seconds", "Time since this node started.", s.Uptime)
	add("history_missing_packets", "Packets behind the live stream that this node has yet to get.", float64(s.HistoryMissing))
	add("held_packets", "Packets held in order.", float64(s.Packets))
	add("made_packets", "Packets made by the post, as last heard.", float64(s.PacketsMade))
	add("pace_packets_per_second", "The post's pace, as last heard.", s.Pace)
	add("holding_back", "1 while the post is offered more than it takes.", oneIf(s.HoldingBack))
	add("worst_lag_seconds", "The largest lag heard of.", s.WorstLag)
	add("accepting", "1 while an update offered here could be accepted.", oneIf(s.Accepting))
	add("term", "The post's term, which rises each time a post starts.", float64(s.Term))
	add("panel_members", "Nodes on the newest panel that this node has heard of.", float64(len(s.Panel)))
	add("stand_in", "1 while the post is a spare that will hand the role back.", oneIf(s.StandIn))
	add("takeover", "1 if this node takes over by itself from a silent post.", oneIf(s.Takeover))
	add("sure_term", "1 if the term opened on the panel's answers.", oneIf(s.Sure))
	add("forced_steps_total", "Terms that this node has opened without the panel. Each may have made a branch.", float64(s.ForcedSteps))
	add("waiting_offers", "Offers that have reached the post, and that it has yet to take in.", float64(s.Waiting))
	add("post_wait_seconds", "How long the oldest offer that the post knows of has waited, as last heard.", s.PostWait)
	add("stranded_branches", "Branches whose updates are still to be published again.", float64(s.Stranded))
	add("log_bytes", "The log's size on disk.", float64(s.LogBytes))
	if s.DiskFree != nil {
		add("disk_free_bytes", "Space left on the disk that holds the node's folder.", float64(*s.DiskFree))
	}
	add("disk_trouble", "1 while the disk is full or failing.", oneIf(s.DiskTrouble != ""))
	add("damaged_packets_total", "Packets found damaged on disk.", float64(s.Counters.Damaged))
	add("forged_blocks_total", "Blocks that failed the post's signature.", float64(s.Counters.Forged))
	add("warnings", "Nodes in reach that forge data, run twice, or cannot link. The status names them.", float64(len(s.Warnings)))
	add("links", "Authenticated links.", float64(len(s.Links)))
	add("read_bytes_total", "Bytes of updates handed to readers.", float64(s.Counters.BytesRead))
	add("frames_sent_total", "Frames sent.", float64(s.Counters.FramesSent))
	add("unsent_datagrams_total", "Datagrams that the system refused to send.", float64(s.Counters.Unsent))
	add("frames_received_total", "Frames received.", float64(s.Counters.FramesReceived))
	add("data_received_total", "Frames received that held a packet.", float64(s.Counters.DataReceived))
	add("data_wasted_total", "Data frames that taught this node nothing.", float64(s.Counters.DataWasted))

	add("radio_trouble", "Faults that keep the node from finding peers or sending to them. The status names them.", float64(len(s.RadioTrouble)))

	if site, _ := c.node.Overview(); site != nil {
		add("site_warnings", "Warnings on the post's live page.", float64(len(site.Warnings)))
		add("scarce_packets", "Packets of old history that are on fewer than three disks.", float64(site.Scarce))
		if site.Post.DiskHours != nil {
			add("disk_left_seconds", "How long the post's free space lasts, at the pace of the last hour.", *site.Post.DiskHours*time.Hour.Seconds())
		}
		standing, err := c.Calls(context.Background())
		isInDoubt := err != nil || len(standing) > 0 && standing[0].Partial
		add("calls_in_doubt", "1 while the post's list of calls for help may be incomplete or out of date.", oneIf(isInDoubt))
		const unseen = "1 for each SOS that nobody has marked as seen. The series with no labels is 0, and is absent while the list is in doubt."
		if !isInDoubt {
			add("unseen_call_info", unseen, 0)
		}
		isAdded := map[[2]string]bool{}
		for _, call := range standing {
			crew, name := callerOf(call), call.Name.String()
			if call.Sender == "" { // a tracker's call changes its name, which would start the alert's wait afresh
				crew, name = call.CallSign, ""
			}
			if key := [2]string{crew, name}; call.Seen.IsZero() && !isAdded[key] {
				labels, isAdded[key] = prometheus.Labels{"crew": strings.ToValidUTF8(crew, "?"), "name": name}, true
				add("unseen_call_info", unseen, 1)
			}
		}
		for _, state := range overview.States {
			labels = prometheus.Labels{"state": string(state)}
			add("tablets", "Tablets in each state, as on the post's live page.", float64(site.Counts[state]))
		}
		for _, tablet := range site.Tablets {
			if labels = (prometheus.Labels{"tablet": tablet.Name}); tablet.DiskFree != nil {
				add("tablet_disk_free_bytes", "Space left on a tablet's disk, as of its last report.", float64(*tablet.DiskFree))
			}
			labels = prometheus.Labels{"tablet": tablet.Name, "state": string(tablet.State)}
			add("tablet_info", "Always 1. The labels give a tablet's state.", 1)
		}
	}

	for _, link := range s.Links {
		labels = prometheus.Labels{"peer": link.Peer}
		add("link_send_rate_frames_per_second", "Frames that can get through to the peer.", link.SendRate)
		add("link_useful_packets_per_second", "Packets from the peer that were new here.", link.UsefulIn)
		add("link_round_trip_seconds", "The link's round trip.", link.RoundTrip)
		add("link_silence_seconds", "Time since the peer's last frame.", link.Silence)
	}
	for _, contact := range tidecast.PostContacts {
		labels = prometheus.Labels{"contact": contact}
		add("post_contact", "1 for whichever holds: the post is heard or silent, or this node is cut off, searching or revoked.", oneIf(s.PostContact == contact))
	}
	labels = prometheus.Labels{"post": s.Post}
	add("post_info", "Always 1. The label names the post, as this node has it.", 1)
	changed := math.Inf(1)
	if s.PostChanged != nil {
		changed = *s.PostChanged
	}
	add("post_changed_seconds", "Time since this node saw the role move to that post, or +Inf if it has not.", changed)
	labels = prometheus.Labels{"members": strings.Join(s.Awaited[:min(len(s.Awaited), 20)], ", ")}
	add("awaited_info", "1 while this post or spare waits for other nodes, or for `promote`. The label names up to 20.", oneIf(len(s.Awaited) > 0 || s.State == "waiting for promote"))
	labels = prometheus.Labels{"name": s.Name, "site": s.Site, "role": s.Role, "state": s.State}
	add("node_info", "Always 1. The labels say what the node is.", 1)
	labels = prometheus.Labels{"version": s.Version}
	add("build_info", "Always 1. The label is the program's version.", 1)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func callerOf(call apiwire.Call) string { return site.Show(call.CallSign, call.Sender) }
