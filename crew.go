package tidecast

import (
	"context"
	"iter"

	"tidecast/internal/node"
)

// MaxUrgentReport is the longest urgent report in bytes. A routine one may have MaxUpdate, or with a subject MaxValue.
const MaxUrgentReport = node.MaxUrgentReport

// Why Send may refuse a report that is sound otherwise.
var (
	ErrOutboxFull    = node.ErrOutboxFull
	ErrReportTooLong = node.ErrReportTooLong
	ErrReportUnsaved = node.ErrReportUnsaved
)

// ErrReportInDoubt means that the disk failed while it saved a report, which may yet be published. Send it again under its Key.
var ErrReportInDoubt = node.ErrReportInDoubt

// ErrNoSuchReport means that the node does not know what became of a report. Send it again under its Key.
var ErrNoSuchReport = node.ErrNoSuchReport

// Report is what a crew sends to the post, which publishes it with the tablet's name as its Sender.
//
// Fields: Body, Subject, Urgent, Key, New.
// See [tidecast/internal/node.Report] for what each means.
type Report = node.Report

// Fate is what has become of a report.
type Fate = node.Fate

// A report is queued until it is one of the others.
const ReportQueued, ReportAccepted, ReportReplaced, ReportLost = node.ReportQueued, node.ReportAccepted, node.ReportReplaced, node.ReportLost

// ReportStatus describes a report that this node has queued.
//
// Fields: ID, Fate, Seq, Cursor, Subject, Urgent, Bytes, Since, Reason, Crews, Warning.
//
// Methods: Loss.
// See [tidecast/internal/node.ReportStatus] for what each means.
type ReportStatus = node.ReportStatus

// Outbox is what a node has yet to see in the stream.
//
// Fields: Waiting, Damaged, Lost, WithoutSubject, Withheld, Kept.
// See [tidecast/internal/node.Outbox] for what each means.
type Outbox = node.Outbox

// DrawReportKey returns a Key for a report that is about to be sent. No retry under it can replace a later report, even after a lost disk.
// A key of your own may follow it after a space, and then names the report.
func (n *Node) DrawReportKey() (string, error) { return n.inner().DrawReportKey() }

// Send returns once a report is synced on this node, which needs no link. The node then sees to it that the report is published, once.
func (n *Node) Send(ctx context.Context, report Report) (ReportStatus, error) {
	return n.inner().Send(ctx, report)
}

// Outbox lists the reports that still wait.
func (n *Node) Outbox() (Outbox, error) { return n.inner().Outbox() }

// AwaitReport waits until the report with that ID is accepted, replaced or lost.
func (n *Node) AwaitReport(ctx context.Context, id string) (ReportStatus, error) {
	return n.inner().AwaitReport(ctx, id)
}

// Why Acknowledge or Receipts may refuse.
var (
	ErrNoSuchOrder            = node.ErrNoSuchOrder
	ErrAcknowledgementUnsaved = node.ErrAcknowledgementUnsaved
	ErrNoReceiptsHere         = node.ErrNoReceiptsHere
)

// Order is an urgent update, with how many tablets are on each of the lists in its Receipts.
//
// Fields: Seq, Cursor, Time, Text, Sender, To, ToUnsure, Asked, Gathering, Partial, Counts, FirstPost.
// See [tidecast/internal/node.Order] for what each means.
type Order = node.Order

// OrderCounts counts each tablet once.
//
// Fields: Acknowledged, Received, Missing, OffDuty.
// See [tidecast/internal/node.OrderCounts] for what each means.
type OrderCounts = node.OrderCounts

// Receipts has every member that the order is for, but the post and the revoked, on one list, by its call sign.
//
// Fields: Order, Acknowledged, Received, Missing, OffDuty.
// See [tidecast/internal/node.Receipts] for what each means.
type Receipts = node.Receipts

// Acknowledge says that this node's crew has seen the urgent update with that cursor, which may be a bare number.
// It returns once that is synced here, which needs no link. The node then tells whichever post asks. It is safe to repeat.
func (n *Node) Acknowledge(ctx context.Context, order Cursor) error {
	return n.inner().Acknowledge(ctx, order)
}

// AcknowledgementConfirmed reports that a post has saved this node's acknowledgement of an order, so that later posts get it too.
func (n *Node) AcknowledgementConfirmed(order Cursor) bool {
	return n.inner().AcknowledgementConfirmed(order)
}

// Acknowledgements lists at least the latest 512 urgent updates that this node's crew has acknowledged, each by its Update.Place.
func (n *Node) Acknowledgements() ([]Cursor, error) { return n.inner().Acknowledgements() }

// Receipts says who has the urgent update with that cursor, which may be a bare number. Only the post knows.
// It asks the tablets about its latest orders by itself, and about any other from the first such call on.
func (n *Node) Receipts(order Cursor) (Receipts, error) { return n.inner().Receipts(order) }

// Orders lists the post's latest 16 urgent updates, the newest first, without crews' reports. It is empty on any other node,
// and fails while a post is opening its term.
func (n *Node) Orders() ([]Order, error) { return n.inner().Orders() }

// Hearing is what a HeardReport says.
type Hearing = node.Hearing

const (
	// HeardWaiting means that the report is not known to have reached the post. It comes again when its Crews change.
	HeardWaiting = node.HeardWaiting
	// HeardPublished means that the post has it, or a later one on its subject. The node's stream may not have it yet.
	HeardPublished = node.HeardPublished
	// HeardReplaced means that a later one on its subject has been heard.
	HeardReplaced = node.HeardReplaced
	// HeardRevoked means that its sender is revoked.
	HeardRevoked = node.HeardRevoked
	// HeardForgotten means that the node had no room for it, and does not know what became of it.
	HeardForgotten = node.HeardForgotten
	// HeardCurrent has no report. It follows those that were waiting when the reader began.
	HeardCurrent = node.HeardCurrent
)

// HeardReport is news of a report that has come from tablet to tablet, and not through the post.
//
// Fields: Update, Heard, Crews.
// See [tidecast/internal/node.HeardReport] for what each means.
type HeardReport = node.HeardReport

// Heard yields the short reports that crews in reach could not get to the post, then HeardCurrent, and then their changes.
// Merge them with the stream by Name. A slow reader misses one that has come and gone. The last pair holds ctx's error or ErrClosed.
func (n *Node) Heard(ctx context.Context) iter.Seq2[HeardReport, error] {
	return n.inner().Heard(ctx)
}
