package cotout

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/cot"
	"tidecast/internal/base/vfs"
)

const (
	servedSuffix = ".served"
	// mostServed bounds the events that are remembered, of which the earliest go first.
	mostServed = 500_000
)

// served remembers enough of each uid's last event in each term to take it back. A client keeps its markers across the bridge's
// restarts, and a node gives nobody a revoked post's updates again.
type served struct {
	*bridge.Bridge

	mu      sync.Mutex
	events  map[servedKey]*servedEvent
	unsaved map[servedKey]bool
	last    map[tidecast.Cursor]tidecast.Cursor   // of each term that has accepted or carried one
	holders map[tidecast.Cursor]ed25519.PublicKey // of those terms, since the node may forget them

	file    *bridge.RecordFile // nil until the site is known, and without a folder
	lock    io.Closer
	records int // in the file
}

type servedKey struct {
	term, origin tidecast.Cursor
	subject      string
}

type servedEvent struct {
	Cursor    tidecast.Cursor `json:"cursor"`
	Recovered bool            `json:"recovered,omitzero"`
	Origin    tidecast.Cursor `json:"origin,omitzero"`
	// The holders of those two terms are set only on the way to the file and back.
	Holder       ed25519.PublicKey `json:"holder,omitzero"`
	OriginHolder ed25519.PublicKey `json:"origin_holder,omitzero"`
	cot.Outline
}

func (e *servedEvent) place() tidecast.Cursor {
	return tidecast.Update{Cursor: e.Cursor, Recovered: e.Recovered, Origin: e.Origin}.Place()
}

func termOf(c tidecast.Cursor) tidecast.Cursor { return tidecast.Cursor{Term: c.Term} }

func (e *servedEvent) key() servedKey {
	return servedKey{termOf(e.Cursor), termOf(e.Origin), fmt.Sprintf("%q%q", e.Event().Subject(), e.To)}
}

func newServed(b *bridge.Bridge) *served {
	return &served{
		Bridge: b, events: map[servedKey]*servedEvent{}, unsaved: map[servedKey]bool{},
		last: map[tidecast.Cursor]tidecast.Cursor{}, holders: map[tidecast.Cursor]ed25519.PublicKey{},
	}
}

func (s *served) note(u tidecast.Update, e cot.Event) {
	if e.XML != nil && e.Disconnects == "" && !e.IsReceipt() {
		s.keep(&servedEvent{Cursor: u.Cursor, Recovered: u.Recovered, Origin: u.Origin, Outline: e.Outline()}, true)
	}
}

func (s *served) keep(e *servedEvent, unsaved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := e.key()
	if held := s.events[key]; held != nil && held.Cursor.Seq >= e.Cursor.Seq {
		return
	}
	for _, c := range []tidecast.Cursor{e.Cursor, e.Origin} {
		if !c.Term.IsZero() {
			s.last[termOf(c)] = laterOf(s.last[termOf(c)], c)
		}
	}
	if s.events[key] = e; unsaved {
		s.unsaved[key] = true
	}
	if len(s.events) > mostServed {
		all := slices.SortedFunc(maps.Values(s.events), func(a, b *servedEvent) int { return cmp.Compare(a.Cursor.Seq, b.Cursor.Seq) })
		for _, old := range all[:mostServed/4] {
			delete(s.events, old.key())
			delete(s.unsaved, old.key())
		}
	}
}

func (s *served) holderOf(term tidecast.Cursor) ed25519.PublicKey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holders[term]
}

// noteHolder has a term's events saved again, if its holder is news.
func (s *served) noteHolder(term tidecast.Cursor, holder ed25519.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if holder == nil || s.holders[term] != nil {
		return
	}
	s.holders[term] = holder
	for key := range s.events {
		if key.term == term || key.origin == term {
			s.unsaved[key] = true
		}
	}
}

