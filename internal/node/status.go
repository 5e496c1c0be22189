package node

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/seal"
)

// Status is what a node knows of the stream and its links. Times are in seconds, and rates are a second.
// Name, Post, Revoked and the peers are enrolled names. Elsewhere a post or spare names a member with a call sign as "Boat 5 [Spare 2]".
type Status struct {
	Name   string  `json:"name"`
	Site   string  `json:"site"`
	Uptime float64 `json:"uptime_s"`
	// Number is this node's as a member. See Update.For.
	Number uint32 `json:"number"`
	// Version is that of this node's program.
	Version string `json:"version"`
	// Level is the site's, as far as this node knows it. Its program speaks those from OldestLevel to NewestLevel.
	Level       level.Level `json:"level"`
	OldestLevel level.Level `json:"oldest_level"`
	NewestLevel level.Level `json:"newest_level"`
	// Warnings name the nodes in reach that somebody must see to, a sentence each.
	Warnings []string `json:"warnings,omitzero"`
	// Role is "post", "spare" or "tablet".
	Role string `json:"role"`
	// State is "joining", "following" or "fenced", or on the post "recovering", "waiting for promote",
	// "refusing" or "accepting".
	State string `json:"state"`
	// Accepting is whether an update offered here could be accepted. If not, Reason says why.
	Accepting bool   `json:"accepting"`
	Reason    string `json:"reason,omitzero"`
	// OnlyNewKeys says that this post lacks old history, and takes a key that it does not know only from a publisher that is New.
	OnlyNewKeys bool `json:"only_new_keys,omitzero"`
	// Term rises each time a post starts. Post names the node that holds it.
	Term uint32 `json:"term"`
	Post string `json:"post,omitzero"`
	// Sure says that the term opened on the panel's answers, so that it strands no accepted update. A site's first does not.
	Sure bool `json:"sure"`
	// ForcedSteps counts the terms that this node has opened without the panel since it started. Each may have made a branch.
	ForcedSteps int `json:"forced_steps"`
	// StandIn says that Post took over by itself, and hands the role back.
	StandIn bool `json:"stand_in,omitzero"`
	// Panel names the nodes whose receipts the post counts. A spare needs all but one of them to take over.
	Panel []string `json:"panel,omitzero"`
	// Takeover says that this node takes over by itself from a post that is silent. Until a spare is ready to, it shows neither this nor a Panel.
	Takeover bool `json:"takeover"`
	// PostContact is PostHeard, PostSilent, CutOff, Searching or Revoked. PostHeard is the age of the newest word of a post,
	// and nil if there has been none since this node started.
	PostContact string   `json:"post_contact"`
	PostHeard   *float64 `json:"post_heard_s"`
	// Once this node has seen the role move, PreviousPost names who had it, and PostChanged is the time since then.
	PreviousPost string   `json:"previous_post,omitzero"`
	PostChanged  *float64 `json:"post_changed_s,omitzero"`
	// NextPost names a node that is taking over from Post, and has yet to open its term.
	NextPost string `json:"next_post,omitzero"`
	// HighestMember is the highest member's number that this node has seen: on its roster, over a link,
	// in a report or in a revocation.
	HighestMember uint32 `json:"highest_member"`
	// Revoked names the members that it knows to be revoked, or gives their numbers as "#number".
	Revoked []string `json:"revoked,omitzero"`
	// Key is this node's own, and RevokedKeys are those members'. By them a program that knows several nodes can pass over one that is revoked.
	Key         ed25519.PublicKey   `json:"key"`
	RevokedKeys []ed25519.PublicKey `json:"revoked_keys,omitzero"`
	// Unanswered names the tablets that a recovering post has not heard from, or that a promotion passed over and are not back.
	Unanswered []string `json:"unanswered,omitzero"`
	// Awaited names those of them that a recovering post is waiting for.
	Awaited []string `json:"awaited,omitzero"`

	// Delivered is the number of the last update that can be read here.
	Delivered uint64 `json:"delivered"`
	// Cursor is that place, while this node is a post that accepts. See Label.Heard.
	Cursor Cursor `json:"cursor,omitzero"`
	// PostTime is when the post made the newest packet that can be read here, by the post's clock. Subjects expire by it.
	PostTime time.Time `json:"post_time,omitzero"`
	// PostNow is the time at the post. Elsewhere it is the last that the node has heard plus the time since, so it may be late but is never early.
	PostNow time.Time `json:"post_now,omitzero"`
	// Stale is the time since this node last knew that it had all that the post had accepted. It grows
	// everywhere while the post lacks two witnesses, and so cannot know that it is still the post. With
	// NeverCurrent it has not known that since it started, so Stale is its uptime, and only a lower limit.
	Stale        float64 `json:"stale_s"`
	NeverCurrent bool    `json:"never_current,omitzero"`
	// LiveStale is the same for the newest updates alone, and nil until it is known. It is less than
	// Stale while the packets of HistoryMissing fill in behind them.
	LiveStale      *float64 `json:"live_stale_s"`
	HistoryMissing uint64   `json:"history_missing"`
	// WaitingFor is the older updates that a reader here is waiting for, or nil.
	WaitingFor *Wait `json:"waiting_for,omitzero"`
	// Packets is how many this node holds in order, of the PacketsMade by the post as last heard.
	Packets     uint64 `json:"packets"`
	PacketsMade uint64 `json:"packets_made"`
	// Pace is the packets that the post is making, and HoldingBack whether it is offered more.
	Pace        float64 `json:"pace_pps"`
	HoldingBack bool    `json:"holding_back"`
	// Limit is what holds this post back, and nil while nothing does.
	Limit *Limit `json:"limit,omitzero"`
	// FallingBehind names the tablets that this post does not slow for, since it is not their links that hold them back.
	// Each comes after any starved relay beside it.
	FallingBehind []string `json:"falling_behind,omitzero"`
	// MinRate is the post's. MinRateSet says that it is from Node.SetMinRate, and not from a Config.
	MinRate    float64 `json:"min_rate_pps,omitzero"`
	MinRateSet bool    `json:"min_rate_set,omitzero"`
	// Observer says that the post, as last heard, has this node as one. It may then fall behind.
	Observer bool `json:"observer,omitzero"`
	// Book names the site's own, if it has one. BookMayHelp says that this post is busy with updates that shrink, but by little.
	Book        string `json:"book,omitzero"`
	BookMayHelp bool   `json:"book_may_help,omitzero"`
	// WorstLag is the largest lag heard of. Slowest has it, by name where known and else as "#number".
	WorstLag float64 `json:"worst_lag_s"`
	Slowest  string  `json:"slowest,omitzero"`
	// LagUnknown counts the tablets that have not reported to this node since it became the post, or were behind in a report that is over 10 s old.
	// WorstLag may leave them out.
	LagUnknown int `json:"lag_unknown,omitzero"`

	// Waiting counts the offers that have reached the post, and that it has yet to take in. More may wait at their publishers.
	Waiting int `json:"waiting"`
	// PostWait is how long the oldest offer that the post knows of has waited, at the post or at its publisher.
	// New updates are that much older than Stale suggests. A tablet has it as last heard, in half seconds.
	PostWait float64 `json:"post_wait_s"`
	// Stranded counts the branches whose updates are still to be published again.
	Stranded int `json:"stranded_branches"`

	// Withheld lists what was accepted under keys that have since been retired or revoked.
	Withheld []Withheld `json:"withheld,omitzero"`

	LogBytes int64 `json:"log_bytes"`
	// DiskFree is the bytes left on the disk that holds the node's log, and nil where the system will not say.
	DiskFree *int64 `json:"disk_free_bytes"`
	// DiskTrouble is empty while the disk works.
	DiskTrouble string `json:"disk_trouble,omitzero"`
	// RadioTrouble says what keeps the node from finding peers or sending to them.
	RadioTrouble []string `json:"radio_trouble,omitzero"`

	Links    []LinkStatus `json:"links"`
	Counters Counters     `json:"counters"`
}

