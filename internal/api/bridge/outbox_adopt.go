package bridge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

// listSpools returns the spools of the outbox's groups that it does not have, the oldest first.
func (o *Outbox) listSpools() (found []*spool) {
	all, err := o.Disk.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.Say("cannot read %s: %v", o.StateDir, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	known := map[string]bool{}
	for _, s := range o.spools {
		known[s.Name] = true
	}
	for _, name := range all {
		for _, group := range o.groups {
			if serial, ok := serialOf(name, group); ok && !known[name] && !o.isBeingConverted(name, all) {
				o.serial, known[name], found = max(o.serial, serial), true, append(found, &spool{RecordFile: RecordFile{Name: name}, serial: serial})
			}
		}
	}
	slices.SortFunc(found, byAge)
	return found
}

// Adopt takes up, where they lie, the spools that no running bridge has. It returns their unsettled messages in the
// order of arrival, but for shelved ones that no broker has, and reports whether it has left none for a later call. The site must be known.
func (o *Outbox) Adopt() (found []*Message, all bool) {
	o.saving.Lock()
	defer o.saving.Unlock()
	all = true
	isAny, waiting := false, 0
	for _, s := range o.listSpools() {
		if o.foreign[s.Name] {
			continue
		}
		messages, err := o.readSpool(s)
		if err != nil || o.foreign[s.Name] {
			if s.Close(); err != nil && !errors.Is(err, vfs.ErrInUse) && !errors.Is(err, fs.ErrNotExist) {
				o.Say("cannot read %s (%v); retrying", o.PathOf(s.Name), err)
			}
			all = all && (err == nil || errors.Is(err, fs.ErrNotExist))
			continue
		}
		for _, m := range messages {
			if !m.Accepted {
				waiting++
			}
		}
		isAny, found = true, append(found, o.takeFound(s, messages)...)
	}
	if waiting > 0 {
		o.Notice(fmt.Sprintf("found %d waiting from the last run, in %s", waiting, o.StateDir))
	}
	if isAny {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.queue.merge(time.Now(), slices.DeleteFunc(slices.Clone(found), (*Message).isShelved))
		sleep.Wake(o.work)
	}
	return found, all
}

// readPatiently gives what it can of a file only once that has failed often.
func (o *Outbox) readPatiently(s *spool) ([]byte, error) {
	data, err := ReadAll(s.file)
	if o.failures[s.Name]++; err != nil && (o.failures[s.Name] < ReadTries || len(data) == 0) {
		return nil, err
	}
	delete(o.failures, s.Name)
	return data, nil
}

func (o *Outbox) readSpool(s *spool) ([]*Message, error) {
	if err := s.open(o.Disk); err != nil {
		return nil, err
	}
	// A bridge that was killed may have left writes that are not yet durable. A failed sync shows at the next write.
	_ = s.file.Sync()
	data, err := o.readPatiently(s)
	if err != nil {
		return nil, err
	}
	s.onFound = o.OnFound
	found, unreadable := s.parse(data)
	o.mu.Lock()
	site := o.facts.Site
	o.mu.Unlock()
	switch path := o.PathOf(s.Name); {
	case s.facts.Format > formatWithFiles:
		o.foreign[s.Name] = true
		o.Notice(path + " was written by a later release, and waits for that")
	case s.facts.Site != "" && s.facts.Site != site:
		o.foreign[s.Name] = true
	case unreadable > 0:
		o.Notice(fmt.Sprintf("%d bytes of %s are damaged or were cut short, and any message in them is lost. The others are sent, and the file is then kept as *%s", unreadable, path, damagedSuffix))
	}
	if !o.foreign[s.Name] {
		found = append(found, o.readAhead(s, data)...)
		slices.SortStableFunc(found, ByArrival)
	}
	return found, nil
}

// RunBeside saves and publishes what source adds, until that returns. It is for messages that nobody else keeps, and
// that so need no lease. It also sends what other runs have left, and calls prepare before each look for those.
// It sends nothing while that returns false.
func (o *Outbox) RunBeside(ctx context.Context, prepare func(context.Context, Survey) bool, source func(context.Context) error) error {
	taking, stopTaking := context.WithCancel(ctx)
	defer stopTaking()
	sending, sendingEnded := context.WithCancel(context.WithoutCancel(ctx))
	var refusal error
	if o.stopBy = (time.Time{}); o.WritesAhead {
		o.markRun()
	}
	stopWritingAhead := InBackground(context.WithoutCancel(ctx), o.keepWritingAhead)
	stopSaving := InBackground(context.WithoutCancel(ctx), o.KeepSaving)
	stopSending := InBackground(sending, func(ctx context.Context) {
		defer stopTaking()
		defer sendingEnded()
		refusal = o.Publish(ctx, func(s Survey) bool {
			if s.Site == "" {
				return true
			}
			ready := prepare(ctx, s)
			return o.adoptAndMaySend() && ready
		})
	})
	err := source(taking)
	o.Drain(sending)
	stopSending()
	stopSaving()
	stopWritingAhead()
	return errors.Join(unlessCanceled(refusal), unlessCanceled(err), o.Close())
}

// adoptAndMaySend is false if it has found a group's event, which another bridge may have published. The next look for that comes first.
func (o *Outbox) adoptAndMaySend() bool {
	found, _ := o.Adopt()
	return !slices.ContainsFunc(found, func(m *Message) bool { return m.Group != "" })
}

func unlessCanceled(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
