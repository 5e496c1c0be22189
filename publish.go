package tidecast

import (
	"context"
	"time"

	"tidecast/internal/node"
)

// MaxUpdate is the longest update in bytes.
const MaxUpdate = node.MaxUpdate

// Verdict is how an attempt to publish ended.
type Verdict = node.Verdict

const (
	// Accepted updates are on three disks, and reach every tablet.
	Accepted = node.Accepted
	// Refused attempts deliver nothing.
	Refused = node.Refused
	// Unknown attempts may or may not be delivered, and are safe to repeat.
	Unknown = node.Unknown
)

// Outcome is the answer to one attempt to publish one update.
//
// Fields: Verdict, Cursor, Waited, Reason, RetryAfter, Untaken, Repeat, Unreadable, Last.
// See [tidecast/internal/node.Outcome] for what each means.
type Outcome = node.Outcome

// Publisher is one sender's place in its own ordered series of updates. The post accepts each
// (Name, counter) once and in order, however often it is offered, across restarts of either side.
// Other content under a counter that is taken is refused.
//
// Fields: Name, Sent, Urgent, New, Named, Labelled, MayLoseLabel, Skips.
// See [tidecast/internal/node.Publisher] for what each means.
type Publisher = node.Publisher

// PublishError is the outcome of the first update that was not accepted. It stands for all later
// ones in the same call, since updates are accepted only in order.
//
// Fields: Outcome.
//
// Methods: Error.
// See [tidecast/internal/node.PublishError] for what each means.
type PublishError = node.PublishError

// Publish makes one attempt to publish an update, on the post. Unless it is accepted, the error is a
// *PublishError with the same outcome.
//
// Calls with the same key and body publish it once between them, and all get its number. An empty
// key makes the call unique, so it cannot be retried safely.
func (n *Node) Publish(ctx context.Context, key string, body []byte) (Outcome, error) {
	return only(n.PublishBatch(ctx, Batch{Key: key, Bodies: [][]byte{body}}))
}

// PublishMany is Publish for several updates in order, and returns an outcome for each. If only
// the first few are accepted, repeat the whole call.
func (n *Node) PublishMany(ctx context.Context, key string, bodies [][]byte) ([]Outcome, error) {
	return n.PublishBatch(ctx, Batch{Key: key, Bodies: bodies})
}

// PublishUrgent is Publish for an order or an alarm: see Publisher.Urgent.
func (n *Node) PublishUrgent(ctx context.Context, key string, body []byte) (Outcome, error) {
	return only(n.PublishManyUrgent(ctx, key, [][]byte{body}))
}

// PublishManyUrgent is PublishMany for orders or alarms.
func (n *Node) PublishManyUrgent(ctx context.Context, key string, bodies [][]byte) ([]Outcome, error) {
	return n.PublishBatch(ctx, Batch{Key: key, Bodies: bodies, Urgent: true})
}

// PublishNew is PublishMany, or PublishManyUrgent, for a key that has never been used: see Publisher.New. Retry with those.
func (n *Node) PublishNew(ctx context.Context, key string, bodies [][]byte, urgent bool) ([]Outcome, error) {
	return n.PublishBatch(ctx, Batch{Key: key, Bodies: bodies, Urgent: urgent, New: true})
}

// PublishLabelled is Publish for an update that has a subject.
func (n *Node) PublishLabelled(ctx context.Context, key string, label Label, body []byte) (Outcome, error) {
	return only(n.PublishBatch(ctx, Batch{Key: key, Bodies: [][]byte{body}, Label: Labelling{Label: label}.Of}))
}

func only(outcomes []Outcome, err error) (Outcome, error) { return outcomes[0], err }

// Batch is some updates to publish in order.
//
// Fields: Key, Bodies, Label, Urgent, New.
// See [tidecast/internal/node.Batch] for what each means.
type Batch = node.Batch

// PublishBatch is PublishMany with every choice.
func (n *Node) PublishBatch(ctx context.Context, batch Batch) ([]Outcome, error) {
	return n.inner().PublishBatch(ctx, batch)
}

