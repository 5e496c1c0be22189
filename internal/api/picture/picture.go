// Package picture says what stands, for every screen: the map, its panel, the dispatcher's lists and ATAK.
//
// An update becomes words. Each word has a slot, which keeps the greatest that it has been given, and nothing else
// changes what is held. What stands is worked out from those whenever a screen looks. So the same updates give the
// same picture, in any order and however often they come. Memory is a cache of a file. See journal/one-picture.md.
package picture

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
)

// Picture is safe for concurrent use. It has one screen, which takes its Changes.
type Picture struct {
	mu    sync.Mutex
	store store
	progress
	state nodeState
	// own is this tablet's crew.
	own string
	// revoked has the members that the node has last said are so.
	revoked []string
	// changed has the keys whose words have changed since the screen last asked, and ended the updates that have been ended by name.
	changed keySet
	ended   map[tidecast.Name]bool
	// allChanged says that the screen must look at every key.
	allChanged bool
	keeper
	// saving is held while the file is written, with mu free.
	saving sync.Mutex
}

// progress is saved with the words, so the two cannot disagree.
type progress struct {
	backfill.Place
	Tally
	// Tips has the last update of each term that the picture may have words from, by a cursor with no number.
	Tips map[tidecast.Cursor]uint64 `json:"tips,omitzero"`
	// Holders has the keys that opened those terms, since the node may forget them.
	Holders map[tidecast.Cursor]ed25519.PublicKey `json:"holders,omitzero"`
	Clock   Clock                                 `json:"clock,omitzero"`
}

// Tally counts what is not shown.
type Tally struct {
	Skipped uint64 `json:"skipped"`           // plain updates
	Bad     uint64 `json:"bad,omitzero"`      // features that could not be drawn
	LastBad string `json:"last_bad,omitzero"` // why the last could not
	// LeftOut is the routine updates that neither memory nor the disk had room for. They are read again once the disk has.
	LeftOut uint64 `json:"left_out,omitzero"`
}

// New returns a picture with no file. It is empty.
func New() *Picture {
	return &Picture{store: newStore(), state: newNodeState(), ended: map[tidecast.Name]bool{}, progress: progress{Tips: map[tidecast.Cursor]uint64{}}}
}

// unlock first deals with any damage that was found meanwhile, and then makes room.
func (p *Picture) unlock() {
	if p.store.damage != nil {
		p.rebuild()
	}
	isCrowded := p.store.makeRoom() && p.path != ""
	if p.mu.Unlock(); isCrowded {
		_, _ = p.Save() // Trouble tells
	}
}

// SetOwn says which crew's tablet this is. Its own screens believe what it says of its devices.
func (p *Picture) SetOwn(name string) {
	p.mu.Lock()
	defer p.unlock()
	p.own, p.allChanged = name, p.allChanged || name != p.own
}

// Live adds the live stream's next update.
func (p *Picture) Live(r Reading) {
	p.mu.Lock()
	defer p.unlock()
	p.Cursor, p.Seq = r.Cursor.String(), r.Cursor.Seq
	p.count(r)
	p.add(r)
}

// Fill adds an update of the history. It reports false if that has been read.
func (p *Picture) Fill(r Reading) bool {
	p.mu.Lock()
	defer p.unlock()
	isUnread := p.Place.Fill(r.Cursor.Seq, r.Cursor.String())
	if isUnread {
		p.count(r)
		p.add(r)
	}
	return isUnread
}

// Early adds an update, or a heard report, and leaves the place alone.
func (p *Picture) Early(r Reading) {
	p.mu.Lock()
	defer p.unlock()
	p.add(r)
}

// Import adds words that a screen has kept by itself. Their updates may no longer be within reach.
func (p *Picture) Import(words ...*Word) {
	p.mu.Lock()
	defer p.unlock()
	for _, w := range words {
		if w.Imported = true; w.Footing == InStream {
			p.noteTip(w.Cursor)
		}
		p.put(w)
	}
}

// Resume goes on from where such a screen had got to.
func (p *Picture) Resume(place backfill.Place, tally Tally, tips []tidecast.Cursor, c Clock, stopped time.Duration) {
	p.mu.Lock()
	defer p.unlock()
	p.Place, p.Tally, p.Clock = place, tally, c
	p.Clock.resume(stopped)
	for _, tip := range tips {
		p.noteTip(tip)
	}
}

// Skip is backfill.Place.Skip.
func (p *Picture) Skip(cursor string, gone bool) {
	p.WithPlace(func(place *backfill.Place) {
		for _, text := range []string{place.Cursor, cursor} {
			if c, err := tidecast.ParseCursor(text); err == nil && text != "" {
				p.noteTip(c)
			}
		}
		place.Skip(cursor, gone)
	})
}

// WithPlace calls use while nothing else can change what has been read.
func (p *Picture) WithPlace(use func(*backfill.Place)) {
	p.mu.Lock()
	defer p.unlock()
	use(&p.Place)
}

// Progress is what has been read, and what of that is not shown.
func (p *Picture) Progress() (backfill.Place, Tally) {
	p.mu.Lock()
	defer p.unlock()
	place := p.Place
	place.Gaps = slices.Clone(place.Gaps)
	return place, p.Tally
}

