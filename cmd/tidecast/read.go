package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/stick"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
)

// timeLayout is RFC 3339 at one width, so that columns line up and sort.
const timeLayout = "2006-01-02T15:04:05.000Z07:00"

func newReadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "read EXPORT",
		Short: "Print the updates on a USB stick, with their times; no node or key is needed",
		Long: `Print each update of an export, or of a node's folder, on a line. The columns, separated by tabs, are its
number, its time in UTC by the post's clock, whether it is urgent, recovered or a removal, its text,
and its subject and its addressees if it has them.
It checks the post's signatures, and exits 1 if an accepted update is or may be missing or altered.
Beside the folder "site" it exits 1 unless that site has signed them. Elsewhere, or for another site's record, give --site.`,
		Example: "  tidecast read /media/usb/stream\n  tidecast read --json /media/usb/stream > incident.ndjson\n" +
			"  tidecast read --acknowledgements /media/usb/stream > orders.csv\n" +
			"  tidecast read --csv --sender 'Boat 12' --since '2030-01-31 14:00' --until 15:00 /media/usb/stream",
		Args: arguments(1, 1),
	}
	from := cmd.Flags().Uint64("from", 1, "`number` of the first update")
	count := cmd.Flags().Uint64("count", 0, "stop after this `many` updates; 0 is all")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, as subscribe does")
	folder := cmd.Flags().String("files", "", "also save photos, and every version of every file, in this `folder`, as NUMBER/NAME")
	site := cmd.Flags().String("site", "", "print nothing unless the site of this `name` signed it, as in \"site\" of status --json")
	asTable := cmd.Flags().Bool("csv", false, "print a table with plain columns: when each was sent and received, by whom and where")
	asReceipts := cmd.Flags().Bool("acknowledgements", false, "print a table of who is known to have received and acknowledged each order, and when")
	unconfirmed := cmd.Flags().Bool("unconfirmed", false, "print only the last updates, of which nothing here says whether they were accepted")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	var sought search
	sought.addFlags(cmd)
	for _, other := range []string{"json", "files", "sender", "unconfirmed"} {
		cmd.MarkFlagsMutuallyExclusive("acknowledgements", other)
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := sought.prepare(); err != nil {
			return err
		} else if sought.isTimed() {
			notice(cmd, "searching %v", sought.period)
		}
		out, files, saved := bufio.NewWriter(cmd.OutOrStdout()), map[uint64]bool{}, 0
		if *asReceipts {
			_, _ = out.WriteString(receiptsHeader) // Flush reports it
		} else if *asTable {
			_, _ = out.WriteString(tableHeader)
		}
		var unsaved []error
		saveAttachment := func(stored ledger.Update, name string) {
			if name == "" {
				return
			} else if err := stick.SaveBody(stored, *folder, name); err != nil {
				unsaved = append(unsaved, fmt.Errorf("%s of update %d is not saved: %w", name, stored.Cursor.Seq, err))
				return
			}
			saved++
		}
		show := func(stored ledger.Update, stranded bool) error {
			u := tidecast.UpdateOf(stored)
			if stick.IsFile(stored) {
				if !stranded {
					files[u.Cursor.Seq] = true
				}
			} else if *folder != "" {
				saveAttachment(stored, attachmentName(u))
			}
			if *asTable {
				return printRow(out, u, stranded)
			}
			return printStored(out, u, stranded, *asJSON)
		}
		reading := stick.Reading{
			After: max(*from, 1) - 1, Count: *count, Site: *site, Wants: sought.wants, Progress: sayProgress(cmd, "read", time.Now),
			Since: sought.period.since, Until: sought.period.until, Unconfirmed: *unconfirmed,
			Update:   func(stored ledger.Update) error { return show(stored, false) },
			Stranded: func(stored ledger.Update) error { return show(stored, true) },
			Gap: func(first, last uint64) {
				_ = out.Flush() // the next write reports it
				notice(cmd, "updates %d to %d are not in %s", first, last, args[0])
			},
		}
		var unchecked error
		if authority, err := enrol.Office(defaultSiteFolder).Authority(); err == nil && *site == "" {
			reading.Own = authority.Reader()
		} else if folder, statErr := os.Stat(defaultSiteFolder); statErr == nil && folder.IsDir() && *site == "" {
			unchecked = fmt.Errorf("the folder %q has no key to check this record by, so anybody may have written it. Give the site's name with --site: %w", defaultSiteFolder, err)
		}
		if sought.isNarrow() {
			reading.MayWant = sought.mayWant
		}
		if *asReceipts {
			reading.Order = func(order ledger.Update, stranded bool, known []rollcall.Receipt) error {
				return printReceiptRows(out, tidecast.UpdateOf(order), stranded, known)
			}
		}
		withheld, err := stick.Read(cmd.Context(), args[0], reading)
		if errors.Is(err, stick.ErrNotOfSite) {
			return err
		} else if err == nil || sought.found+sought.untimed > 0 {
			sought.explain(cmd)
		}
		if errors.Is(err, stick.ErrNotOwn) {
			err = fmt.Errorf("%w than the one in the folder %q, so anybody may have written it. If you expect that, give its name with --site", err, defaultSiteFolder)
		}
		if err = errors.Join(out.Flush(), err, unchecked, errors.Join(unsaved...)); withheld > 0 {
			notice(cmd, "%d packets that were published under a revoked key are withheld, and not shown", withheld)
		}
		if *folder == "" {
			if len(files) > 0 {
				notice(cmd, "the bytes of files are not shown: save them with --files FOLDER")
			}
			return err
		}
		if !sought.isNarrow() {
			files = nil
		}
		if files == nil || len(files) > 0 {
			more, filesErr := stick.SaveFiles(cmd.Context(), args[0], *folder, files, sayProgress(cmd, "looked for files in", time.Now))
			saved, err = saved+more, errors.Join(err, filesErr)
		}
		notice(cmd, "files saved in %s: %d", *folder, saved)
		return err
	}
	return cmd
}

