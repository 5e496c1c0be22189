package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what a node knows of the stream and its links, and on the post how every tablet is",
		Args:  arguments(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	all := cmd.Flags().Bool("all", false, "on the post, list every tablet")
	return asClient(cmd, func(node *client.Client, _ []string) error {
		status, err := node.Status(cmd.Context())
		if err != nil {
			return err
		}
		site, err := node.Overview(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(struct {
				tidecast.Status
				Overview *tidecast.Overview `json:"overview,omitzero"`
			}{status, site})
		}
		if site != nil {
			site.Warnings = slices.DeleteFunc(site.Warnings, func(w string) bool { return slices.Contains(status.Warnings, w) })
		}
		members, err := node.Members(cmd.Context())
		if err != nil {
			return err
		}
		if err := printStatus(cmd.OutOrStdout(), withCallSigns(status, members)); err != nil || site == nil {
			return err
		}
		return printOverview(cmd.OutOrStdout(), site, *all)
	})
}

// withCallSigns adds them to the names that the status keeps as they were enrolled, for programs.
func withCallSigns(s tidecast.Status, members []tidecast.Member) tidecast.Status {
	signs := map[string]string{}
	for _, m := range members {
		signs[m.Name] = m.CallSign
	}
	s.Name, s.Post = site.Show(signs[s.Name], s.Name), site.Show(signs[s.Post], s.Post)
	for i, l := range s.Links {
		s.Links[i].Peer = site.Show(signs[l.Peer], l.Peer)
	}
	return s
}

var contactWords = map[string]string{
	tidecast.PostHeard:  "the command post is heard",
	tidecast.PostSilent: "the command post is silent: all the tablets around it are in reach, and have lost it",
	tidecast.PostLost:   "no command post is heard: this tablet cannot tell whether it has stopped, or is only out of reach",
	tidecast.CutOff:     "this tablet is cut off: it has no links, so move it towards another",
	tidecast.Revoked:    "this node has been revoked: enrol it anew",
	tidecast.Searching:  "looking for the command post",
}

