package ledger

import (
	"errors"
	"io"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/repeat"
)

// ErrUntraced says that a publisher may have more updates, in a part of the log that the post has never had.
var ErrUntraced = errors.New("the post lacks old history")

// Published is the accepted update under a publisher's counter, or io.EOF. It is zero if no node in reach has it. Any error may pass.
func (l *Ledger) Published(now time.Duration, publisher PublisherID, counter uint64) (body []byte, seq uint64, _ error) {
	if l.post == nil {
		return nil, 0, errors.New(l.notLeading().Reason)
	}
	switch body, seq, s := l.indexer.Body(now, publisher, counter); {
	case s == repeat.Present && seq > l.post.tally.Confirmed.Updates:
		return nil, 0, errors.New("the post is waiting for two other nodes to confirm this publisher's last updates")
	case s == repeat.Present:
		return body, seq, nil
	case s == repeat.Absent:
		return nil, 0, io.EOF
	case s == repeat.Untraced:
		return nil, 0, ErrUntraced
	case s == repeat.Unindexed || s == repeat.Unreadable && (host{l}).Mending():
		return nil, 0, errors.New("the post is looking through its log")
	}
	return nil, 0, nil
}

// HasTaken reports that the post has given a publisher's first update a number, as far as it has read its log.
func (l *Ledger) HasTaken(now time.Duration, publisher PublisherID) bool {
	if l.post == nil {
		return false
	}
	_, _, s := l.indexer.Body(now, publisher, 1)
	return s == repeat.Present
}

// Spellings is offers.Desk.Spellings.
func (l *Ledger) Spellings(now time.Duration, to packet.Address) (known []packet.Address, mayGrow bool) {
	return l.desk.Spellings(now, to)
}
