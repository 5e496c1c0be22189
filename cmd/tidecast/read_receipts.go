package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"tidecast"
	"tidecast/internal/protocol/rollcall"
)

const receiptsHeader = "order,published,tablet,received,acknowledged,no_later_than,marks,to,text\n"

// notKnown stands where a table might say no, since a receipt may lie on a disk that was not exported.
const notKnown = "not known"

func printReceiptRows(out io.Writer, order tidecast.Update, stranded bool, known []rollcall.Receipt) error {
	number, published := strconv.FormatUint(order.Cursor.Seq, 10), csvTime(order.Time)
	orderMarks, words := strings.TrimPrefix(marksOf(order, stranded), "urgent"), csvText(order.To.String())+","+csvText(plainOf(order).text)
	if len(known) == 0 { // or the order itself would be left out
		_, err := fmt.Fprintln(out, strings.Join([]string{number, published, notKnown, notKnown, notKnown, "", csvText(strings.TrimPrefix(orderMarks, ",")), words}, ","))
		return err
	}
	for _, r := range known {
		received, acknowledged, when, marks := notKnown, notKnown, "", orderMarks
		if r.State >= rollcall.Received {
			received = "yes"
		}
		if r.State == rollcall.Acknowledged {
			acknowledged, when = "yes", cmp.Or(csvTime(r.NoLaterThan), notKnown)
		}
		if r.Revoked {
			marks += ",revoked"
		}
		if r.Unaddressed {
			marks += ",for_others"
		}
		tablet := csvText(cmp.Or(r.Member.Name, fmt.Sprint("#", r.Member.ID)))
		if _, err := fmt.Fprintln(out, strings.Join([]string{number, published, tablet, received, acknowledged, when, csvText(strings.TrimPrefix(marks, ",")), words}, ",")); err != nil {
			return err
		}
	}
	return nil
}
