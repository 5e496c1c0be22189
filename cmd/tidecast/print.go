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
	terminal := isTerminal(cmd)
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
			case u.Recovered || u.Removes || u.ToUnsure:
				if err := out.flush(); err != nil {
					return err
				}
				if u.Recovered {
					notice(cmd, "%s", describeRecovered(u))
				}
				if u.ToUnsure {
					notice(cmd, "order %d may be for other crews: the post could not tell whom its names mean", u.Cursor.Seq)
				}
				if u.Removes {
					notice(cmd, "the subject %q is removed", u.Subject)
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

func isTerminal(cmd *cobra.Command) bool {
	file, isFile := cmd.OutOrStdout().(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func isPlainText(body []byte) bool {
	return utf8.Valid(body) && !bytes.ContainsFunc(body, unicode.IsControl)
}

func jsonLine(value any) []byte {
	line, _ := json.Marshal(value) // updates and problems always encode
	return append(line, '\n')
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
