package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/stick"
	"tidecast/internal/protocol/ledger"
)

// timeLayout is RFC 3339 at one width, so that columns line up and sort.
const timeLayout = "2006-01-02T15:04:05.000Z07:00"

func newReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "read EXPORT",
		Short: "Print the updates on a USB stick, with their times; no node or key is needed",
		Long: `Print each update of an export, or of a node's folder, on a line. The columns, separated by tabs, are its
number, its time in UTC by the post's clock, whether it is urgent or recovered, and its text.
Damage is found and reported. To check the post's signatures too, import the export into a tablet's
folder, and read that.`,
		Example: "  tidecast read /media/usb/stream\n  tidecast read --json /media/usb/stream > incident.ndjson",
		Args:    arguments(1, 1),
	}
	from := cmd.Flags().Uint64("from", 1, "`number` of the first update")
	count := cmd.Flags().Uint64("count", 0, "stop after this `many` updates; 0 is all")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, as subscribe does")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		out, last, printed := bufio.NewWriter(cmd.OutOrStdout()), max(*from, 1)-1, uint64(0)
		stranded, err := stick.Read(cmd.Context(), args[0], last, func(stored ledger.Update) error {
			u := tidecast.Update{
				Cursor: tidecast.Cursor(stored.Cursor), Body: stored.Body, Recovered: stored.Recovered,
				Origin: tidecast.Cursor(stored.Origin), Urgent: stored.Urgent, Time: stored.Time,
			}
			if u.Cursor.Seq > last+1 {
				_ = out.Flush() // the next write reports it
				notice(cmd, "updates %d to %d are not in %s", last+1, u.Cursor.Seq-1, args[0])
			}
			last, printed = u.Cursor.Seq, printed+1
			if err := printStored(out, u, *asJSON); err != nil || printed != *count {
				return err
			}
			return errCounted
		})
		if errors.Is(err, errCounted) {
			err = nil
		}
		if err = errors.Join(out.Flush(), err); stranded > 0 {
			notice(cmd, "%d packets of a stranded branch are not shown. Import them into a node, and the post publishes what the stream lacks of them", stranded)
		}
		return err
	}
	return cmd
}

func printStored(out io.Writer, u tidecast.Update, asJSON bool) error {
	if asJSON {
		_, err := out.Write(jsonLine(apiwire.NewUpdate(u)))
		return err
	}
	when, text := "-", string(u.Body)
	if !u.Time.IsZero() {
		when = u.Time.UTC().Format(timeLayout)
	}
	if !isPlainText(u.Body) || strings.HasPrefix(text, `"`) {
		text = strconv.Quote(text)
	}
	marks := "-"
	switch {
	case u.Urgent && u.Recovered:
		marks = "urgent,recovered"
	case u.Urgent:
		marks = "urgent"
	case u.Recovered:
		marks = "recovered"
	}
	_, err := fmt.Fprintf(out, "%d\t%s\t%s\t%s\n", u.Cursor.Seq, when, marks, text)
	return err
}
