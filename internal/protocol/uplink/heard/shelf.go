package heard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// A node holds so many reports: about 2 MB of usual ones, and 16 MB of the longest.
	mostUrgent, mostRoutine = 1024, 2048
	// mostHops is under a quarter of either. So a member that fills a shelf always outweighs another's only report.
	mostHops = 255
	// mostRecent is how many of the reports that have left a node remembers at least.
	mostRecent = 4096
)

// hash names a try in an offer.
type hash [8]byte

func hashOf(t *try.Try) hash { return hash(t.Hash[:]) }

// hint is how all of an author's publishers begin, and few others.
type hint [2]byte

// slot has room for one report: the newest on an author's subject, or one with no subject, or a call or its end.
// An urgent one ends an older routine one. A routine one never ends an urgent one, since it would not spread as fast.
type slot struct {
	urgent    bool
	subject   string // as readers see it
	author    hint
	publisher packet.Publisher
}

// A try that MayBeOlder replaces nothing, and nothing replaces it. Calls and their ends have rules of their own.
func slotOf(t *try.Try) slot {
	switch {
	case t.Subject == "" || t.MayBeOlder():
		return slot{publisher: t.Publisher}
	case bearsOnACall(t):
		return slot{publisher: t.Publisher, author: hint(t.Publisher[:])}
	}
	return slot{urgent: t.Urgent, subject: t.Label().Subject, author: hint(t.Publisher[:])}
}

// age orders tries. Only those of an earlier release have no stamp.
type age struct {
	stamp packet.Stamp
	sent  int64
	hash  hash
}

func ageOf(t *try.Try) age { return age{t.Stamp, t.Sent.UnixMilli(), hashOf(t)} }

// compare is positive if a is the later.
func (a age) compare(other age) int {
	return cmp.Or(a.stamp.Compare(other.stamp), cmp.Compare(a.sent, other.sent), bytes.Compare(a.hash[:], other.hash[:]))
}

// ports is a set.
type ports uint16

const allPorts = ports(1<<control.MaxPorts - 1)

func (p ports) has(port control.Port) bool { return p>>port&1 == 1 }

func (p *ports) set(port control.Port, in bool) {
	if *p &^= 1 << port; in {
		*p |= 1 << port
	}
}

type entry struct {
	*try.Try
	slot   slot
	author *author
	hops   int // from its author, by the shortest way that was told
	// homeward is the port on which that way began.
	homeward control.Port
	// It counts as waiting since the reports that it has replaced came, until the stream shows a stamp above seen on its subject.
	came, since time.Duration
	seen        packet.Stamp
	// saved says that it waits on this node's disk, so the node sends it to the post anyway.
	saved bool
	// doubtful says that it may be in the stream further back than the node looks.
	doubtful bool
	shown    bool // to readers
	held     bool // until it leaves
	owed     ports

	crews     []site.ID // that hold an urgent one, in order
	crewsOwed ports
	stop      func() // set while the node brings it
}

// shelf has the urgent reports, or the routine ones.
type shelf struct {
	entries []*entry // in the order of their coming
	authors map[try.Key]*author
	room    int
	// It sends at most once in a batch of time.
	reviewGap, batch         time.Duration
	reviewAt, sendAt, sentAt time.Duration
}

// hurry is for anything that may let a report go.
func (s *shelf) hurry(now time.Duration) { s.sendAt = min(s.sendAt, max(now, s.sentAt+s.batch)) }

func (b *Board) hurry(now time.Duration) {
	b.urgent.hurry(now)
	b.routine.hurry(now)
}

type author struct {
	entries, calls int
	brought        bool // one of those is being
	rations        [control.MaxPorts]carrier.Ration
}

// weight says which author gives way: one that has many reports here, and is far off.
func (e *entry) weight() int {
	if e.Call != distress.None {
		return e.author.calls * (e.hops + 1)
	}
	return e.author.entries * (e.hops + 1)
}

func byWeight(a, b *entry) int { return a.weight() - b.weight() }

func (b *Board) shelfOf(urgent bool) *shelf {
	if urgent {
		return &b.urgent
	}
	return &b.routine
}

func (b *Board) shelves() [2]*shelf { return [...]*shelf{&b.urgent, &b.routine} }

// entries has the urgent ones first.
func (b *Board) entries() []*entry { return slices.Concat(b.urgent.entries, b.routine.entries) }

