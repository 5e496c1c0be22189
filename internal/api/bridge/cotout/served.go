package cotout

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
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
	origins map[[2]tidecast.Cursor]bool           // each term that has recovered one, and the term that it says that was from
	// told has the subjects on which an update would end a message that has been served.
	told map[string]bool
	// rung has the updates whose alerts and messages earlier runs have served.
	rung map[tidecast.Cursor]bool
	// lines has the ids of those messages.
	lines map[string]bool
	// outdone has the stream's words on calls that an earlier run had heard the opposite of since. The node may have forgotten that.
	outdone map[tidecast.Name]bool

	file *changeFile[servedEvent] // nil until the site is known, and without a folder
	lock io.Closer
	// isIncomplete says that some of it could not be read.
	isIncomplete bool
}

type servedKey struct {
	term, origin tidecast.Cursor
	subject      string
}

type servedEvent struct {
	Cursor    tidecast.Cursor `json:"cursor"`
	Recovered bool            `json:"recovered,omitzero"`
	Origin    tidecast.Cursor `json:"origin,omitzero"`
	// Subject and Name are those of a message's update. Earlier releases did not save them.
	Subject string        `json:"subject,omitzero"`
	Name    tidecast.Name `json:"name,omitzero"`
	// SignedBy is the crew that has signed it, if any has.
	SignedBy string `json:"signed_by,omitzero"`
	// IsOutdone says that this is no event, and only names such a word.
	IsOutdone bool `json:"outdone,omitzero"`
	// The holders of those two terms are set only on the way to the file and back.
	Holder       ed25519.PublicKey `json:"holder,omitzero"`
	OriginHolder ed25519.PublicKey `json:"origin_holder,omitzero"`
	cot.Outline
	// isOfThisRun says that the picture has it too, and so takes it back by itself.
	isOfThisRun bool
}

func (e *servedEvent) place() tidecast.Cursor {
	return tidecast.Update{Cursor: e.Cursor, Recovered: e.Recovered, Origin: e.Origin}.Place()
}

func termOf(c tidecast.Cursor) tidecast.Cursor { return tidecast.Cursor{Term: c.Term} }

func (e *servedEvent) key() servedKey {
	if e.IsOutdone {
		return servedKey{subject: e.Name.String()}
	}
	return servedKey{termOf(e.Cursor), termOf(e.Origin), fmt.Sprintf("%q%q", e.Event().Subject(), e.To)}
}

func newServed(b *bridge.Bridge) *served {
	return &served{
		Bridge: b, events: map[servedKey]*servedEvent{}, unsaved: map[servedKey]bool{},
		last: map[tidecast.Cursor]tidecast.Cursor{}, holders: map[tidecast.Cursor]ed25519.PublicKey{}, origins: map[[2]tidecast.Cursor]bool{}, told: map[string]bool{},
		rung: map[tidecast.Cursor]bool{}, lines: map[string]bool{}, outdone: map[tidecast.Name]bool{},
	}
}

func (s *served) note(u tidecast.Update, e cot.Event) {
	if e.Disconnects == "" && !e.IsReceipt() && u.Cursor.Seq > 0 {
		event := &servedEvent{Cursor: u.Cursor, Recovered: u.Recovered, Origin: u.Origin, Outline: e.Outline()}
		if e.IsChat() {
			event.Subject, event.Name = u.Subject, u.Name
		}
		if u.Signed {
			event.SignedBy = u.Sender
		}
		s.keep(event, true)
	}
}

// noteCall takes what stands of a uid.
func (s *served) noteCall(sight picture.Sight) {
	last := sight.LastCall()
	for _, w := range []*picture.Said{sight.Alarm, sight.Cancellation} {
		if w != nil && w != last && w.Footing != picture.Heard && last.Footing == picture.Heard {
			s.keep(&servedEvent{Name: w.Name, IsOutdone: true}, true)
		}
	}
}

// wasOutdone needs the screen's lock too.
func (s *served) wasOutdone(w *picture.Said) bool { return w != nil && s.outdone[w.Name] }

func (s *served) keep(e *servedEvent, unsaved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := e.key()
	if held := s.events[key]; held != nil && held.Cursor.Seq >= e.Cursor.Seq {
		held.isOfThisRun = held.isOfThisRun || unsaved && held.Cursor == e.Cursor
		return
	}
	if e.isOfThisRun = unsaved; e.Chat {
		s.told[e.Subject], s.told[picture.EndingOf(e.Name)] = true, true
	}
	s.keepTerms(e.Cursor, e.Origin)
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

// hadRung needs the screen's lock, under which the file is loaded.
func (s *served) hadRung(update tidecast.Cursor) bool { return s.rung[update] }

// mayHaveTold is false if no client can have had a message that an update on this subject ends.
func (s *served) mayHaveTold(subject string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file == nil || s.isIncomplete || subject == "" || s.told[subject] || s.told[picture.EndingOf(tidecast.Name{})]
}

// noteTerms takes each update that the picture has words from, whether or not a client is sent them.
func (s *served) noteTerms(u tidecast.Update) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepTerms(u.Cursor, u.Origin)
}

func (s *served) keepTerms(carrier, origin tidecast.Cursor) {
	for _, c := range []tidecast.Cursor{carrier, origin} {
		if !c.Term.IsZero() {
			s.last[termOf(c)] = laterOf(s.last[termOf(c)], c)
		}
	}
	if !origin.Term.IsZero() {
		s.origins[[2]tidecast.Cursor{termOf(carrier), termOf(origin)}] = true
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
		s.file = &changeFile[servedEvent]{RecordFile: bridge.RecordFile{Name: fmt.Sprintf("cot-out-%s-%d%s", site, number, servedSuffix)}}
		s.lock, err = s.Disk.Lock(s.file.Name + bridge.LockSuffix)
	}
	_, err = s.file.read(s.Bridge, func(e *servedEvent) {
		s.noteHolder(termOf(e.Cursor), e.Holder)
		s.noteHolder(termOf(e.Origin), e.OriginHolder)
		if s.keep(e, false); e.IsOutdone {
			s.outdone[e.Name] = true
		} else if e.Event().IsUrgent() {
			s.rung[e.Cursor], s.lines[e.UID[strings.LastIndex(e.UID, ".")+1:]] = true, true
		}
	})
	if s.isIncomplete = err != nil; s.isIncomplete {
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
	afresh := s.file.records > 2*len(s.events)+spareRecords || listed && s.file.records > 0 && !slices.Contains(names, s.file.Name)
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
	err := s.file.write(s.Bridge, events, afresh)
	if err == nil {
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
	for pair := range s.origins {
		if pair[0] == term {
			origins[pair[1]] = true
		}
	}
	return origins
}

// voidedBy returns the events that a notice makes void, but for chat that is too old to matter.
func (s *served) voidedBy(branch *leftAt, revoked []string) (events []cot.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.events {
		isCrews := e.SignedBy != "" && !slices.Contains(revoked, e.SignedBy)
		if !e.isOfThisRun && !e.IsOutdone && !isCrews && branch.voids(e.Cursor, e.place()) && (!e.Chat || time.Since(e.Stale) < messageLife) {
			events = append(events, e.Event())
		}
	}
	return events
}

func laterOf(a, b tidecast.Cursor) tidecast.Cursor {
	return slices.MaxFunc([]tidecast.Cursor{a, b}, tidecast.Cursor.Compare)
}
