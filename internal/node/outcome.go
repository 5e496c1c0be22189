package node

import (
	"time"

	"tidecast/internal/base/packet"
)

// MaxUpdate is the longest update in bytes.
const MaxUpdate = packet.MaxUpdate

// Verdict is how an attempt to publish ended.
type Verdict string

const (
	// Accepted updates are on three disks, and reach every tablet.
	Accepted Verdict = "accepted"
	// Refused attempts deliver nothing.
	Refused Verdict = "refused"
	// Unknown attempts may or may not be delivered, and are safe to repeat.
	Unknown Verdict = "unknown"
)

// Outcome is the answer to one attempt to publish one update.
type Outcome struct {
	Verdict Verdict
	// Cursor holds the number of an accepted update.
	Cursor Cursor
	// Waited is how long the post held the update before taking it in.
	Waited time.Duration
	// Reason says why the update was not accepted, or why it has lost its label, or that an addressed order has gone to everybody.
	Reason string
	// RetryAfter is how long to wait before another attempt, or zero where none can help.
	RetryAfter time.Duration
	// Untaken says that this attempt delivers nothing, and is Unknown only because an earlier one may have.
	Untaken bool
	// Repeat says that an earlier attempt brought the accepted update.
	Repeat bool
	// Unreadable, if above 0, counts the publisher's updates from this one on whose places were taken
	// before, in a part of the log that no node in reach has. The post cannot compare them, and takes none.
	Unreadable uint64
	// Last, if above 0, is the number of the different update that has this place, and is the last of its publisher.
	Last uint64
}

// Publisher is one sender's place in its own ordered series of updates. The post accepts each
// (Name, counter) once and in order, however often it is offered, across restarts of either side.
// Other content under a counter that is taken is refused.
type Publisher struct {
	// Name tells this series from all others on the site. Empty draws a fresh one.
	Name string
	// Sent is how many of the series come before the first update offered now.
	Sent uint64
	// Urgent puts the updates offered now ahead of all other publishers' that are not, and marks them
	// so for readers. It is for orders and alarms: urgent updates can take the whole of the mesh's pace.
	Urgent bool
	// New says that the updates offered now have never been offered before. A post that lacks part of its log takes
	// them without looking there, so leave it unset if this could be a rerun. A fresh Name implies it.
	New bool
	// Named says that each body begins with a name and a space, which are no part of the update. The update is then the only one
	// of the publisher with that name, so several sources may offer it. Those of one stream still keep their order.
	Named bool
	// Labelled says that each body begins with its label, as docs/design/packets.md lays that out. Stream.Label sees to both.
	Labelled bool
	// MayLoseLabel has an update published without its label where the state has no room for it. Otherwise it is refused.
	MayLoseLabel bool
	// Skips says that the publisher has given up any of its first Sent updates that the post lacks. The post then waits for none of them.
	Skips bool
}

// PublishError is the outcome of the first update that was not accepted. It stands for all later
// ones in the same call, since updates are accepted only in order.
type PublishError struct{ Outcome }

func (e *PublishError) Error() string {
	if e.Verdict == Unknown {
		return "not known whether accepted: " + e.Reason
	}
	return "refused: " + e.Reason
}

func refusal(cause error) Outcome { return Outcome{Verdict: Refused, Reason: cause.Error()} }

// unanswered is the outcome of an attempt that was cut short.
func unanswered(cause error) Outcome {
	return Outcome{Verdict: Unknown, Reason: cause.Error(), RetryAfter: time.Second}
}