// Wait is the updates from First to Last, which the node is fetching for a reader. Where the node
// holds none after them, Last is a lower limit.
type Wait struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// OutOfReach says that no node in reach holds the first of them. The reader waits until one does.
	OutOfReach bool `json:"out_of_reach"`
}

// Limit is the packets a second that the post may admit, and the rule that allows no more.
type Limit struct {
	Rate float64 `json:"rate_pps"`
	// Rule is "cut", "search", "window", "changing", "ceiling", "bound", "forming", "restraint" or "channel".
	Rule string `json:"rule"`
	// Tablet names the one for which it is set, if there is one.
	Tablet string `json:"tablet,omitzero"`
}

// LinkStatus is one authenticated link.
type LinkStatus struct {
	Peer      string  `json:"peer"`
	SendRate  float64 `json:"send_rate_pps"` // frames that can get through; 0 until measured
	UsefulIn  float64 `json:"useful_in_pps"` // packets from the peer that were new here
	RoundTrip float64 `json:"round_trip_s"`
	Silence   float64 `json:"silence_s"`
	// Path is the way that frames to the peer take, and PathBytes the longest datagram that is sent on it.
	Path      string `json:"path,omitzero"`
	PathBytes int    `json:"path_bytes,omitzero"`
	Version   string `json:"version,omitzero"` // of the peer's program
	Forger    bool   `json:"forger,omitzero"`  // this node has caught the peer sending forged data
}

