package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/bounded"
)

type sendOptions struct {
	urgent, wait  bool
	subject, file string
}

func newSendCommand() *cobra.Command {
	var options sendOptions
	cmd := &cobra.Command{
		Use:   "send [TEXT]",
		Short: "Send a crew's report from any node, for the post to publish",
		Long: `Queue a report on this node, and print "queued" once it is on the disk. That needs no link.
The node carries it to the post, which publishes it once, under this node's name.
With both TEXT and --file, the text goes first, as a report of its own.
A TEXT that begins with "SOS" or "Mayday" goes as urgent.`,
		Example: "  tidecast send --urgent --wait 'SOS: boat 7 is taking water'\n  tidecast send --subject position '51.50,-0.12'\n  tidecast send --file levee.jpg 'the breach at km 4'",
		Args:    arguments(0, 1),
	}
	flags := cmd.Flags()
	flags.BoolVar(&options.urgent, "urgent", false, "go ahead of routine reports")
	flags.StringVar(&options.subject, "subject", "", "`name` what it is about, under crews/NAME/; it replaces a routine report on that which has not left")
	flags.StringVar(&options.file, "file", "", "send the file at this `path`, of up to 1 MiB")
	flags.BoolVar(&options.wait, "wait", false, "wait until it is published, and print its number in the stream")
	hintAtHyphens(cmd, "a text")
	return asClientOfOne(cmd, func(node *client.Client, args []string) error {
		return interruptibly(cmd, func() error { return options.send(cmd, node, args) })
	})
}

// reports gives the subject to the text if there is one, since the file would otherwise replace it.
func (o *sendOptions) reports(args []string) (reports []tidecast.Report, _ error) {
	if len(args) > 0 && args[0] != "" {
		reports = append(reports, tidecast.Report{Body: []byte(args[0]), Urgent: o.urgent})
	}
	if o.file != "" {
		body, err := bounded.ReadFile(o.file, tidecast.MaxUpdate)
		if err != nil {
			return nil, fmt.Errorf("--file: %w", err)
		}
		reports = append(reports, tidecast.Report{Body: body, Urgent: o.urgent})
	}
	if len(reports) == 0 {
		return nil, errors.New("there is nothing to send: give a TEXT or a --file")
	}
	reports[0].Subject = o.subject
	return reports, nil
}

func (o *sendOptions) send(cmd *cobra.Command, node *client.Client, args []string) error {
	reports, err := o.reports(args)
	if err != nil {
		return err
	}
	var queued []string
	for _, report := range reports {
		status, err := node.Send(cmd.Context(), report)
		if err != nil && len(queued) > 0 {
			return fmt.Errorf("the text is queued; as for the file, %w", err)
		} else if err != nil {
			return err
		}
		if queued = append(queued, status.ID); status.Warning != "" && !o.wait {
			notice(cmd, "%s", status.Warning)
		}
	}
	if !o.wait {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), tidecast.ReportQueued)
		return err
	}
	for _, id := range queued {
		if err := printNumber(cmd, node, id); err != nil {
			return err
		}
	}
	return nil
}

func printNumber(cmd *cobra.Command, node *client.Client, id string) error {
	status, err := node.AwaitReport(cmd.Context(), id, func(reason string) { notice(cmd, "queued, and waiting: %s", reason) })
	switch {
	case cmd.Context().Err() != nil:
		return errors.New("interrupted; the report stays queued, so do not send it again")
	case err != nil:
		return err
	case status.Fate == tidecast.ReportReplaced:
		return errors.New("a newer report on its subject has replaced it, so it has no number")
	case status.Fate == tidecast.ReportLost:
		return status.Loss()
	case status.Warning != "":
		notice(cmd, "%s", status.Warning)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), status.Seq)
	return err
}

func newOutboxCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "outbox", Short: "List the reports that still wait at a node, and since when", Args: arguments(0, 0)}
	return asClientOfOne(cmd, func(node *client.Client, _ []string) error {
		outbox, err := node.Outbox(cmd.Context())
		if err != nil {
			return err
		}
		for _, file := range outbox.Damaged {
			notice(cmd, "the disk has spoilt a report, which cannot be sent: see %s in the node's log folder", file)
		}
		for _, r := range outbox.Lost {
			notice(cmd, "%v", r.Loss())
		}
		for _, last := range outbox.Withheld {
			notice(cmd, "a revoked post accepted reports of this tablet, and those up to %v may be too old to send again: ask the post to run `tidecast republish`", last)
		}
		for _, r := range outbox.WithoutSubject {
			notice(cmd, "number %d, on %s: %s", r.Seq, r.Subject, r.Warning)
		}
		for _, name := range slices.Sorted(maps.Keys(outbox.Kept)) {
			notice(cmd, "reports of the tablet enrolled as %q that wait here for the post, and may have no other copy: %d", name, outbox.Kept[name])
		}
		out := newOutput(cmd.OutOrStdout())
		for _, r := range outbox.Waiting {
			kind := map[bool]string{true: "urgent", false: "routine"}[r.Urgent]
			out.add(fmt.Appendf(nil, "%s\t%s\t%d bytes\t%s\t%s\n", r.Since.Format(time.RFC3339), kind, r.Bytes, r.Subject, r.Reason))
		}
		return out.flush()
	})
}
