package node

import (
	"context"
	"errors"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/host/sleep"
	"tidecast/internal/protocol/ledger"
)

func (n *Node) SetBook(ctx context.Context, stored []byte) error {
	const poll, patience = 20 * time.Millisecond, 30 * time.Second
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("the post is not accepting again yet; its status says why, and which book it has"))
	defer cancel()
	var name book.Name
	err := n.decree(func(now time.Duration) (err error) {
		name, err = n.core.Ledger().SetBook(now, stored)
		return err
	})
	for isSet := false; err == nil && !isSet; {
		err = n.look(func(now time.Duration) error {
			l := n.core.Ledger()
			if !l.IsChangingBook() && (l.Book() != name || !l.Leads()) {
				return errors.New("too few of the post's panel were in reach and up to date, or it has lost its role or been given another book; see `tidecast status`, and try again")
			}
			isSet = !l.IsChangingBook() && l.Status(now).State == ledger.StateAccepting
			return nil
		})
		if err == nil && !isSet && !sleep.For(ctx, poll) {
			err = context.Cause(ctx)
		}
	}
	return err
}
