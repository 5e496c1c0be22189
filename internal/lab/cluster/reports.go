package cluster

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// reporter is the crew that sends a node's reports. It sends none while the node is down or frozen.
type reporter struct {
	*member
	finished atomic.Bool // on a slow disk it may be long after the load's end

	mu      sync.Mutex
	waiting map[string]uint64 // the records' IDs, by the node's
}

func (r *reporter) run(ctx context.Context, joined time.Duration) {
	defer r.finished.Store(true)
	due := r.Scenario.DueReports(r.node)
	if len(due) > 0 {
		r.tasks.Go(func() { r.whileUp(ctx, r.noteEnds) })
	}
	for i, report := range due { // a report's ID is its turn, which a box that starts again knows too
		if report.At < joined || !r.sleepUntil(ctx, report.At) {
			continue
		}
		if l := r.life.Load(); l != nil && !l.frozen.Load() {
			r.send(l, uint64(i+1), report.Kind)
		}
	}
}

func (r *reporter) send(l *life, id uint64, kind *scenario.Reports) {
	body := r.Scenario.ReportBody(r.node, id, kind.Bytes)
	r.recorder.Report(record.Report{
		At: r.now(), Node: r.node, ID: id, Step: record.ReportSent, Bytes: len(body), Hash: record.Hash(body),
		Urgent: kind.Urgent, Subject: kind.SubjectOf(r.folders.identities[r.node].Name),
	})
	status, err := l.client.Send(l.ctx, tidecast.Report{Body: body, Subject: kind.Subject, Urgent: kind.Urgent})
	if err == nil {
		r.recorder.Report(record.Report{At: r.now(), Node: r.node, ID: id, Step: record.ReportQueued})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting[status.ID] = id
	} else if l.ctx.Err() == nil && !errors.Is(err, client.ErrUnreachable) {
		r.recorder.Report(record.Report{At: r.now(), Node: r.node, ID: id, Step: record.ReportRefused})
	}
}

func (r *reporter) unended() map[string]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.waiting)
}

// noteEnds asks about each report that has left the outbox. A node that has restarted since no longer knows how it ended.
func (r *reporter) noteEnds(l *life) {
	ended := r.unended()
	if len(ended) == 0 {
		return
	}
	outbox, err := l.client.Outbox(l.ctx)
	if err != nil {
		return
	}
	for _, status := range outbox.Waiting {
		delete(ended, status.ID)
	}
	for name, id := range ended {
		status, err := l.client.AwaitReport(l.ctx, name, func(string) {})
		if err == nil {
			r.recorder.Report(record.Report{At: r.now(), Node: r.node, ID: id, Step: record.ReportStep(status.Fate), Term: record.Term(status.Cursor.Term), Seq: status.Seq})
		} else if l.ctx.Err() != nil {
			return
		}
		r.mu.Lock()
		delete(r.waiting, name)
		r.mu.Unlock()
	}
}
