package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/vfs"
)

// A spool's next write waits for its last sync. Meanwhile each new message is written to a second file, which is never synced, so that
// the system has it if the bridge is killed. Its offer waits for the spool as before. Only a run that has ended badly leaves such a file.

const aheadSuffix = ".ahead"

// ahead belongs to the outbox's writingAhead.
type ahead struct {
	file vfs.File
	size int64
	// isMade says that the spool has its own file, whose lock keeps other bridges from both.
	isMade bool
}

// markRun leaves a second file before anything is read. Its spool counts as full, so the first message's comes after any that are found meanwhile.
func (o *Outbox) markRun() {
	o.writingAhead.Lock()
	defer o.writingAhead.Unlock()
	o.mu.Lock()
	o.beginSpool()
	s := o.current
	s.weight = spoolSize
	if o.mu.Unlock(); o.makeFiles(s) == nil {
		_ = o.Disk.SyncDir() // the first write tells of any trouble with the disk
	}
}

// keepWritingAhead runs until ctx ends. It is apart from Add, so that a disk which hangs holds up no alert.
func (o *Outbox) keepWritingAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.added:
			o.writeAhead()
		}
	}
}

func (o *Outbox) writeAhead() {
	o.writingAhead.Lock()
	defer o.writingAhead.Unlock()
	var copies []Message
	o.mu.Lock()
	for _, m := range o.unwritten {
		if m.awaitsSaving() && !o.isAheadBarred {
			m.isAhead, copies = true, append(copies, *m)
		}
	}
	written := o.written
	o.unwritten = nil
	if o.mu.Unlock(); written != nil {
		defer o.noteWritten(written)
	}
	records := map[*spool][]byte{}
	for i := range copies {
		m := &copies[i]
		m.Offer = Offer{}
		records[m.spool] = m.spool.appendEntry(records[m.spool], messageRecord, m, m.Body)
	}
	for s, data := range records {
		if o.makeFiles(s) == nil && s.openAhead(o.Disk, true) == nil { // the spool tells of any trouble with the disk
			if _, err := s.ahead.file.WriteAt(data, s.ahead.size); err == nil {
				s.ahead.size += int64(len(data))
			}
		}
	}
}

func (o *Outbox) noteWritten(written chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if close(written); o.written == written {
		o.written = nil
	} else {
		o.unwrittenSince = time.Now()
	}
}

// writePatience is how long a sender may be kept waiting for a disk that hangs.
const writePatience = 250 * time.Millisecond

// AwaitWriting returns once a kill would lose none of the messages that have been added, or the disk has failed or hangs.
func (o *Outbox) AwaitWriting(ctx context.Context) {
	o.mu.Lock()
	written, since := o.written, o.unwrittenSince
	if o.mu.Unlock(); written == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, since.Add(writePatience))
	defer cancel()
	select {
	case <-written:
	case <-ctx.Done():
	}
}

// lastSpools are read to recollect what has come in a run's last moments.
const lastSpools = 4

// Recollect gives see the latest messages of a run that has ended badly, settled or not, in their order. It must come before any is taken up.
func (o *Outbox) Recollect(see func(*Message)) {
	names, _ := o.Disk.List() // the outbox tells of a failure
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, aheadSuffix) }) {
		return
	}
	names = slices.DeleteFunc(names, func(name string) bool { _, ok := serialOf(name, o.groups[0]); return !ok })
	for _, name := range names[max(len(names)-lastSpools, 0):] {
		byID := map[uint64]*Message{}
		for _, file := range []string{name + aheadSuffix, name} {
			data, _ := vfs.ReadFile(o.Disk, file, math.MaxInt32) // what is missing only comes twice
			(&spool{RecordFile: RecordFile{Name: name}, onFound: func(m *Message) { byID[m.ID] = m }}).parse(data)
		}
		for _, id := range slices.Sorted(maps.Keys(byID)) {
			see(byID[id])
		}
	}
}

func (m *Message) awaitsSaving() bool { return !m.isSaved() && !m.settled() }

// makeFiles comes before a spool's first sync, so that even a power cut leaves the second file.
func (o *Outbox) makeFiles(s *spool) (err error) {
	if !s.ahead.isMade && s.file == nil {
		if err = s.create(o.Disk); err == nil && o.WritesAhead {
			_ = s.openAhead(o.Disk, true) // the next message tries again
		}
	}
	s.ahead.isMade = err == nil
	return err
}

func (s *spool) openAhead(d disk, create bool) error {
	if s.ahead.file != nil {
		return nil
	}
	file, err := d.Open(s.Name+aheadSuffix, create)
	if err == nil {
		s.ahead.file = file
	}
	return err
}

// appendTo is the spool's Append.
func (o *Outbox) appendTo(s *spool, data []byte) error {
	o.writingAhead.Lock()
	err := o.makeFiles(s)
	if o.writingAhead.Unlock(); err != nil {
		return err
	}
	return s.Append(o.Disk, data)
}

// barAhead follows each write. After a failure messages go unsaved, so a later run must not find them and send them again.
func (o *Outbox) barAhead(hasFailed bool) {
	o.writingAhead.Lock()
	defer o.writingAhead.Unlock()
	o.isAheadBarred = hasFailed
	o.mu.Lock()
	spools := slices.Clone(o.spools)
	o.mu.Unlock()
	for _, s := range spools {
		if hasFailed && s.ahead.size > 0 && s.ahead.file != nil && s.ahead.file.Truncate(0) == nil {
			s.ahead.size = 0
		}
	}
}

// retireAhead removes the second file of a spool that takes no more messages, once it has them all.
func (o *Outbox) retireAhead(s *spool) {
	o.writingAhead.Lock()
	defer o.writingAhead.Unlock()
	o.mu.Lock()
	isNeeded := s == o.current || slices.ContainsFunc(s.changed, (*Message).awaitsSaving)
	o.mu.Unlock()
	if !isNeeded && s.ahead.file != nil {
		_, _ = s.ahead.file.Close(), o.Disk.Remove(s.Name+aheadSuffix) // one that stays has only what the spool has
		s.ahead.file = nil
	}
}

// readAhead returns the messages that a run had taken, and of which its spool, with that content, knows nothing.
func (o *Outbox) readAhead(s *spool, saved []byte) (found []*Message) {
	o.writingAhead.Lock()
	defer o.writingAhead.Unlock()
	if s.openAhead(o.Disk, false) != nil {
		return nil
	}
	o.Say("an earlier run did not stop in good order: events that came in its last moment may be lost")
	data, _ := ReadAll(s.ahead.file) // that has just been told
	s.ahead.size = int64(len(data))
	all, _ := (&spool{RecordFile: RecordFile{Name: s.Name}}).parse(data)
	isSaved := map[uint64]bool{}
	for _, content := range Records(s.Name, saved) {
		var p progress
		if head, _, _ := bytes.Cut(content, []byte("\n")); len(head) > 0 && json.Unmarshal(head[1:], &p) == nil {
			isSaved[p.ID] = true
		}
	}
	for _, m := range all {
		if !isSaved[m.ID] {
			m.spool, m.place, m.isAhead, found = s, extent{}, true, append(found, m)
		}
	}
	s.unsettled += len(found)
	return found
}