// PublishStream publishes a stream on the post, pipelined and in order. It ends as Stream.Run
// does, or with ErrClosed.
func (n *Node) PublishStream(ctx context.Context, stream Stream) error {
	return n.inner().PublishStream(ctx, stream)
}

// ReportWait tells the post that the caller holds an update which has waited that long to be published.
// It counts towards Status.PostWait for two or three seconds, so repeat it each second. A Stream does this itself.
func (n *Node) ReportWait(waited time.Duration) { n.inner().ReportWait(waited) }

// MaxSubject is the longest subject in bytes, and MaxValue the longest update that has one.
const MaxSubject, MaxValue = node.MaxSubject, node.MaxValue

// ErrValueTooLong refuses an update that has a subject and is over MaxValue.
var ErrValueTooLong = node.ErrValueTooLong

// Label says what an update is about. The zero value says nothing.
//
// Fields: Subject, Removes, AsOf, Expires, Trailer, Heard, About, Stamp, To.
//
// Methods: Check, WithoutSubject.
// See [tidecast/internal/node.Label] for what each means.
type Label = node.Label

// Address is the call signs and teams that an order is for. The empty one is for everybody, and in JSON it is a list.
//
// Methods: MarshalJSON, Names, String, UnmarshalJSON.
// See [tidecast/internal/base/packet.Address] for what each means.
type Address = node.Address

// To is the address of those call signs and teams, for a Label. Case and punctuation do not matter.
// An update with the address of no names is refused. For everybody, leave the Label's To unset.
func To(names ...string) Address { return node.To(names...) }

// Stamp says when an update was made. Stamps can be compared with ==, and as text one is 40 hexadecimal digits, which sort as the stamps do.
//
// Fields: Clock, Run.
//
// Methods: Append, Compare, IsZero, MarshalText, Next, String, Time, UnmarshalText.
// See [tidecast/internal/base/packet.Stamp] for what each means.
type Stamp = node.Stamp

// StampAt is the lowest stamp of that time. Status.PostNow gives one that all machines of a site share.
func StampAt(at time.Time) Stamp { return node.StampAt(at) }

// Labelling is a rule that gives updates their labels.
//
// Fields: Label, SubjectFrom.
//
// Methods: Of, Rule.
// See [tidecast/internal/node.Labelling] for what each means.
type Labelling = node.Labelling

// MaxWindow is the most updates that a stream has unanswered. It has no more than about 16 MiB of them.
const MaxWindow = node.MaxWindow

// Stream is an ordered series of updates to publish.
//
// Fields: Publisher, Bodies, Label, Heard, Window, Patience, Waited, Report, PassOver, Rename, Flush, Slack.
//
// Methods: Run.
// See [tidecast/internal/node.Stream] for what each means.
type Stream = node.Stream

// Attempt is how one sending of one update ended.
//
// Fields: Outcome, Counter, Sent.
// See [tidecast/internal/node.Attempt] for what each means.
type Attempt = node.Attempt

// Pipeline is one connection to a post, over which a Stream runs.
//
// Methods: Send, Ready, Take, Close.
// See [tidecast/internal/node.Pipeline] for what each means.
type Pipeline = node.Pipeline

// WaitReporter is a Pipeline that can do as Node.ReportWait does. It must not block.
//
// Methods: ReportWait.
// See [tidecast/internal/node.WaitReporter] for what each means.
type WaitReporter = node.WaitReporter

// ErrUntraced ends Published at a post that lacks old history, which may hold more of the publisher's updates.
var ErrUntraced = node.ErrUntraced

// Published returns the next few of a publisher's accepted updates, after its first so many. It is for a publisher that has lost its place.
// Each has only its Body and its Cursor.Seq, and neither if no node in reach has it.
// The last come with io.EOF or ErrUntraced. Only the post can answer.
func (n *Node) Published(ctx context.Context, publisher string, after uint64) ([]Update, error) {
	return n.inner().Published(ctx, publisher, after)
}