// sayProgress writes whole lines, since the updates may be going to the same terminal. A short scan says nothing.
func sayProgress(cmd *cobra.Command, verb string, now func() time.Time) stick.Progress {
	const every = 5 * time.Second
	said := now()
	return func(done, all uint64) {
		if at := now(); at.Sub(said) >= every {
			said = at
			notice(cmd, "%s %d%% of the record", verb, 100*done/all)
		}
	}
}

func printStored(out io.Writer, u tidecast.Update, stranded, asJSON bool) error {
	if asJSON {
		_, err := out.Write(jsonLine(struct {
			apiwire.Update
			Stranded bool `json:"stranded,omitzero"`
		}{apiwire.NewUpdate(u), stranded}))
		return err
	}
	when := "-"
	if !u.Time.IsZero() {
		when = u.Time.UTC().Format(timeLayout)
	}
	if u.Sender != "" { // the marks have a column of their own, and a sender has none
		u.Body = u.Attributed()
	}
	row := []string{strconv.FormatUint(u.Cursor.Seq, 10), when, marksOf(u, stranded), cell(string(u.Body))}
	if u.To != "" {
		row = append(row, cell(u.Subject), cell(u.To.String()))
	} else if u.Subject != "" {
		row = append(row, cell(u.Subject))
	}
	_, err := fmt.Fprintln(out, strings.Join(row, "\t"))
	return err
}

func marksOf(u tidecast.Update, stranded bool) string {
	var marks []string
	mark := func(holds bool, name string) {
		if holds {
			marks = append(marks, name)
		}
	}
	mark(u.Part, "part")
	mark(u.Urgent, "urgent")
	mark(u.Removes, "removed")
	marks = append(marks, u.Caveats()...)
	mark(stranded, "stranded")
	return cmp.Or(strings.Join(marks, ","), "-")
}

var (
	// A text that starts with apostrophes gets another too, so that the first can always be taken off.
	formulaStart = regexp.MustCompile(`^'* *[-+=@]`)
	signedNumber = regexp.MustCompile(`^-\d+(\.\d+)?$`)
)

// cell is text on one line, which a spreadsheet takes for one cell and never for a formula.
func cell(text string) string {
	if formulaStart.MatchString(text) && !signedNumber.MatchString(text) {
		text = "'" + text
	}
	if isPlainText([]byte(text)) && !strings.HasPrefix(strings.TrimLeft(text, " "), `"`) {
		return text
	}
	quoted := strconv.Quote(text)
	return `"` + strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `""`) + `"`
}
