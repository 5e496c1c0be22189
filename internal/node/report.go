package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidecast/internal/protocol/uplink/pool"
	"tidecast/internal/protocol/uplink/try"
)

// MaxUrgentReport is the longest urgent report in bytes. A routine one may have MaxUpdate, or with a subject MaxValue.
const MaxUrgentReport = try.MaxUrgent

// Why Send may refuse a report that is sound otherwise.
var (
	ErrOutboxFull    = pool.ErrFull
	ErrReportTooLong = try.ErrTooLong
	ErrReportUnsaved = pool.ErrUnsaved
)

// ErrReportInDoubt means that the disk failed while it saved a report, which may yet be published. Send it again under its Key.
var ErrReportInDoubt = pool.ErrInDoubt

// ErrNoSuchReport means that the node does not know what became of a report. Send it again under its Key.
var ErrNoSuchReport = errors.New("no such report waits at this node, and it is not known whether it was published")

// Report is what a crew sends to the post, which publishes it with the tablet's name as its Sender.
type Report struct {
	Body []byte
	// Subject is put under crews/NAME/. It replaces a routine report on that subject which still waits, unless either has a Key that DrawReportKey did not give.
	Subject string
	// Urgent has it pass routine ones. A call for help, and the end of one, is urgent without this.
	Urgent bool
	// Key, if set, makes Send safe to try again: a tablet's reports with the same key and content are published once.
	Key string
	// New says that this is the first try under Key, so that it waits for no history that the post lacks. Leave it out of a retry.
	New bool `json:",omitzero"`
}

// Fate is what has become of a report.
type Fate = pool.Fate

// A report is queued until it is one of the others.
const ReportQueued, ReportAccepted, ReportReplaced, ReportLost = pool.Queued, pool.Accepted, pool.Replaced, pool.Lost

// ReportStatus describes a report that this node has queued.
type ReportStatus struct {
	ID   string `json:"id"`
	Fate Fate   `json:"status"`
	// Seq and Cursor are the place of one that is accepted.
	Seq    uint64 `json:"seq,omitzero"`
	Cursor Cursor `json:"cursor,omitzero"`
	// Subject is as readers see it.
	Subject string    `json:"subject,omitzero"`
	Urgent  bool      `json:"urgent,omitzero"`
	Bytes   int       `json:"bytes"`
	Since   time.Time `json:"since"`
	// Reason is why it still waits, if that is known, or what else was lost with it.
	Reason string `json:"reason,omitzero"`
	// Crews is how many other tablets say that they have heard an urgent one that waits, up to 255. Reason says so too.
	Crews int `json:"crews,omitzero"`
	// Warning says that it is published without its subject, for lack of room in the state.
	Warning string `json:"warning,omitzero"`
}

func (n *Node) statusOfReport(e pool.Entry) ReportStatus {
	s := ReportStatus{e.ID.String(), e.Fate, e.Cursor.Seq, Cursor(e.Cursor), e.Subject, e.Urgent, e.Bytes, e.Sent.UTC(), e.Why, 0, e.Warning}
	if e.Urgent && e.Fate == ReportQueued {
		s.Crews = n.core.Uplink().Board.Crews(e.ID)
	}
	if s.Crews > 0 {
		s.Reason = fmt.Sprintf("%s; other tablets that have heard it: %d", cmp.Or(s.Reason, "the post has not answered"), s.Crews)
	}
	return s
}

// Loss says which report is lost, and what to do. It is nil for any other fate.
func (s ReportStatus) Loss() error {
	if s.Fate != ReportLost {
		return nil
	} else if s.ID == try.ID(0).String() {
		return fmt.Errorf("%s with an earlier disk: send again what is not in the stream", s.Reason)
	}
	kind := "routine"
	if s.Urgent {
		kind = "urgent"
	}
	if s.Reason == pool.ErrRevoked.Error() {
		return fmt.Errorf("%w, so the post will not take its %s report that was queued at %s: use a voice radio or another tablet", pool.ErrRevoked, kind, s.Since.Format(time.RFC3339))
	}
	return fmt.Errorf("the disk has lost the %s report %s, of %d bytes, queued at %s: send it again unless it is in the stream%s",
		kind, s.ID, s.Bytes, s.Since.Format(time.RFC3339), strings.TrimSuffix("; "+s.Reason, "; "))
}

