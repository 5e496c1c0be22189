package bridge

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// The third release kept each spool in a bbolt database. One is converted into spools whose names follow from its own,
// and is then removed. No bridge takes those up while it is there, so a conversion that is cut short is just done again.
const (
	oldSuffix = ".db"
	// mostOldFilters bounds the search among a session's filters for those that it was named or tagged after.
	mostOldFilters = 14
)

// oldSpool is what such a database holds.
type oldSpool struct {
	messages []*Message
	urgent   map[*Message]bool // says which session each delivery is of
	Holder   string            `json:"holder"`
	Filters  []string          `json:"filters"`
	damage   error
}

func (b *Bridge) isBeingConverted(spool string, files []string) bool {
	return slices.ContainsFunc(files, func(name string) bool {
		return strings.HasSuffix(name, oldSuffix) && strings.HasSuffix(spool, "-"+name+spoolSuffix)
	})
}

func (b *Bridge) oldSpools(prefixes ...string) []string {
	names, _ := b.Disk.List() // the outbox tells of a failure
	return slices.DeleteFunc(names, func(name string) bool {
		_, other := b.othersOldSpools.Load(name)
		return other || !strings.HasSuffix(name, oldSuffix) || !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// ConvertOldEvents takes only those of no site, if none is known.
func (b *Bridge) ConvertOldEvents(site string) {
	for _, name := range b.oldSpools(EventsGroup+"-"+site+"-", EventsGroup+"-starting-") {
		b.convert(name, func(old *oldSpool) error { return b.writeConverted(EventsGroup, name, site, old.messages) })
	}
}

var errOthersSpool = errors.New("it is another bridge's")

// convertOldReadings takes the spools of a session, and of any other at that site and broker that was named after its topics.
func (b *Bridge) convertOldReadings(site, place, session string) {
	for _, name := range b.oldSpools("mqtt-") {
		b.convert(name, func(old *oldSpool) error {
			notes := &heldNotes{sessionNotes: sessionNotes{Place: place, Session: session, Holder: old.Holder, Topics: old.Filters, Filters: old.Filters}}
			for filters := range subsets(sortedSet(old.Filters)) {
				if named := (sessionNotes{Place: place, Session: defaultSession(site, topics{Ordinary: filters})}); named.lease()+oldSuffix == name {
					notes.Session = named.Session
				}
			}
			if notes.lease()+oldSuffix != name {
				return errOthersSpool
			}
			for _, filter := range old.Filters {
				notes.Past = append(notes.Past, subscription{Filter: filter})
			}
			var kept, loose []*Message
			for _, m := range old.messages {
				if m.Delivery == (delivery{}) {
					loose = append(loose, m)
					continue
				}
				m.Delivery.Session, m.Delivery.QoS, m.Delivery.Lone = sessionName(notes.Session, old.urgent[m]), 1, true
				kept = append(kept, m)
			}
			err := errors.Join(b.writeConverted(notes.lease(), name, site, kept), b.writeConverted(looseGroup, name, site, loose))
			if _, saved, _ := b.readNotes(notes.lease() + notesSuffix); err == nil && saved == "" {
				err = b.saveNotes(notes)
			}
			return err
		})
	}
}

func (b *Bridge) writeConverted(group, old, site string, messages []*Message) error {
	if len(messages) == 0 {
		return nil
	}
	s := &spool{RecordFile: RecordFile{Name: spoolName(group, 0, old)}}
	out := s.appendEntry(nil, factsRecord, spoolFacts{Format: spoolFormat, Site: site}, nil)
	for _, m := range messages {
		out = s.appendEntry(out, messageRecord, m, m.Body)
	}
	return b.ReplaceFile(s.Name, append(out, s.beginWrite()...))
}

// convert leaves a database that is in use, or that cannot be converted yet, for its next call.
func (b *Bridge) convert(name string, write func(*oldSpool) error) {
	b.converting.Lock()
	defer b.converting.Unlock()
	lock, err := b.Disk.Lock(name + LockSuffix)
	if err != nil {
		return
	}
	defer func() { _ = lock.Close() }()
	old, closeOld, err := readOldSpool(b.PathOf(name))
	if err == nil {
		defer closeOld()
		err = write(old)
	} else if errors.Is(err, bolterrors.ErrVersionMismatch) { // no database, but the fourth release's bar against the third
		err = nil
	}
	if err == nil && old.damage != nil {
		b.Notice(fmt.Sprintf("%s is damaged (%v). The %d messages that could be read are sent, and it is kept as *%s", b.PathOf(name), old.damage, len(old.messages), damagedSuffix))
		err = b.Disk.Rename(name, name+damagedSuffix)
	} else if err == nil {
		err = b.Disk.Remove(name)
	}
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
		_, _ = b.Disk.SyncDir(), b.Disk.Remove(name+LockSuffix) // any write to its spools syncs the folder too
	case errors.Is(err, errOthersSpool):
		b.othersOldSpools.Store(name, true)
	case !errors.Is(err, bolterrors.ErrTimeout):
		b.Say("cannot yet take over what waits in %s: %v", b.PathOf(name), err)
	}
}

// readOldSpool holds the database's lock until done is called. It reads what it can of one that is damaged.
func readOldSpool(path string) (old *oldSpool, done func(), err error) {
	old, done = &oldSpool{urgent: map[*Message]bool{}}, func() {}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // which is how the library reports a bad page
			old.damage = fmt.Errorf("%v", cause)
		}
	}()
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return old, done, err
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Nanosecond})
	if errors.Is(err, bolterrors.ErrTimeout) || errors.Is(err, bolterrors.ErrVersionMismatch) || errors.As(err, new(*fs.PathError)) {
		return old, done, err
	} else if old.damage = err; err != nil {
		return old, done, nil
	}
	done = func() { _ = db.Close() } // nothing was written
	return old, done, db.View(func(tx *bbolt.Tx) error {
		if notes := tx.Bucket([]byte("notes")); notes != nil {
			_ = json.Unmarshal(notes.Get([]byte("mqtt")), old) // the messages do not depend on them
		}
		if messages := tx.Bucket([]byte("messages")); messages != nil {
			return messages.ForEach(old.add)
		}
		return nil
	})
}

