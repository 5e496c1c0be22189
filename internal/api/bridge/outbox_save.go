package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

// SaveGap gathers the changes for one write.
const SaveGap = 10 * time.Millisecond

const cannotWrite = "cannot write to %s (%v): what waits here is lost if this bridge stops"

// KeepSaving runs until ctx ends.
func (o *Outbox) KeepSaving(ctx context.Context) {
	looks := time.NewTicker(RetryGap)
	defer looks.Stop()
	for gap := SaveGap; sleep.For(ctx, gap); {
		select {
		case <-ctx.Done():
		case <-looks.C:
			_ = o.restoreSpools() // it tells of a failure itself
		case <-o.work:
			if gap = SaveGap; o.Save() != nil {
				gap = RetryGap
				sleep.Wake(o.work)
			}
		}
	}
}

// Save writes what has changed, and then lets the new offers go. They go even if the disk fails, since
// the mesh is then the only safe place for them.
func (o *Outbox) Save() error {
	o.saving.Lock()
	defer o.saving.Unlock()
	readErr := o.unshelve()
	o.mu.Lock()
	readErr = cmp.Or(o.fillLanes(), readErr)
	numbered := map[*Message]Offer{}
	for _, l := range o.queue.lanes {
		for _, m := range l.offered {
			if !m.released {
				numbered[m] = m.Offer
			}
		}
	}
	for _, m := range o.queue.withheldFirsts() {
		if m.File != "" && !m.released {
			numbered[m] = m.Offer
		}
	}
	o.mu.Unlock()

	err := o.write()
	mustMark := o.AfterWrite(err)

	o.mu.Lock()
	defer o.mu.Unlock()
	for m, saved := range numbered {
		if mustMark {
			o.MarkRepeats(m)
		}
		m.released = m.Offer == saved
	}
	for kind := range laneKind(LaneCount) {
		o.feedLane(kind)
	}
	return cmp.Or(err, readErr)
}

// write brings each spool's file up to date, and removes those that are done with.
func (o *Outbox) write() (err error) {
	o.mu.Lock()
	var live, done []*spool
	for _, s := range o.spools {
		if s.unsettled == 0 && s != o.current {
			done = append(done, s)
		} else {
			live = append(live, s)
		}
	}
	var saveSummary func()
	serial := o.serial
	if o.Summarize != nil && len(done) > 0 && done[len(done)-1].serial >= o.summarizedBelow {
		saveSummary = o.Summarize()
	}
	o.mu.Unlock()
	for _, s := range live {
		// With no room for new messages there may still be room to note which of the old have gone.
		if failed := o.writeSpool(s, err == nil); failed != nil && err == nil {
			err, _ = failed, o.writeSpool(s, false)
		}
		o.retireAhead(s)
	}
	if saveSummary != nil && err == nil {
		saveSummary()
		o.summarizedBelow = serial
	}
	for _, s := range done {
		o.retireAhead(s)
		if failed := s.remove(o.Disk); failed != nil {
			err, _ = cmp.Or(err, failed), o.writeSpool(s, false)
			continue
		}
		s.Close()
		o.mu.Lock()
		o.spools = slices.DeleteFunc(o.spools, func(other *spool) bool { return other == s })
		o.mu.Unlock()
	}
	if err != nil && o.MakeRoom() {
		return o.write()
	} else if o.barAhead(err != nil); err != nil {
		o.Say(cannotWrite, o.StateDir, err)
	}
	return err
}

// writeSpool adds to a spool's file the progress of the messages that it has, and if asked the messages that it lacks.
func (o *Outbox) writeSpool(s *spool, withNew bool) error {
	o.mu.Lock()
	var written, left []*Message
	var copies []Message
	slices.SortFunc(s.changed, ByArrival) // so that a write which is cut short leaves no offer ahead of its turn
	for _, m := range s.changed {
		switch {
		case !m.isSaved() && m.settled() && !m.isAhead: // it came and went unsaved, as all do while the disk is full
		case !m.isSaved() && !withNew:
			left = append(left, m)
		default:
			m.changed, written, copies = false, append(written, m), append(copies, *m)
		}
	}
	facts, due := o.factsOf(s), len(written) > 0 || s.torn || s.Size > 0 && o.factsAreDue(s)
	s.changed = left
	o.mu.Unlock()
	if !due {
		return nil
	}

	out := s.beginWrite()
	if facts != s.facts {
		out = s.appendEntry(out, factsRecord, facts, nil)
	}
	for i := range copies {
		if m, start := &copies[i], len(out); m.isSaved() {
			out = s.appendEntry(out, progressRecord, m.progress, nil)
		} else {
			out = s.appendEntry(out, messageRecord, m, m.Body)
			m.place = extent{int(s.Size) + start, len(out) - start}
		}
	}
	err := o.appendTo(s, out)
	spill := err == nil && o.DiskHasRoom(0)

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.isCramped = !spill; err != nil {
		for _, m := range written {
			o.Touch(m)
		}
		return err
	}
	s.facts = facts
	for i, m := range written {
		if m.place = copies[i].place; m.isShelved() {
			o.forgetIfSaved(m)
		} else if spill && o.memory > o.spillFrom && !m.IsOffered() && m.mayLeaveMemory() {
			o.setBody(m, nil)
		}
	}
	return nil
}

// factsAreDue reports that a spool's facts must be saved though none of its messages has changed.
func (o *Outbox) factsAreDue(s *spool) bool { return s.unsettled > 0 && s.facts != o.factsOf(s) }

func (o *Outbox) factsOf(s *spool) spoolFacts {
	facts := o.facts
	facts.Format = max(facts.Format, s.facts.Format, s.format)
	return facts
}

// Close is for when nothing else uses the outbox.
func (o *Outbox) Close() error {
	o.mu.Lock()
	o.current = nil
	o.mu.Unlock()
	err := cmp.Or(o.restoreSpools(), o.write())
	for _, s := range o.spools {
		if s.file != nil {
			_ = s.Append(o.Disk, s.beginWrite())                           // it matters only if the file is then damaged
			vfs.Reserve(s.file, s.Size, int64(s.unsettled+1)*progressRoom) // the next run may find the disk full
		}
		if s.Close(); s.ahead.file != nil {
			_ = s.ahead.file.Close() // the next run has it
		}
	}
	if err != nil {
		o.AfterWrite(err)
		return fmt.Errorf("stopped with %d that the mesh has not accepted, and could not save them: %w", o.held, err)
	} else if o.held > 0 {
		o.Notice(fmt.Sprintf("stopped with %d that the mesh has not accepted; they go when this bridge next publishes (%s)", o.held, o.StateDir))
	}
	return nil
}

// fetchBody reports false if the message's body is lost. With an error it may yet be read.
func (o *Outbox) fetchBody(m *Message) (ok bool, err error) {
	if m.Body != nil {
		return true, nil
	}
	s := m.spool
	body, err := s.bodyOf(m)
	if err == nil {
		delete(o.failures, s.Name)
		o.setBody(m, body)
		return true, nil
	}
	if o.failures[s.Name]++; o.failures[s.Name] < ReadTries && !errors.Is(err, ErrDamaged) {
		return false, err
	}
	s.damaged = true
	o.Count(1, "lost a message about %.100q, since it cannot be read from %s: %v", m.Subject, o.PathOf(s.Name), err)
	return false, nil
}
