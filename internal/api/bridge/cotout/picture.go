package cotout

import (
	"cmp"
	"crypto/rand"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/standing"
)

// The limits of a picture, and of what waits for one client.
const (
	maxUIDs         = 100_000
	maxPictureBytes = 64 << 20
	maxTombstones   = 400_000
)

const incompletePicture = "There are more units and markers than this tablet can keep for ATAK. Some of the oldest may be missing or out of date here."

// exactPatience is how long crews' reports are held back that the state may yet replace. On a slow link it is never exact.
const exactPatience = 3 * time.Second

// picture is the latest word on each uid, and the clients that watch it. The same events give the same picture,
// in whatever order and however often they are added.
type picture struct {
	mu       sync.Mutex
	watchers map[*watcher]bool
	onFull   func()
	// trouble is a chat message on why nothing new is coming, or nil.
	trouble []byte
	contents

	mostUIDs, mostTombstones int
}

// contents is what a picture has read for one member, and knows that member to have read.
type contents struct {
	things map[string]*thing
	bytes  int
	// tombstones keep out what is older than a word that was forgotten for room. They are by the word's key.
	tombstones                   map[uint64]tombstone
	seed                         maphash.Seed
	forgotten, forgottenRemovals standing.Forgotten
	// labelled has the uids that each label shows, and reported those of each crew's subject.
	labelled map[string]map[string]bool
	reported map[string][]string
	judge    *standing.Judge
	// allDue says that the judge must be asked about every word.
	allDue bool
	// own is this tablet. ownCalls has the uids of its calls for help, each with any message that the post has removed it.
	own      cot.Crew
	ownCalls map[string]*word
	// unplaced has, by crew, the uids of the calls for help that had no fix.
	unplaced map[string][]string
	// waiting has the messages that wait for earlier ones.
	waiting []*word
	// searches counts those that have begun, and hasDoubts says that another is due.
	searches  int
	hasDoubts bool
	// acknowledged has the places of the orders that the node says are so.
	acknowledged []tidecast.Cursor
	// justRead has the orders that are yet to be acknowledged, and earlyReceipts the ids of messages that a client has read before the picture had them.
	justRead      []tidecast.Cursor
	earlyReceipts []string
	// readElsewhere is the post's last message that has had such a receipt.
	readElsewhere standing.Mark
	// incomplete is a chat message that something which still stood has been forgotten, or nil.
	incomplete []byte
}

type tombstone struct {
	standing.Mark
	// removal says that its word took something off the map, which would otherwise be likely to come back.
	removal bool
}

func newPicture(onFull func()) *picture {
	p := &picture{watchers: map[*watcher]bool{}, onFull: onFull, mostUIDs: maxUIDs, mostTombstones: maxTombstones}
	p.startAfresh()
	return p
}

// startAfresh is for a new member. Its clients stay connected, and all of the stream must be added again.
func (p *picture) startAfresh() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.contents = contents{
		things: map[string]*thing{}, tombstones: map[uint64]tombstone{}, seed: maphash.MakeSeed(), judge: standing.NewJudge(p, exactPatience),
		labelled: map[string]map[string]bool{}, reported: map[string][]string{}, ownCalls: map[string]*word{}, unplaced: map[string][]string{},
	}
	for w := range p.watchers {
		w.conversation = newConversation()
	}
}

func (p *picture) thingOf(uid string) *thing {
	if p.things[uid] == nil {
		p.things[uid] = &thing{uid: uid}
	}
	return p.things[uid]
}

// key is the same for words that replace each other.
func (p *picture) key(w *word) uint64 {
	var hash maphash.Hash
	hash.SetSeed(p.seed)
	for _, part := range append([]string{w.Subject(), w.Disconnects}, w.To...) {
		_, _ = hash.WriteString(part + "\x00") // it never fails
	}
	return hash.Sum64()
}

