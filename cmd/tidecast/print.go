package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// printer returns a function that prints updates, one to a line.
func printer(cmd *cobra.Command, out *output, asJSON bool) func([]tidecast.Update) error {
	terminal := isTerminal(cmd.OutOrStdout())
	var line []byte
	return func(updates []tidecast.Update) error {
		for _, u := range updates {
			switch {
			case asJSON:
				out.addUpdate(jsonLine(apiwire.NewUpdate(u)), u.Cursor)
				continue
			case u.Part:
				out.addUpdate(nil, u.Cursor)
				continue
			}
			if remarks := remarksOn(u); len(remarks) > 0 {
				if err := out.flush(); err != nil {
					return err
				}
				for _, remark := range remarks {
					notice(cmd, "%s", remark)
				}
			}
			if line = line[:0]; terminal && u.To != "" {
				line = fmt.Appendf(line, "URGENT, to %v: ", u.To)
			} else if terminal && u.Urgent {
				line = append(line, "URGENT: "...)
			}
			if u.Body = u.Attributed(); terminal && !isPlainText(u.Body) {
				line = strconv.AppendQuote(line, string(u.Body)) // an update must not drive the terminal
			} else {
				line = append(line, u.Body...)
			}
			line = append(line, '\n')
			out.addUpdate(line, u.Cursor)
		}
		return out.flush()
	}
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func isPlainText(body []byte) bool {
	return utf8.Valid(body) && !bytes.ContainsFunc(body, unicode.IsControl)
}

func jsonLine(value any) []byte {
	line, _ := json.Marshal(value) // updates and problems always encode
	return append(line, '\n')
}

// remarksOn has what a plain line has no room for. One that is wrapped has its marks in it.
func remarksOn(u tidecast.Update) (remarks []string) {
	for _, caveat := range u.Caveats() {
		switch {
		case caveat == "recovered":
			remarks = append(remarks, describeRecovered(u))
		case caveat == "to_unsure":
			remarks = append(remarks, fmt.Sprintf("order %d may be for other crews: the post could not tell whom its names mean", u.Cursor.Seq))
		case bytes.Equal(u.Attributed(), u.Body) && len(u.Body) > 0:
			remarks = append(remarks, fmt.Sprintf("update %d may not be new or the latest: it is marked %s", u.Cursor.Seq, caveat))
		}
	}
	if u.Removes {
		remarks = append(remarks, fmt.Sprintf("the subject %q is removed", u.Subject))
	}
	return remarks
}

func describeRecovered(u tidecast.Update) string {
	text := fmt.Sprintf("update %d is recovered from a stranded branch, and may be older than those before it", u.Cursor.Seq)
	if u.Again {
		text = fmt.Sprintf("update %d is a second copy, since an older update came after the first in a split", u.Cursor.Seq)
	}
	if u.Origin != (tidecast.Cursor{}) {
		text += ": it was first accepted as " + u.Origin.String()
	}
	if u.Superseded && u.Subject != "" {
		text += "; its subject has a later update"
	}
	return text
}