// load reads what earlier runs have served. Bridges that share a folder each take the first file that is free.
func (s *served) load(site string) {
	if s.Disk == nil || s.file != nil {
		return
	}
	err := vfs.ErrInUse
	for number := 1; errors.Is(err, vfs.ErrInUse); number++ {
		s.file = &bridge.RecordFile{Name: fmt.Sprintf("cot-out-%s-%d%s", site, number, servedSuffix)}
		s.lock, err = s.Disk.Lock(s.file.Name + bridge.LockSuffix)
	}
	file, err := s.Disk.Open(s.file.Name, false)
	if err == nil {
		var data []byte
		data, err = bridge.ReadAll(file)
		_, s.file.Size = file.Close(), int64(len(data))
		for _, content := range bridge.Records(s.file.Name, data) {
			if e := new(servedEvent); json.Unmarshal(content, e) == nil {
				s.noteHolder(termOf(e.Cursor), e.Holder)
				s.noteHolder(termOf(e.Origin), e.OriginHolder)
				s.keep(e, false)
			} else {
				err = bridge.ErrDamaged
			}
			s.records++
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Say("cannot read all of %s (%v): if a post is revoked, have crews check their markers", s.PathOf(s.file.Name), err)
	}
}

// save adds what is new to the file, or writes that afresh if it is mostly out of date, or gone.
func (s *served) save() {
	if s.file == nil {
		return
	}
	names, listed := s.ListFolder()
	s.mu.Lock()
	keys := slices.Collect(maps.Keys(s.unsaved))
	afresh := s.records > 2*len(s.events)+spareRecords || listed && s.records > 0 && !slices.Contains(names, s.file.Name)
	if clear(s.unsaved); afresh {
		keys = slices.Collect(maps.Keys(s.events))
	}
	events := make([]servedEvent, len(keys))
	for i, key := range keys {
		events[i] = *s.events[key]
		events[i].Holder, events[i].OriginHolder = s.holders[key.term], s.holders[key.origin]
	}
	s.mu.Unlock()
	if len(events) == 0 {
		return
	}
	var out []byte
	for _, e := range events {
		content, _ := json.Marshal(e) // these types always encode
		out = bridge.AppendRecord(out, s.file.Name, content)
	}
	var err error
	if !afresh {
		err = s.file.Append(s.Disk, out)
	} else if err = s.ReplaceFile(s.file.Name, out); err == nil {
		s.file.Close()
		s.file, s.records = &bridge.RecordFile{Name: s.file.Name, Size: int64(len(out))}, 0
	}
	if err == nil {
		s.records += len(events)
		return
	}
	s.Say("cannot write %s (%v): after a restart, this bridge could not take back a revoked post's events", s.PathOf(s.file.Name), err)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if s.events[key] != nil {
			s.unsaved[key] = true
		}
	}
}

func (s *served) close() {
	if s.save(); s.file != nil {
		s.file.Close()
	}
	if s.lock != nil {
		_ = s.lock.Close() // nothing was written to it
	}
}

func (s *served) lastOfEachTerm() map[tidecast.Cursor]tidecast.Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.last)
}

// originsIn has the terms from which one says that it has recovered events.
func (s *served) originsIn(term tidecast.Cursor) map[tidecast.Cursor]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	origins := map[tidecast.Cursor]bool{}
	for key := range s.events {
		if key.term == term && !key.origin.Term.IsZero() {
			origins[key.origin] = true
		}
	}
	return origins
}

// voidedBy returns the events that a notice makes void, but for chat that is too old to matter.
func (s *served) voidedBy(branch *leftAt) (events []cot.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.events {
		if branch.voids(e.Cursor, e.place()) && (!e.Chat || time.Since(e.Stale) < messageLife) {
			events = append(events, e.Event())
		}
	}
	return events
}

func laterOf(a, b tidecast.Cursor) tidecast.Cursor {
	return slices.MaxFunc([]tidecast.Cursor{a, b}, tidecast.Cursor.Compare)
}

// spareRecords keeps a short file from being written afresh at every change.
const spareRecords = 1024