// Counters are totals since the node started.
type Counters struct {
	FramesSent     uint64 `json:"frames_sent"`
	FramesReceived uint64 `json:"frames_received"`
	DataReceived   uint64 `json:"data_received"`   // frames that held a packet
	DataWasted     uint64 `json:"data_wasted"`     // those that taught this node nothing
	Damaged        uint64 `json:"damaged_packets"` // found damaged on disk
	Forged         uint64 `json:"forged_blocks"`   // failed the post's signature
	BytesRead      uint64 `json:"bytes_read"`      // of updates handed to readers
	Unsent         uint64 `json:"unsent"`          // datagrams that the system refused to send
}

func (n *Node) Status() (Status, error) {
	status, err := n.statusInMemory()
	if free, known := n.room(); known {
		status.DiskFree = &free
	}
	return status, err
}

// statusInMemory lacks DiskFree, whose system call would wake the runtime's other threads.
func (n *Node) statusInMemory() (status Status, err error) {
	err = n.look(func(now time.Duration) error {
		stream, log, counted := n.core.Status(now), n.core.Ledger().Status(now), n.core.Counters()
		air := n.radioReport(now)
		status = Status{
			Name: n.Name(), Number: n.Number(), Site: hex.EncodeToString(n.identity.Site[:]), Uptime: now.Seconds(),
			Role: string(log.Role), State: string(log.State), Accepting: log.State == ledger.StateAccepting, Reason: log.Reason,
			Term: log.Term.Count, Delivered: log.Delivered, Packets: stream.Prefix, PacketsMade: stream.Head,
			Pace: stream.Admitted, HoldingBack: stream.HoldingBack, MinRate: stream.MinRate, MinRateSet: n.core.Ledger().Keys().MinRate().Set,
			Observer: stream.Observers.Has(n.identity.ID), OnlyNewKeys: n.core.Ledger().KeysWait(),
			Book: n.core.Ledger().Book().String(), BookMayHelp: n.core.Ledger().BookMayHelp(stream.Pace),
			Stranded: log.Stranded, LogBytes: log.Bytes, DiskTrouble: log.DiskTrouble, RadioTrouble: air.Trouble,
			Links: make([]LinkStatus, len(stream.Links)),
			Counters: Counters{
				counted.FramesSent, counted.FramesReceived, counted.DataReceived, counted.DataWasted, log.Damaged, log.Forged, n.bytesRead,
				air.Unsent,
			},
		}
		if status.Accepting {
			status.Cursor = Cursor{Site: n.identity.Site, Term: log.Term, Seq: log.Delivered}
		}
		if status.PostWait = stream.PostWait; log.Role == ledger.RolePost {
			backlog := n.intake.Backlog(now)
			status.Waiting, status.PostWait = backlog.Updates, backlog.Oldest.Round(time.Millisecond).Seconds()
		}
		whole, live := n.core.Stale(now)
		status.Stale, status.NeverCurrent, status.HistoryMissing = whole.Age.Seconds(), !whole.Known, log.Lacking
		if log.Wait.First > 0 {
			if status.WaitingFor = new(Wait(log.Wait)); log.Wait.First > log.Delivered {
				status.WaitingFor.OutOfReach = !stream.Outdone && !n.core.Touch(now).Live
			}
		}
		if live.Known {
			status.LiveStale = new(live.Age.Seconds())
		}
		status.Level, status.OldestLevel, status.NewestLevel = n.core.Ledger().Level(), n.core.Levels().Oldest, n.core.Levels().Newest
		status.Version, status.Warnings = n.core.Build(), n.warnings(stream.Links)
		status.Withheld, status.PostTime = n.withheld(), n.core.Ledger().PostTime()
		status.PostNow = n.core.Ledger().PostNow(now).UTC()
		revoked := n.core.Ledger().Keys().RevokedMembers()
		status.Revoked, status.Key, status.RevokedKeys = n.revokedNames(revoked), n.identity.SignKey, keysOf(revoked)
		status.HighestMember = uint32(n.highestMember(revoked, stream.Links))
		n.describePost(now, &status, &log, stream.Links)
		changes := n.changes(now)
		for _, member := range log.Unanswered {
			if !n.core.Watch().HeardSince(member.ID, n.core.Ledger().Election().OpenedAt()) {
				status.Unanswered = append(status.Unanswered, changes.Show(cmp.Or(member.Name, bareName(member.ID))))
			}
		}
		for _, member := range log.Awaited {
			status.Awaited = append(status.Awaited, changes.Show(cmp.Or(member.Name, bareName(member.ID))))
		}
		n.describeLimit(&status, &stream)
		// The pulse leaves out the tablets that are catching up, since the post does not wait for them.
		id, lag, outdated := n.core.Watch().Slowest(now, stream.Observers.Excused()...)
		if lag > stream.WorstLag {
			stream.Slowest, stream.WorstLag = id, lag
		}
		if status.WorstLag = stream.WorstLag.Seconds(); stream.WorstLag > 0 {
			status.Slowest = changes.Show(n.nameOf(stream.Slowest, stream.Links))
		}
		if log.Role == ledger.RolePost {
			status.LagUnknown = n.unreported() + outdated
		}
		for i, l := range stream.Links {
			path := air.Paths[l.Addr]
			status.Links[i] = LinkStatus{
				Peer: l.Peer.Name, SendRate: l.SendRate, UsefulIn: l.UsefulIn, RoundTrip: l.RoundTrip.Seconds(), Silence: l.Silence.Seconds(),
				Version: n.core.BuildOf(l.Peer.ID), Forger: l.Forger, Path: path.Name, PathBytes: path.Size,
			}
		}
		return nil
	})
	return status, err
}

