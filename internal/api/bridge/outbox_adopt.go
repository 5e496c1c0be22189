package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/vfs"
)

// listSpools returns the spools of the outbox's groups that it does not have, the oldest first.
func (o *outbox) listSpools() (found []*spool) {
	all, err := o.disk.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.say("cannot read %s: %v", o.StateDir, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	known := map[string]bool{}
	for _, s := range o.spools {
		known[s.name] = true
	}
	for _, name := range all {
		for _, group := range o.groups {
			if serial, ok := serialOf(name, group); ok && !known[name] && !o.isBeingConverted(name, all) {
				o.serial, known[name], found = max(o.serial, serial), true, append(found, &spool{name: name, serial: serial})
			}
		}
	}
	slices.SortFunc(found, byAge)
	return found
}

func (o *outbox) hasSpoolsOf(group string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.spools, func(s *spool) bool { return strings.HasPrefix(s.name, group) })
}

// adopt takes up, where they lie, the spools that no running bridge has. It returns their unsettled messages in the
// order of arrival, and reports whether it has left none for a later call. The site must be known.
func (o *outbox) adopt() (found []*message, all bool) {
	o.saving.Lock()
	defer o.saving.Unlock()
	all = true
	var taken []*spool
	var memory int
	for _, s := range o.listSpools() {
		if o.foreign[s.name] {
			continue
		}
		messages, err := o.readSpool(s)
		if err != nil || o.foreign[s.name] {
			if s.close(); err != nil && !errors.Is(err, vfs.ErrInUse) && !errors.Is(err, fs.ErrNotExist) {
				o.say("cannot read %s (%v); retrying", o.pathOf(s.name), err)
			}
			all = all && (err == nil || errors.Is(err, fs.ErrNotExist))
			continue
		}
		for _, m := range messages {
			if m.tried = m.isOffered(); m.Accepted || memory > o.spillFrom && !m.isOffered() {
				m.Body = nil
			}
			m.Body, memory = bytes.Clone(m.Body), memory+len(m.Body)
		}
		taken, found = append(taken, s), append(found, messages...)
	}
	if len(taken) > 0 {
		o.takeUp(taken, found)
	}
	return found, all
}

func (o *outbox) readSpool(s *spool) ([]*message, error) {
	if err := s.open(o.disk); err != nil {
		return nil, err
	}
	// A bridge that was killed may have left writes that are not yet durable. A failed sync shows at the next write.
	_ = s.file.Sync()
	data, err := readAll(s.file)
	if err != nil {
		if o.failures[s.name]++; o.failures[s.name] < readTries || len(data) == 0 {
			return nil, err
		}
	}
	delete(o.failures, s.name)
	found, unreadable := s.parse(data)
	o.mu.Lock()
	site := o.facts.Site
	o.mu.Unlock()
	switch path := o.pathOf(s.name); {
	case s.facts.Format > spoolFormat:
		o.foreign[s.name] = true
		o.Notice(path + " was written by a later release, and waits for that")
	case s.facts.Site != "" && s.facts.Site != site:
		o.foreign[s.name] = true
	case unreadable > 0:
		o.Notice(fmt.Sprintf("%d bytes of %s are damaged or were cut short, and any message in them is lost. The others are sent, and the file is then kept as *%s", unreadable, path, damagedSuffix))
	}
	return found, nil
}

func (o *outbox) takeUp(spools []*spool, found []*message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spools = append(o.spools, spools...)
	slices.SortFunc(o.spools, byAge)
	for _, s := range spools {
		o.facts.merge(s.facts)
	}
	before := o.held
	for _, m := range found {
		o.resumed[m.Offer.Publisher] = max(o.resumed[m.Offer.Publisher], m.Offer.Counter)
		if o.lastTurn = max(o.lastTurn, m.Offer.Turn); !m.Accepted {
			o.hold(m)
		}
	}
	if o.held > before {
		o.Notice(fmt.Sprintf("found %d waiting from the last run, in %s", o.held-before, o.StateDir))
	}
	o.queue.merge(time.Now(), found)
	wake(o.work)
}

// runBeside saves and publishes what source adds, until that returns. It is for messages that nobody else keeps, and
// that so need no lease. It also sends what other runs have left, and calls prepare before each look for those.
// It sends nothing while that returns false.
func (o *outbox) runBeside(ctx context.Context, prepare func(context.Context, survey) bool, source func(context.Context) error) error {
	taking, stopTaking := context.WithCancel(ctx)
	defer stopTaking()
	sending, sendingEnded := context.WithCancel(context.WithoutCancel(ctx))
	var refusal error
	stopSaving := inBackground(context.WithoutCancel(ctx), o.keepSaving)
	stopSending := inBackground(sending, func(ctx context.Context) {
		defer stopTaking()
		defer sendingEnded()
		refusal = o.publish(ctx, func(s survey) (bool, error) {
			if s.site == "" {
				return true, nil
			}
			ready := prepare(ctx, s)
			return o.adoptAndMaySend() && ready, nil
		})
	})
	err := source(taking)
	o.drain(sending)
	stopSending()
	stopSaving()
	return errors.Join(unlessCanceled(refusal), unlessCanceled(err), o.close())
}

// adoptAndMaySend is false if it has found a group's event, which another bridge may have published. The next look for that comes first.
func (o *outbox) adoptAndMaySend() bool {
	found, _ := o.adopt()
	return !slices.ContainsFunc(found, func(m *message) bool { return m.Group != "" })
}

func unlessCanceled(err error) error {
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