// addEvent brings the clients up to date with an event. One that is live goes to them whatever the tablet's
// clock says. Others go only if they stand, since ATAK times an event's life from its arrival.
func (p *picture) addEvent(added *word, live bool) {
	if later, found := p.tombstones[p.key(added)]; found && added.report == "" && !later.Before(added.mark) {
		return
	}
	now, t := time.Now(), p.thingOf(added.Subject())
	size, wasShown := t.size(), now.Before(t.shownUntil)
	if added.UID == t.uid && !added.IsCancel() && added.until().After(t.shownUntil) {
		t.shownUntil = added.until()
	}
	if added.IsChat() && len(t.words) == 0 && t.retraction != nil { // a client cannot forget that it was withdrawn
		for w := range p.watchers {
			if t.retractionFor(w.names) != nil {
				w.put(cot.Confirmation(now, added.Event))
			}
		}
	}
	p.undoBelied(now, t, added)
	p.doubt(t, added)
	type sight struct {
		latest, behind      *word
		hadEnded, isDeleted bool
	}
	look := func(w *watcher) sight {
		latest, _ := t.latestFor(w.names)
		return sight{latest, t.alertBehind(w.names), latest != nil && latest.hasEnded(), t.hasDeleted(t.alertBehind(w.names), w.names)}
	}
	before := map[*watcher]sight{}
	for w := range p.watchers {
		before[w] = look(w)
	}
	reshapes := !t.reshaped && t.form != "" && added.Form() != "" && added.Form() != t.form
	t.form, t.reshaped = cmp.Or(t.form, added.Form()), t.reshaped || reshapes
	if t.keep(added, live) == added && added.urgent && added.IsChat() {
		added.waitsSince, p.waiting = now, append(p.waiting, added)
	}
	for w := range p.watchers {
		was, is := before[w], look(w)
		switch latest, notice := t.latestFor(w.names); {
		case added == notice && (live || latest != nil):
			w.put(notice.XML)
		case added == latest && live:
			if added.Deletes != "" {
				w.showAlertBehind(now, t)
			}
			w.putUntil(t, latest, now.Add(max(latest.Stale.Sub(latest.Time), stallTime)))
		case was != is || reshapes, latest != nil && !latest.hasEnded() && !latest.stands(now) && !wasShown:
			w.show(now, t)
		}
	}
	if p.bytes += t.size() - size; len(p.things) > p.mostUIDs || p.bytes > maxPictureBytes {
		p.makeRoom(now)
	}
}

// undoBelied takes back a forged alarm or message, since a client would keep that beside the true event of its uid.
func (p *picture) undoBelied(now time.Time, t *thing, truth *word) {
	for _, held := range t.words {
		if !truth.belies(held) || !held.IsAlarm() && !held.IsChat() {
			continue
		}
		for w := range p.watchers {
			if cot.IsFor(held.To, w.names) {
				w.put(cot.Retraction(now, held.Event))
			}
		}
	}
}

// makeRoom forgets a quarter of the picture: what has expired, then the oldest, and alarms last.
func (p *picture) makeRoom(now time.Time) {
	inOrder, greedy := p.inOrder(), p.greedyCrews()
	slices.SortStableFunc(inOrder, func(a, b *thing) int { return cmp.Compare(a.worth(now, greedy), b.worth(now, greedy)) })
	for _, t := range inOrder {
		if len(p.things) <= p.mostUIDs*3/4 && p.bytes <= maxPictureBytes*3/4 {
			break
		}
		if p.incomplete == nil && t.worth(now, nil) > expired {
			p.incomplete = cot.Notice(rand.Text(), now, incompletePicture)
			for w := range p.watchers {
				w.put(p.incomplete)
			}
		}
		for _, w := range t.words {
			if p.tombstones[p.key(w)].Before(w.mark) {
				p.tombstones[p.key(w)] = tombstone{Mark: w.mark, removal: w.Deletes != "" || w.IsCancel()}
			}
		}
		delete(p.things, t.uid)
		p.bytes -= t.size()
		p.onFull()
	}
}