func (n *Node) describeLimit(status *Status, stream *core.Status) {
	if limit := stream.Limit; limit.Rule != "" {
		if status.Limit = (&Limit{Rate: limit.Rate, Rule: string(limit.Rule)}); stream.LimitedBy != site.Nobody {
			status.Limit.Tablet = n.nameOf(stream.LimitedBy, stream.Links)
		}
	}
	for _, id := range stream.Alone {
		status.FallingBehind = append(status.FallingBehind, n.nameOf(id, stream.Links))
	}
}

// unreported is all of the tablets at a post that is starting, since it gets no reports.
func (n *Node) unreported() (tablets int) {
	log := n.core.Ledger()
	for _, m := range n.roster {
		if m.ID != n.identity.ID && !log.Keys().Revoked(m.ID) && (!log.Leads() || !n.core.Watch().HasReported(m.ID)) {
			tablets++
		}
	}
	return tablets
}

func (n *Node) highestMember(revoked []site.Member, links []core.LinkStatus) site.ID {
	var seen []site.ID
	for _, m := range slices.Concat(revoked, n.roster) {
		seen = append(seen, m.ID)
	}
	for _, l := range links {
		seen = append(seen, l.Peer.ID)
	}
	for _, c := range n.core.Watch().Contacts() {
		seen = append(seen, c.ID)
	}
	return slices.Max(append(seen, n.identity.ID))
}