// admit takes a report that the node does not hold, unless it is of no use.
func (b *Board) admit(now time.Duration, e *entry) {
	b.followPost(now)
	e.slot, e.came, e.since, e.owed = slotOf(e.Try), now, now, allPorts
	if !b.config.Stream.Shuns(&e.Author.Member) {
		b.noteCall(e.Try)
	}
	held := b.bySlot[e.slot]
	if !e.IsShort() || b.fateOf(e.Try, e.slot) != Waiting || held != nil && ageOf(held.Try).compare(ageOf(e.Try)) > 0 {
		b.declined.put(hashOf(e.Try), now)
		return
	}
	if len(b.byHash) == 0 {
		b.bySlot, b.byHash, b.byPublisher = map[slot]*entry{}, map[hash]*entry{}, map[packet.Publisher]*entry{}
		b.hints, b.offerAt = map[hint]int{}, now+offerGap
		b.lookAfresh()
	}
	if held != nil {
		e.since, e.seen = held.since, held.seen
		b.remove(held, Replaced)
	}
	if twin := b.byPublisher[e.Publisher]; twin != nil { // its author has given two reports one ID
		b.remove(twin, Replaced)
	}
	s := b.shelfOf(e.Urgent)
	if e.author = s.authors[e.Author.Key()]; e.author == nil {
		if e.author = new(author); s.authors == nil {
			s.authors = map[try.Key]*author{}
		}
		s.authors[e.Author.Key()] = e.author
	}
	b.bySlot[e.slot], b.byHash[hashOf(e.Try)], b.byPublisher[e.Publisher] = e, e, e
	s.entries, e.author.entries, e.held = append(s.entries, e), e.author.entries+1, true
	if b.hints[e.slot.author]++; e.Call != distress.None {
		e.author.calls++
	}
	if older := b.bySlot[slot{subject: e.slot.subject, author: e.slot.author}]; older != nil && b.fateOf(older.Try, older.slot) == Replaced {
		b.remove(older, Replaced)
	}
	if e.Urgent && !b.isOwn(e.Try) {
		e.crews, e.crewsOwed = []site.ID{b.config.Notary.Self.ID}, allPorts
	}
	if b.lookFor(now, e); !e.saved || held != nil && held.shown {
		b.show(now, e)
	}
	if s.hurry(now); len(s.entries) > s.room {
		b.evict(now, s)
	}
}

// show is the only way in which readers get a report, so the stream is searched for each that they have.
func (b *Board) show(now time.Duration, e *entry) {
	if !e.shown {
		e.shown = true
		b.lookFor(now, e)
		b.touch(e)
	}
}

// evict drops the oldest report of the heaviest author. Calls go last.
func (b *Board) evict(now time.Duration, s *shelf) {
	spare := slices.DeleteFunc(slices.Clone(s.entries), (*entry).isKept)
	if len(spare) == 0 {
		spare = s.entries
	}
	oldest := slices.MaxFunc(spare, byWeight)
	for _, e := range spare {
		if e.author == oldest.author && (e.Call == distress.None) == (oldest.Call == distress.None) && ageOf(e.Try).compare(ageOf(oldest.Try)) < 0 {
			oldest = e
		}
	}
	b.declined.put(hashOf(oldest.Try), now)
	b.remove(oldest, Forgotten)
}

func (b *Board) remove(e *entry, why Fate) {
	s := b.shelfOf(e.Urgent)
	at := slices.Index(s.entries, e)
	s.entries, e.held = slices.Delete(s.entries, at, at+1), false
	if b.hints[e.slot.author]--; e.Call != distress.None {
		e.author.calls--
	}
	delete(b.bySlot, e.slot)
	delete(b.byHash, hashOf(e.Try))
	delete(b.byPublisher, e.Publisher)
	if e.author.entries--; e.author.entries == 0 && why != Replaced { // or a member could renew its rations at will
		delete(s.authors, e.Author.Key())
	}
	if why != Replaced {
		b.gone.put(e.slot, departure{ageOf(e.Try), why == Published, b.epoch})
	}
	if b.touch(e); e.stop != nil {
		e.author.brought = false
		e.stop()
	}
}

// recent is a map that forgets what has not been put for long.
type recent[K comparable, V any] struct{ newer, older map[K]V }

func (r *recent[K, V]) put(key K, value V) {
	if r.newer == nil || len(r.newer) >= mostRecent {
		r.newer, r.older = map[K]V{}, r.newer
	}
	r.newer[key] = value
}

func (r *recent[K, V]) get(key K) (V, bool) {
	if value, known := r.newer[key]; known {
		return value, true
	}
	value, known := r.older[key]
	return value, known
}
