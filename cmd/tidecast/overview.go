package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"tidecast"
	"tidecast/internal/host/overview"
)

// shownTablets is as many rows as fit on a screen.
const shownTablets = 20

// printOverview prints the post's view of the site: every tablet, or those that most need attention.
func printOverview(out io.Writer, o *tidecast.Overview, all bool) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	more := ""
	if o.MoreWaiting {
		more = " or more"
	}
	fmt.Fprintf(table, "\nAccepted\t%.0f updates/s, of %.0f%s offered\n", o.Accepted, o.Offered, more)
	if o.Waiting > 0 {
		fmt.Fprintf(table, "Waiting\t%d or more updates, the oldest for at least %.1f s\n", o.Waiting, o.Waited)
	}
	for _, warning := range o.Warnings {
		fmt.Fprintf(table, "WARNING\t%s\n", warning)
	}
	if o.Why != "" {
		fmt.Fprintf(table, "Held back\t%s\n", o.Why)
	}
	if n := o.Narrowest; n != nil && n.Limiting {
		printNarrows(table, n)
	}
	if left := diskLeft(o.Post); left != "" {
		fmt.Fprintf(table, "Post's disk\t%s\n", strings.Join(append([]string{left + " left"}, o.Post.Trouble...), ", "))
	}
	if len(o.Releases) > 0 {
		fmt.Fprintf(table, "Releases\t%s\n", describeReleases(o.Releases))
	}
	var counts []string
	for _, state := range overview.States {
		if count := o.Counts[state]; count > 0 {
			counts = append(counts, fmt.Sprint(count, " ", state))
		}
	}
	fmt.Fprintf(table, "Tablets\t%s\n\nTablet\tLag\tLast contact\tDisk left\tState\n", strings.Join(counts, ", "))
	for i, t := range o.Tablets {
		if i == shownTablets && !all {
			fmt.Fprintf(table, "… and %d more; --all lists them\n", len(o.Tablets)-i)
			break
		}
		lag, contact, state := "", "", cmp.Or(map[overview.State]string{overview.Silent: "SILENT", overview.OffDuty: "off duty", overview.Observing: "observer, behind"}[t.State], string(t.State))
		if t.Lag != nil {
			lag = fmt.Sprintf("%.1f s", *t.Lag)
		}
		if t.Contact != nil {
			contact = fmt.Sprint(inSeconds(*t.Contact).Round(time.Second), " ago")
		}
		if t.CatchUp != nil {
			state += fmt.Sprint(", about ", inSeconds(*t.CatchUp).Round(time.Second), " to catch up")
		} else if t.State == overview.Behind || t.State == overview.Observing {
			state += ", not gaining"
		}
		if len(t.Trouble) > 0 {
			state += ": " + strings.Join(t.Trouble, ", ")
		}
		if t.Needed {
			state += " (observer, but waited for: the post needs its links or its disk)"
		} else if t.Observer && t.State != overview.Observing {
			state += " (observer)"
		}
		if t.Version != "" && o.Post.Version != "" && t.Version != o.Post.Version {
			state += " (version " + t.Version + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", overview.Isolate(t.Name), lag, contact, diskLeft(t), state)
	}
	return table.Flush()
}

func printNarrows(table *tabwriter.Writer, narrows *overview.Narrows) {
	for _, place := range narrows.Each() {
		fmt.Fprintf(table, "Narrowest\t%.0f packets/s to %s, over:\n", place.Rate, place.Who())
		for _, link := range place.Links[:min(len(place.Links), shownTablets)] {
			fmt.Fprintf(table, "\t%s to %s, %.0f/s\n", overview.Isolate(link.From), overview.Isolate(link.To), link.Rate)
		}
	}
	if narrows.MorePlaces {
		fmt.Fprintln(table, "\tMore places are as narrow.")
	}
	if narrows.LeftBehind {
		fmt.Fprintln(table, "\tThe post does not slow to under its --min-rate, so a relay would help only those.")
	}
}

func diskLeft(t overview.Tablet) string {
	switch {
	case t.DiskHours != nil:
		return humanize.CommafWithDigits(*t.DiskHours, 1) + " h"
	case t.DiskFree != nil:
		return humanize.Bytes(uint64(*t.DiskFree))
	}
	return ""
}