// ownWarnings are those about this node itself, which no tablet's report would bring to the post's page.
func (n *Node) ownWarnings() (warnings []string) {
	add := func(format string, args ...any) {
		warnings = append(warnings, overview.Isolate(n.Name())+fmt.Sprintf(format, args...))
	}
	if rivalled := n.core.Ledger().Election().Rivalled(); rivalled && n.core.Touch(n.now()).Live && !n.core.Ledger().Leads() {
		add(" is running on another device too, and that one is accepting updates. Stop this one.")
	} else if rivalled {
		add(" has been started on a second device, and the two have stopped each other. " +
			"Stop the copy, and then run `tidecast promote` on the one that is to be the post.")
	}
	if n.isShutOut() {
		add(" has been revoked, and gets no more updates. To use this device again, enrol it anew.")
	}
	if why := n.core.Ledger().WhyNoTakeover(n.now()); why != "" {
		add(" hears no post, and cannot take over, because %s.", why)
	}
	if n.core.Ledger().Election().LeadsUnderSharedKey() {
		add(" signs with a key that every spare shares, even a revoked one: run `tidecast site upgrade`.")
	}
	if log := n.core.Ledger(); log.ClaimsInDoubt(n.now()) && log.Unclaimed() > 0 {
		add(" lacks up to %d packets that an earlier post is said to have accepted, and no member has them. Import them from a revoked tablet's folder or a stick. "+
			"If a revoked member made them up, run `tidecast republish --dismiss` with its name.", log.Unclaimed())
	} else if log.Leads() && log.Unclaimed() > 0 {
		add(" lacks up to %d packets that an earlier post accepted. Bring that post, or the tablets that were with it, into reach.", log.Unclaimed())
	} else if waiting := log.AwaitingPost(n.now()); waiting > 0 {
		add(" knows of up to %d accepted packets from a split that are not in its stream. They wait for a post with two other nodes in reach.", waiting)
	}
	if n.core.Ledger().FilesAwaitRoom() {
		add(" has too little room to publish the files of a stranded branch again. Free some space on its disk.")
	}
	if n.core.Ledger().Keys().HalfSpent() {
		add(" has signed half of the facts that its key may, and leads no more once it has signed all. See that the site has a spare.")
	}
	if log := n.core.Ledger(); log.KeysWait() && log.ReadsFail() {
		add(" cannot read some old history, and takes no update under a key that it does not know. Mend or replace its disk.")
	} else if log.KeysWait() {
		add(" lacks old history, and takes no update under a key that it does not know. " +
			"It fetches that from any tablet in reach that has it. If none has, bring every tablet into reach, or run `tidecast promote --forget-keys`.")
	}
	if n.rosterErr != nil {
		add(" cannot read its keys, and so cannot take a newer list of members: %v", n.rosterErr)
	} else if log := n.core.Ledger(); log.Keys().Unlisted() > 0 {
		add(" has an old list of members, which lacks %d of them. Copy site/roster.key into its folder.", log.Keys().Unlisted())
	}
	if word := n.core.Ledger().Keys().RevokedMinRate(); word.Set && n.core.Ledger().Leads() {
		add(" ignores a minimum rate of %v that a revoked post had set. Run `tidecast min-rate` with the rate that you want.", word.Rate)
	}
	if err := n.core.Ledger().Keys().Outdated(); err != nil {
		add(" only relays, and is neither a witness, a voter nor the post, because %v. Upgrade it, or revoke that member if nobody has raised the level.", err)
	} else if err := n.core.Ledger().Election().Disqualified(); err != nil {
		add(" cannot be promoted: %v.", err)
	}
	if pair, found := n.core.Ledger().RosterChanges(n.now()).Namesakes(n.roster, n.core.Ledger().Keys().Shuns); found {
		add(" has two tablets with the call sign %s, so an order to that sounds on both: %s and %s. Rename one with `tidecast crew`.",
			overview.Isolate(pair[0].CallSign), overview.Isolate(pair[0].Name), overview.Isolate(pair[1].Name))
	}
	for _, spare := range n.core.Ledger().Keys().Appointees() {
		if name := n.nameOfKey(spare.ID, spare.SignKey, nil); n.core.Ledger().Leads() && n.changes(n.now()).IsMarkedObserver(name) {
			add(" waits for %s, which is marked as an observer but has been made a spare. To make it an observer again, revoke it and enrol it anew. "+
				"To keep it a spare, run `tidecast crew --no-observer` for it.", overview.Isolate(n.shown(name)))
		}
	}
	for _, signer := range n.core.Ledger().Keys().OverQuota() {
		advice := "Revoke it."
		if n.core.Ledger().Keys().Shuns(&signer) {
			advice = "If history or withheld updates are missing here, revoke it again at a node that has them."
		}
		add(" takes no more facts from %s, whose key has signed more than any node would. %s", overview.Isolate(n.shown(n.nameOfKey(signer.ID, signer.SignKey, nil))), advice)
	}
	if lost := n.core.Uplink().Lost(); len(lost) > 0 {
		add(": %v. `tidecast outbox` lists every lost report (%d).", n.statusOfReport(lost[len(lost)-1]).Loss(), len(lost))
	}
	if count, authors := n.core.Uplink().GivenUp(n.now()); count > 0 {
		add(" has had no room to keep %d reports of %s, out of reach, and they may have no other copy. Ask for what is not in the stream to be sent again.",
			count, overview.Isolate(strings.Join(authors, ", ")))
	}
	if source, recent := n.core.ForgerySource(n.now()); recent {
		add(" was sent forged data, and delivered none of it. It came first from %s, which may only have passed it on. The post says where it began.", overview.Isolate(n.shown(source.Name)))
	} else if forgery, recent := n.core.UnnamedForgery(n.now()); recent {
		add(" was sent forged data, delivered none of it, and cannot tell who forged it. %s", describeWays(forgery))
	}
	for _, speaker := range n.core.ShunnedSpeakers(n.now()) {
		add(" ignores the broadcasts of %s for now, since they have brought forged data.", overview.Isolate(n.shown(speaker.Name)))
	}
	if n.hasFormer {
		add(" has set aside another member's reports and acknowledgements, and will not send them. Delete %s/%s* and restart it.", site.LogFolder, formerPrefix)
	}
	for _, w := range n.withheld() {
		warnings = append(warnings, w.String())
	}
	return warnings
}

