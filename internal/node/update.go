package node

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/protocol/ledger"
)

// Update is one delivery.
type Update struct {
	// Cursor holds the update's number. Save it with your state to resume after this update.
	Cursor Cursor
	Body   []byte
	Label
	// Sender names the tablet whose report this is, and Sent is when that queued it, by its own clock. The post's own updates have neither.
	Sender string
	Sent   time.Time
	// Recovered marks an update that was published again from a stranded branch. It comes late, so it
	// may be older than updates before it: see Place.
	Recovered bool
	// Origin is the cursor under which a recovered update was first accepted. It is zero for any other,
	// and for one that was recovered into a log of format 1.
	Origin Cursor
	// Urgent says that it was published as an order or an alarm.
	Urgent bool
	// Time is when the post had taken all of the update in and sent it, by the post's own clock. It is zero for an update that
	// was stored before updates had times. Order comes from Place, never from Time.
	Time time.Time
	// Part says that this number went to a part of a file. It comes with no Body, and is to be passed over: see Node.OpenFile.
	Part bool
}

// UpdateOf is for tidecast's own commands, which also read logs with no node.
func UpdateOf(u ledger.Update) Update {
	if u.Label.Trailer, u.Label.About = 0, 0; u.Bulk {
		u.Body = []byte{}
	}
	return Update{Cursor(u.Cursor), u.Body, labelOf(u.Label), u.Label.Sender, u.Label.Sent, u.Recovered, Cursor(u.Origin), u.Urgent, u.Time, u.Bulk}
}

// Place is where the update belongs in the order of publication. Where updates replace each other, keep
// the Place of the one that you hold, and replace it only if update.Place().Compare(held) >= 0.
// Crews' reports go by their sender's order instead, so take their values from Node.State.
func (u Update) Place() Cursor {
	if u.Recovered {
		return u.Origin
	}
	return u.Cursor
}

// ErrOtherSite says that a cursor was saved from another site's stream.
var ErrOtherSite = ledger.ErrOtherSite

// BranchError says that a cursor lies on a history that the site has left behind. The updates that
// the reader saw after Resume are not in the stream under those numbers; the accepted ones among
// them come again, marked Recovered.
type BranchError struct {
	// Resume is the last update that both histories share. Read on from it. To find what to undo, compare
	// Seq alone: its term is newer than the branch's, so that no node gives you the branch again.
	Resume Cursor
	// Void says that the branch's post had a revoked or retired key. What it accepted may never come again,
	// so keep nothing that you read after Resume. It is also set if that post only built on such a post's updates, or recovered them.
	Void bool
	// Honest tells the second case from the first: what the cursor's own term first accepted comes again. So it does once it is republished.
	// To judge an earlier term of the branch, read from a cursor of that term.
	Honest bool
}

func (e *BranchError) Error() string {
	return fmt.Sprintf("the cursor is on a stranded branch, which left the stream after update %d", e.Resume.Seq)
}

// UnknownTermError says that a cursor is from a later post than the one that this node follows, and that no node
// in reach has heard of that post. The same cursor works once one has. To give that post up for lost, discard
// all that you have read, and read on from Resume.
type UnknownTermError struct {
	// Resume is before the first update, since the node cannot tell what the two histories share.
	Resume Cursor
}

func (e *UnknownTermError) Error() string {
	return "the cursor is from a later post, which this part of the site has not heard of"
}

// HoleError says that neither the post nor any node in reach has the updates asked for. The node goes on
// looking, so the same cursor works once a holder is back or a stick has been imported.
type HoleError struct {
	// First is the next update that the node holds, and Resume the cursor before it. Another gap may follow.
	First  uint64
	Resume Cursor
}

func (e *HoleError) Error() string {
	return fmt.Sprintf("there is a hole in the stream that no node in reach can fill: the next update that this node holds is %d", e.First)
}

func publicError(err error) error {
	if stranded, ok := errors.AsType[*ledger.StrandedError](err); ok {
		return &BranchError{Cursor(stranded.Resume), stranded.Void, stranded.Honest}
	}
	if unknown, ok := errors.AsType[*ledger.UnknownTermError](err); ok {
		return &UnknownTermError{Cursor(unknown.Resume)}
	}
	if gap, ok := errors.AsType[*ledger.GapError](err); ok {
		return &HoleError{gap.Resume.Seq + 1, Cursor(gap.Resume)}
	}
	return err
}
