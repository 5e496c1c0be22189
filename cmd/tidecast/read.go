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
It exits 1 if an accepted update is or may be missing. To check the post's signatures too,
import the export into a tablet's folder, and read that.`,
		Example: "  tidecast read /media/usb/stream\n  tidecast read --json /media/usb/stream > incident.ndjson",
		Args:    arguments(1, 1),
	}
	from := cmd.Flags().Uint64("from", 1, "`number` of the first update")
	count := cmd.Flags().Uint64("count", 0, "stop after this `many` updates; 0 is all")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, as subscribe does")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		out := bufio.NewWriter(cmd.OutOrStdout())
		withheld, err := stick.Read(cmd.Context(), args[0], stick.Reading{
			After: max(*from, 1) - 1, Count: *count,
			Update: func(stored ledger.Update) error {
				return printStored(out, tidecast.UpdateOf(stored), *asJSON)
			},
			Gap: func(first, last uint64) {
				_ = out.Flush() // the next write reports it
				notice(cmd, "updates %d to %d are not in %s", first, last, args[0])
			},
		})
		if err = errors.Join(out.Flush(), err); withheld > 0 {
			notice(cmd, "%d packets that were published under a revoked key are withheld, and not shown", withheld)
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
	when, text := "-", string(u.Attributed())
	if !u.Time.IsZero() {
		when = u.Time.UTC().Format(timeLayout)
	}
	if !isPlainText(u.Body) || strings.HasPrefix(text, `"`) {
		text = strconv.Quote(text)
	}
	marks := "-"
	switch {
	case u.Part:
		marks = "part"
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