func printStatus(out io.Writer, s tidecast.Status) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(shown bool, format string, args ...any) {
		if shown {
			_, _ = fmt.Fprintf(table, format+"\n", args...) // Flush reports it
		}
	}
	row(true, "Node\t%s (%s), up %v", overview.Isolate(s.Name), s.Role, inSeconds(s.Uptime).Round(time.Second))
	row(s.Version != "", "Version\t%s", s.Version)
	row(s.Level > 0, "Level\t%d; this release speaks %v", s.Level, level.Range{Oldest: s.OldestLevel, Newest: s.NewestLevel})
	row(true, "State\t%s", s.State)
	row(s.Role != "tablet" && s.Reason != "", "Reason\t%s", s.Reason)
	row(len(s.Unanswered) > 0, "Unanswered\t%s", countedNames(s.Unanswered, 20))
	row(len(s.Awaited) > 0, "Waiting for\t%s", countedNames(s.Awaited, 20))
	row(s.Term > 0, "Term\t%d, held by %s", s.Term, s.Post)
	row(s.StandIn, "Stand-in\t%s hands the role back when the post returns, unless it is promoted", overview.Isolate(s.Post))
	row(s.Forced(), "Forced\tthis term opened without the panel, so whatever another post accepted is published again when the two meet")
	row(s.Role != "tablet" && len(s.Panel) > 0, "Panel\t%s", countedNames(s.Panel, 20))
	row(s.Role == "spare" && s.Takeover, "Takeover\tby itself, if all but one of the panel lose the post")
	row(s.Role == "spare" && !s.Takeover && len(s.Panel) > 0, "Takeover\tonly by `tidecast promote`")
	row(s.Role == "spare" && len(s.Panel) == 0, "Takeover\tnot ready")
	row(s.NextPost != "", "New post\t%s is taking over", overview.Isolate(s.NextPost))
	if s.PostChanged != nil {
		row(s.NextPost == "", "New post\t%s took over from %s, %v ago",
			overview.Isolate(s.Post), overview.Isolate(s.PreviousPost), inSeconds(*s.PostChanged).Round(time.Second))
	}
	row(s.Role != "post" && s.PostContact != "", "Contact\t%s", contactWords[s.PostContact])
	if s.PostHeard != nil {
		row(s.Role != "post" && s.PostContact != tidecast.PostHeard, "Post last heard\t%v ago", inSeconds(*s.PostHeard).Round(time.Second))
	}
	row(true, "Delivered\t%d updates", s.Delivered)
	row(!s.NeverCurrent, "Up to date\tas of %v ago", inSeconds(s.Stale).Round(time.Second/10))
	row(s.NeverCurrent, "Up to date\tnot since it started")
	row(s.PacketsMade > s.Packets, "Behind\t%d packets", s.PacketsMade-s.Packets)
	row(s.HistoryMissing > 0, "History\t%d earlier packets still to come", s.HistoryMissing)
	if w := s.WaitingFor; w != nil {
		row(!w.OutOfReach, "Reader\twaits for updates %d to %d, which are on their way", w.First, w.Last)
		row(w.OutOfReach, "Reader\twaits for updates %d to %d, which no node in reach holds", w.First, w.Last)
	}
	row(!s.HoldingBack, "Pace\t%.0f packets/s", s.Pace)
	row(s.HoldingBack, "Pace\t%.0f packets/s, and the post is holding back", s.Pace)
	if l := s.Limit; l != nil {
		row(l.Tablet == "", "Limit\t%.0f packets/s: %s", l.Rate, overview.Explain(l.Rule))
		row(l.Tablet != "", "Limit\t%.0f packets/s: %s (%s)", l.Rate, overview.Explain(l.Rule), overview.Isolate(l.Tablet))
	}
	row(len(s.FallingBehind) > 0, "Falling behind\t%s", countedNames(s.FallingBehind, 20))
	row(s.MinRate > 0 || s.MinRateSet, "Min rate\t%s", describeMinRate(s))
	row(s.Observer, "Observer\tthis node may fall behind, and gets orders and the present state first")
	row(s.Book != "", "Book\t%s", s.Book)
	row(s.BookMayHelp, "Packets\tmay hold several times as many of these updates; try `tidecast book set`")
	row(s.PostWait >= 1, "Wait at the post\t%v for the oldest update that is not yet sent", inSeconds(s.PostWait).Round(time.Second))
	row(s.Slowest != "", "Worst lag\t%.1f s, at %s", s.WorstLag, s.Slowest)
	row(s.LagUnknown > 0, "Lag unknown\t%s not reported lately", english.Plural(s.LagUnknown, "tablet has", "tablets have"))
	row(s.Stranded > 0, "Stranded\t%d branches to publish again", s.Stranded)
	row(true, "Log\t%s", humanize.Bytes(uint64(s.LogBytes)))
	row(s.DiskTrouble != "", "Disk trouble\t%s", s.DiskTrouble)
	for _, trouble := range s.RadioTrouble {
		row(true, "Radio trouble\t%s", trouble)
	}
	row(s.Counters.Unsent > 0, "Unsent\t%d datagrams that the system refused", s.Counters.Unsent)
	for _, warning := range s.Warnings {
		row(true, "WARNING\t%s", warning)
	}
	row(len(s.Links) == 0 && len(s.Warnings) > 0, "Links\tnone")
	row(len(s.Links) == 0 && len(s.Warnings) == 0, "Links\tnone: no other node of this site is in reach, or none has a link to spare")
	row(len(s.Links) > 0, "\nLink to\tCan send\tUseful in\tRound trip\tSilent for\tDatagram\tPath\tVersion")
	for _, l := range s.Links {
		row(true, "%s\t%.0f/s\t%.0f/s\t%.1f ms\t%.1f s\t%d B\t%s\t%s",
			overview.Isolate(l.Peer), l.SendRate, l.UsefulIn, l.RoundTrip*1000, l.Silence, l.PathBytes, l.Path, l.Version)
	}
	return table.Flush()
}

func inSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// countedNames gives how many names there are, and at most limit of them.
func countedNames(names []string, limit int) string {
	text := fmt.Sprintf("%d: %s", len(names), strings.Join(names[:min(len(names), limit)], ", "))
	if len(names) > limit {
		text += ", … (--json lists all)"
	}
	return text
}