func (n *Node) warnings(links []core.LinkStatus) []string {
	warnings := n.ownWarnings()
	add := func(name, format string, args ...any) {
		warnings = append(warnings, overview.Isolate(n.shown(name))+fmt.Sprintf(format, args...))
	}
	for _, l := range links {
		if l.Forger {
			add(l.Peer.Name, " has sent this node forged data.")
		}
	}
	for _, id := range n.core.Twins() {
		add(n.nameOf(id, links), " is running on two devices at once.")
	}
	for _, s := range n.core.Strangers() {
		if name := cmp.Or(s.Name, n.nameOf(s.ID, links)); s.ByPolicy() {
			add(name, " is in reach but cannot link: it runs version %s with --policy %s, which is not this node's policy.", s.Build, s.Policy)
		} else if s.Wire == seal.Version {
			add(name, " is in reach but cannot link: it links at %v, and this node at %v. Upgrade the one with the lower level.", s.Levels, n.core.Linkable())
		} else {
			add(name, " is in reach but cannot link: it is another build, which speaks wire %d, and this node speaks wire %d.", s.Wire, seal.Version)
		}
	}
	return warnings
}

func describeWays(forgery core.Forgery) string {
	var ways []string
	for _, peer := range forgery.Through {
		ways = append(ways, "through "+overview.Isolate(peer.Name))
	}
	if forgery.Elsewhere {
		ways = append(ways, "by broadcast or an earlier link")
	}
	return "It came " + strings.Join(ways, " or ") + ". A neighbour passes data on before it can check it, so this accuses nobody."
}

func (n *Node) nameOf(id site.ID, links []core.LinkStatus) string {
	return n.nameOfKey(id, nil, links)
}