// thinTombstones drops the oldest quarter, and those of removals last.
func (p *picture) thinTombstones() {
	keys := slices.SortedFunc(maps.Keys(p.tombstones), func(a, b uint64) int { return cmp.Compare(p.tombstones[a].Seq, p.tombstones[b].Seq) })
	for _, removal := range []bool{false, true} {
		for _, key := range keys {
			if len(p.tombstones) > p.mostTombstones*3/4 && p.tombstones[key].removal == removal {
				if p.forgotten.Add(p.tombstones[key].Mark); removal {
					p.forgottenRemovals.Add(p.tombstones[key].Mark)
				}
				delete(p.tombstones, key)
			}
		}
	}
}

func (p *picture) inOrder() []*thing {
	return slices.SortedFunc(maps.Values(p.things), func(a, b *thing) int { return cmp.Compare(a.seq(), b.seq()) })
}

// thingsOf leaves out those that have been forgotten.
func (p *picture) thingsOf(uids []string) (things []*thing) {
	for _, uid := range uids {
		if t := p.things[uid]; t != nil {
			things = append(things, t)
		}
	}
	return things
}

// strand notes that the stream has left the updates after a number. All of the stream must then be added again.
func (p *picture) strand(shared uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.tombstones)
	p.judge.Strand()
	for w := range p.watchers {
		if w.lastOrder.Seq > shared {
			w.lastOrder.Strand()
		}
	}
	p.forgotten, p.forgottenRemovals = standing.Forgotten{}, standing.Forgotten{}
	for _, t := range p.things {
		if t.unfixed.Seq > shared {
			t.unfixed = standing.Mark{}
		}
		for _, w := range t.words {
			if w.cursor.Seq > shared {
				w.mark.Strand()
				w.unvouched = w.unvouched || shared == 0
			}
			if w.fate == standing.Replaced && w.endedBy > shared && !w.mark.Stranded {
				w.fate = standing.Stands
				p.listByLabel(w)
				p.showAgain(t, w)
			}
		}
	}
}

func (p *picture) has(wanted func(*word) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.things {
		if slices.ContainsFunc(t.words, wanted) {
			return true
		}
	}
	return false
}

// warnOf tells clients once that some events may be a thief's. They are not taken back, since they may as well be true.
func (p *picture) warnOf(inDoubt func(*word) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, t := range p.things {
		for _, e := range t.words {
			if !e.isEvent() || e.Disconnects != "" || e.IsReceipt() || e.warning != nil || e.renamed || !inDoubt(e) {
				continue
			}
			if e.renamed = !e.IsUrgent() && e.Deletes == ""; !e.renamed {
				e.warning = cot.Doubt(now, e.Event)
			}
			for w := range p.watchers {
				if latest, _ := t.latestFor(w.names); latest == e && e.renamed {
					w.show(now, t)
				} else if latest == e {
					w.put(e.warning)
				}
			}
		}
	}
}

// takeBack undoes events that are no part of the stream, and that the picture may no longer have.
func (p *picture) takeBack(events []cot.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, e := range events {
		t := p.things[e.Subject()]
		if t == nil {
			t = &thing{uid: e.Subject()}
			p.things[t.uid] = t
		} else if t.retraction != nil && (t.retraction.To == nil || slices.Equal(t.retraction.To, e.To)) {
			continue
		}
		p.bytes -= t.size()
		t.retract(now, e)
		p.bytes += t.size()
		for w := range p.watchers {
			w.show(now, t)
		}
	}
}

// dropVoid takes back from the clients the events of a void branch. If there were any,
// all of the stream must be added again, since what they had replaced is not kept.
func (p *picture) dropVoid(isVoid func(*word) bool) (dropped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, t := range p.things {
		if !slices.ContainsFunc(t.words, isVoid) {
			continue
		}
		dropped, p.bytes = true, p.bytes-t.size()
		for _, w := range t.words {
			if isVoid(w) {
				t.retract(now, w.Event)
			}
		}
		t.words = slices.DeleteFunc(t.words, isVoid)
		p.bytes += t.size()
		for w := range p.watchers {
			if latest, _ := t.latestFor(w.names); latest != nil && t.retractionFor(w.names) != nil {
				w.put(t.retraction.XML)
			}
			w.show(now, t)
		}
	}
	if dropped {
		clear(p.tombstones)
		p.forgotten, p.forgottenRemovals = standing.Forgotten{}, standing.Forgotten{}
	}
	return dropped
}