// Outbox is what a node has yet to see in the stream.
type Outbox struct {
	// Waiting has the urgent reports first, and then the routine ones, each in their order.
	Waiting []ReportStatus `json:"waiting"`
	// Damaged names the files, in the log's folder, of reports that the disk has spoilt. They cannot be sent.
	Damaged []string `json:"damaged,omitempty"`
	// Lost has the reports that the node should send, and whose files are gone or spoilt. One that had already left may still be published.
	Lost []ReportStatus `json:"lost,omitempty"`
	// WithoutSubject has the latest reports that were published without their subjects.
	WithoutSubject []ReportStatus `json:"without_subject,omitempty"`
	// Withheld has, of each revoked post's term, the last report that the node is too late to send again. Only `republish` brings those back.
	Withheld []Cursor `json:"withheld,omitempty"`
	// Kept counts, by enrolled name, other tablets' reports that wait here for the post. This node may have their last copies.
	Kept map[string]int `json:"kept,omitempty"`
}

func (n *Node) DrawReportKey() (key string, err error) {
	err = n.look(func(now time.Duration) error { key = n.core.Uplink().DrawKey(now); return nil })
	return key, err
}

func (n *Node) Send(ctx context.Context, report Report) (ReportStatus, error) {
	var status ReportStatus
	saved := make(chan error, 1)
	n.turn(func(now time.Duration) {
		n.core.Uplink().Send(now, pool.Report{Body: report.Body, Subject: report.Subject, Urgent: report.Urgent, Sent: time.Now(), Key: report.Key, New: report.New}, func(e pool.Entry, err error) {
			if err == nil {
				status = n.statusOfReport(e)
			}
			saved <- err
		})
	})
	cause := ErrClosed
	select {
	case err := <-saved:
		return status, err
	case <-ctx.Done():
		cause = context.Cause(ctx)
	case <-n.life.Done():
	}
	return ReportStatus{}, fmt.Errorf("not known whether queued: %w", cause)
}

func (n *Node) Outbox() (Outbox, error) {
	outbox := Outbox{Waiting: []ReportStatus{}}
	err := n.look(func(time.Duration) error {
		var entries []pool.Entry
		entries, outbox.Damaged = n.core.Uplink().Waiting()
		outbox.Kept = n.core.Uplink().Kept()
		for _, e := range entries {
			outbox.Waiting = append(outbox.Waiting, n.statusOfReport(e))
		}
		for _, e := range n.core.Uplink().Lost() {
			outbox.Lost = append(outbox.Lost, n.statusOfReport(e))
		}
		for _, at := range n.core.Uplink().Withheld() {
			outbox.Withheld = append(outbox.Withheld, Cursor(at))
		}
		for _, e := range n.core.Uplink().WithoutSubject() {
			outbox.WithoutSubject = append(outbox.WithoutSubject, n.statusOfReport(e))
		}
		return nil
	})
	return outbox, err
}

func (n *Node) watchReports() { n.core.Uplink().OnEnd(func(pool.Entry) { n.reportEnded.fire() }) }

func (n *Node) AwaitReport(ctx context.Context, id string) (ReportStatus, error) {
	for {
		var status ReportStatus
		var changed <-chan struct{}
		err := n.look(func(time.Duration) error {
			if status, changed = n.statusOfReport(n.core.Uplink().Find(id)), n.reportEnded.next(); status.Fate == "" {
				return ErrNoSuchReport
			}
			return nil
		})
		if err != nil {
			return ReportStatus{}, err
		} else if status.Fate != ReportQueued {
			return status, nil
		}
		select {
		case <-changed:
		case <-n.life.Done():
			return ReportStatus{}, ErrClosed
		case <-ctx.Done():
			return status, context.Cause(ctx)
		}
	}
}
