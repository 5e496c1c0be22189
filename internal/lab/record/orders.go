package record

import (
	"cmp"
	"errors"
	"io/fs"
	"time"
)

// Order is something that a node's reader of only the urgent updates has had: an update, or else a notice that it goes on after Seq.
type Order struct {
	At        time.Duration
	Node      int
	Notice    NoticeKind // Joined, Branched or empty
	Term      Term
	Seq, Hash uint64
}

// Order records one.
func (r *Recorder) Order(row Order) { add(r, &r.run.Orders, row) }

func ordersTable(rows *[]Order) table {
	return laterTable{tableOf[Order]{"orders.csv", "t_s,node,notice,term,nonce,seq,hash", rows,
		func(o *Order) []any {
			return []any{&o.At, &o.Node, (*string)(&o.Notice), &o.Term.Count, &o.Term.Nonce, &o.Seq, &o.Hash}
		},
		func(a, b Order) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Node-b.Node) }}}
}

// laterTable is one that the records of earlier releases lack.
type laterTable struct{ table }

func (t laterTable) load(dir string) error {
	if err := t.table.load(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