func (old *oldSpool) add(_, value []byte) error {
	m := &Message{progress: progress{ID: uint64(len(old.messages) + 1)}}
	var more struct {
		Body     []byte
		Delivery struct{ Urgent bool }
	}
	if err := errors.Join(json.Unmarshal(value, m), json.Unmarshal(value, &more)); err != nil || len(more.Body) == 0 && !m.Accepted {
		old.damage = errors.New("a message in it cannot be read")
		return nil
	}
	m.Offer.Lane %= laneCount // it had no checksum
	m.Body, m.Offer.Turn, old.urgent[m], old.messages = more.Body, m.Offer.Counter, more.Delivery.Urgent, append(old.messages, m)
	return nil
}

// subsets yields the whole list first, and the others only if they are few enough.
func subsets(list []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		if !yield(list) || len(list) > mostOldFilters {
			return
		}
		for chosen := range 1 << len(list) {
			var some []string
			for i, item := range list {
				if chosen>>i&1 == 1 {
					some = append(some, item)
				}
			}
			if !yield(some) {
				return
			}
		}
	}
}

// oldTags gives meaning to the third release's subscription identifiers, each of which is a hash of all its urgent topics.
type oldTags struct {
	urgent, known []string
	once          sync.Once
	meanings      map[int][]string
}

func oldTag(urgent []string) int {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", urgent))
	return int(binary.BigEndian.Uint32(hash[:])>>4 | 1)
}

func (t *oldTags) meaningOf(id int) (urgent []string, ok bool) {
	if id%2 == 0 {
		return nil, false
	}
	t.once.Do(func() {
		t.meanings = map[int][]string{oldTag(t.urgent): t.urgent}
		for some := range subsets(t.known) {
			t.meanings[oldTag(some)] = some
		}
	})
	urgent, ok = t.meanings[id]
	return urgent, ok
}

// EventsGroup names the spools of cot-in.
const EventsGroup = "cot-in"
