package node

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// Update is one delivery.
type Update struct {
	// Cursor holds the update's number. Save it with your state to resume after this update.
	Cursor Cursor
	// Name is the same for every copy of the update: for its retry on either side of a split, its recovered copy, and its value in
	// the state. A removal that Node.State reports has none.
	Name Name
	Body []byte
	Label
	// Sender names the tablet whose report this is, and Sent is when that queued it, by its own clock. The post's own updates have neither.
	Sender string
	Sent   time.Time
	// CallSign is what that tablet was called when the post took the report. It is empty if that was its name.
	CallSign string
	// MayRepeat marks an update that may have come before, in a part of the log that the post lacked. A report then had the same Name.
	MayRepeat bool
	// Passed marks a report that may have passed an earlier one of its sender's, or been passed by a later. Its Stamp gives its place.
	Passed bool
	// Recovered marks an update that was published again from a stranded branch. It comes late, so it
	// may be older than updates before it: see Replaces.
	Recovered bool
	// Superseded marks a recovered or stamped update whose subject already had a later one, or an empty one that only fills a number. It changes nothing in the state.
	// Unjudged marks one whose post did not say, since it had a hole in its log, had only just started, was promoted without a tablet that may have had it before,
	// had forgotten removals as old as its stamp, or ran an earlier release. A value of the state keeps that mark.
	Superseded, Unjudged bool
	// Again marks a second copy of an update or of an ATAK event. After a split, an older one had come behind the first.
	Again bool
	// Origin is the cursor under which a recovered update was first accepted. It is zero for any other,
	// for one that its publisher sent after later ones, and for one that was recovered into a log of format 1.
	Origin Cursor
	// Urgent says that it was published as an order or an alarm.
	Urgent bool
	// Time is when the post had taken all of the update in and sent it, by the post's own clock. It is zero for an update that
	// was stored before updates had times.
	Time time.Time
	// Part says that this number went to a part of a file. It comes with no Body, and is to be passed over: see Node.OpenFile.
	Part bool
	// Signed says that this node has checked an urgent report against its sender's own signature, so no post has made it up. A value of the state never has it.
	Signed bool
	// For has the numbers of the members whom an order, or an order's cancellation, is for, as the post wrote them. It is the same on every node,
	// and empty for everybody. Keep this, and not ForOthers, in anything that may outlast the node's enrolment: see Status.Number.
	For Members
	// ForOthers says that it is an order, or an order's cancellation, and that this node is not among those whom it is for. It should raise no alarm here.
	ForOthers bool
	// ToUnsure says that the post could not tell whom To means, or whose order this cancels. It has gone to every crew, and may not be for this one.
	ToUnsure bool
}

// Members is a set of members' numbers.
type Members = packet.Members

// Name names an update for good. As text it is 32 hexadecimal digits.
type Name = ledger.Name

// UpdateOf is for tidecast's own commands, which also read logs with no node.
func UpdateOf(u ledger.Update) Update {
	u.Label = u.Label.AsShown()
	u.Label.Trailer, u.Label.About, u.Label.AsOf = 0, 0, time.Time{}
	if u.Bulk {
		u.Body = []byte{}
	}
	isForUnknown := u.Label.IsForUnknown()
	if isForUnknown {
		u.Label.For = ""
	}
	return Update{Cursor(u.Cursor), u.Name, u.Body, labelOf(u.Label), u.Label.Sender, u.Label.Sent, u.Label.CallSign, u.Label.MayRepeat, u.Label.Passed, u.Recovered, u.Superseded, u.Unjudged, u.Again, Cursor(u.Origin), u.Urgent, u.Time, u.Bulk, false, u.Label.For, false, isForUnknown}
}

// updateFor is UpdateOf for this node's own readers.
func (n *Node) updateFor(u ledger.Update) Update {
	update := UpdateOf(u)
	update.ForOthers = !update.For.Has(n.Number())
	return update
}

// Replaces reports whether u is to be kept in the place of held, which is of the same history and about the same thing.
// Of held it uses Cursor, Subject, Stamp, Recovered, Superseded, Unjudged, Origin and Time. The higher number wins, unless that one is
// Superseded. The post cannot judge a recovered update against one that does not share its subject, so there Time decides.
// Where it has given no verdict on two stamped updates, their stamps decide. Crews' reports with no stamp go by their sender's order instead, so take their values from Node.State.
func (u Update) Replaces(held Update) bool {
	switch {
	case u.Superseded || held.Superseded:
		return !u.Superseded
	case u.Cursor.Seq < held.Cursor.Seq:
		return !held.Replaces(u)
	case !u.Stamp.IsZero() && !held.Stamp.IsZero() && (u.Unjudged && !u.Again || u.Subject == "" || u.Subject != held.Subject):
		return u.Stamp.Compare(held.Stamp) > 0 || u.Stamp == held.Stamp && !held.Removes
	case u.Unjudged && u.Recovered && (u.Stamp.IsZero() || held.Stamp.IsZero()):
		return u.Place().Compare(held.Place()) >= 0
	case !u.Recovered || held.Cursor.Seq == 0 || u.Subject != "" && u.Subject == held.Subject:
		return true
	case u.Origin.Term == held.Place().Term:
		return u.Origin.Seq >= held.Place().Seq
	}
	return u.Origin.Seq > 0 && !u.Time.Before(held.Time) // one with no origin is older than its Time
}

// Place is the cursor under which the update was first accepted. Terms are not in the order of time, so use Replaces to tell which of two is the later.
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
	// Unsure says that the cursor was only a number, which a branch may have used too. The reader may have had the right updates, and nobody can tell.
	Unsure bool
}

func (e *BranchError) Error() string {
	if e.Unsure {
		return fmt.Sprintf("the cursor is only a number, and may be on a stranded branch, which left the stream after update %d", e.Resume.Seq)
	}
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
		return &BranchError{Cursor(stranded.Resume), stranded.Void, stranded.Honest, stranded.Unsure}
	}
	if unknown, ok := errors.AsType[*ledger.UnknownTermError](err); ok {
		return &UnknownTermError{Cursor(unknown.Resume)}
	}
	if gap, ok := errors.AsType[*ledger.GapError](err); ok {
		return &HoleError{gap.Resume.Seq + 1, Cursor(gap.Resume)}
	}
	return err
}