func (p *Picture) count(r Reading) {
	if r.IsPlain && r.Sender == "" {
		p.Skipped++
	}
	if len(r.Bad) > 0 && r.Sender == "" {
		p.Bad, p.LastBad = p.Bad+uint64(len(r.Bad)), fmt.Sprintf("in update %d: %v", r.Cursor.Seq, r.Bad[0])
	}
}

func (p *Picture) add(r Reading) {
	if p.noteTip(r.Cursor); !r.Recovered && r.common.Footing != Heard {
		p.Clock.note(r.Cursor.Seq, r.Time)
	} else if r.Origin.Seq > 0 {
		p.settleStranded(r)
	}
	// Without a stamp only the state can say whether it is the latest, and it will. A call is one though it is not the latest.
	if r.Sender != "" && r.Subject != "" && !r.Urgent && r.Stamp.IsZero() && !r.common.FromState {
		if call := slices.IndexFunc(r.Words, (*Word).IsSOS); call >= 0 {
			p.put(r.Words[call])
		}
		return
	}
	if p.store.isFull(r.Sender) && !r.Urgent && !slices.ContainsFunc(r.Words, func(w *Word) bool { return w.isAlert() || w.IsSOS() || len(p.store.words(w.Key())) > 0 }) {
		p.LeftOut += uint64(min(len(r.Words), 1))
		return
	}
	before := p.store.pinned
	for _, w := range r.Words {
		if w.Footing == Heard || w.CallSign == "" && w.Sender != "" && w.IsSOS() { // no post has named its sender, or one that knew no call signs
			w.CallSign = p.callSign(w.Sender)
		}
		p.put(w)
	}
	p.store.pinnedBy[r.Sender] += p.store.pinned - before
	if r.Subject != "" && len(r.Words) > 0 {
		p.state.await(r.Update)
		p.reconcile(r.Subject)
	}
}

// put is the only way in which a word gets into the picture.
func (p *Picture) put(w *Word) {
	key := w.Key()
	at, _ := w.slot()
	for there, other := range p.store.words(key) {
		switch isCopy := other.Footing == w.Footing && other.Imported != w.Imported && other.FromState == w.FromState && there != at; {
		case other.Kind != w.Kind || !other.Is(w):
		case isCopy && w.Imported:
			return
		case !isCopy && (other.Footing == w.Footing || other.Footing == Void || w.Footing == Void):
		case !isCopy && (other.Footing == InStream || w.Footing == Heard):
			return
		default:
			p.set(key, there, nil)
		}
	}
	held := p.store.words(key)[at]
	if kept := merge(held, w); kept != held {
		p.set(key, at, kept)
		if name, isEnding := Ending(w.UID); isEnding && w.Kind == value {
			p.ended[name] = true
		}
	}
	if p.store.words(key)[at].Is(w) {
		p.linkUp(w)
	}
	if w.Kind == plain {
		p.trimShelf(key)
	}
}

// set empties the slot if w is nil.
func (p *Picture) set(key Key, at slot, w *Word) {
	p.store.put(key, at, w)
	if p.changed.add(key); !key.isShown() && at != expirySlot {
		p.awaitExpiry(key.UID())
	}
}

// Acknowledge notes for good that the crew has read a message.
func (p *Picture) Acknowledge(key Key) {
	p.mu.Lock()
	defer p.unlock()
	p.put(&Word{Kind: acknowledgement, UID: key.UID()})
}

// BecomeMember is for a tablet that has been enrolled anew, whose crew must read the orders for itself. The number is 0 if it is not known.
// An order that was saved with no addressees may be for it, until that has been read again.
func (p *Picture) BecomeMember(number uint32) {
	p.mu.Lock()
	defer p.unlock()
	isAddressed := func(w *Word) bool { return w.Sender == "" && (w.ForOthers || w.For != "" || w.Label.To != "") }
	p.Orders = backfill.Orders{}
	p.eachKey(func(h heading) bool { return h.kind == acknowledgement || h.kind == Message }, func(key Key) {
		p.rewrite(key, isAddressed, func(w *Word) {
			if w.ForOthers = number != 0 && !w.For.Has(number); number == 0 || w.For == "" {
				w.ToUnsure, w.Imported = true, true
			}
		})
		p.rewrite(key, func(w *Word) bool { return w.Kind == acknowledgement }, nil)
	})
}

// readAgain makes a gap of all the stream up to a cursor.
func (p *Picture) readAgain(cursor string) {
	p.Place, p.Tally = backfill.Place{}, Tally{}
	p.Place.Skip(cmp.Or(cursor, "0"), false)
}

// Keys lists every uid and message, each part from its oldest. The urgent ones are the messages, and the uids that have had an alert.
func (p *Picture) Keys() (urgent, routine []Key) {
	p.mu.Lock()
	defer p.unlock()
	last, isUrgent := map[Key]uint64{}, map[Key]bool{}
	p.store.each(func(key Key, h heading) {
		if !key.isShown() || h.kind > Message {
			return
		} else if last[key] = max(last[key], h.seq); h.kind >= Breach && h.kind != Deletion {
			isUrgent[key] = true
		}
	})
	for _, key := range slices.SortedFunc(maps.Keys(last), func(a, b Key) int { return cmp.Or(cmp.Compare(last[a], last[b]), cmp.Compare(a, b)) }) {
		if isUrgent[key] {
			urgent = append(urgent, key)
		} else {
			routine = append(routine, key)
		}
	}
	return urgent, routine
}
