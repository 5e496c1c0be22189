package pool

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/base/tagged"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// A node keeps this many bytes of accepted tries, as its room allows, in case their branch is lost or a thief's.
	leastAccepted, mostAccepted = 3 << 20, MaxWaitingBytes
	// mostRemembered is how many of its own it remembers beyond those, and mostListed how many that have lost their subjects it lists.
	mostRemembered, mostListed = 2 * MaxWaiting, 100
	// mostRecent is how far back an accepted try looks for one that it outdates.
	mostRecent = 256

	lostSubject = "it is published without its subject, since the state is full"
)

// Fate is what has become of a report.
type Fate string

// A report is Queued until it is one of the others.
const (
	Queued   Fate = "queued"
	Accepted Fate = "accepted"
	Replaced Fate = "replaced"
	Lost     Fate = "lost"
)

// Entry describes one of the node's own reports.
type Entry struct {
	ID      try.ID
	Fate    Fate
	Cursor  ledger.Cursor // of one that is accepted
	Subject string        // as readers see it
	Urgent  bool
	Bytes   int
	Sent    time.Time
	Why     string // it still waits, if that is known
	Warning string // that it has lost its subject, or may
}

// note is what the node remembers of a try without it.
type note struct {
	try.Head
	Bytes int
	// isOwn says that this member made it. author begins that one's key, since another member may take the folder over.
	isOwn  bool
	author uint32
	fate   Fate
	at     ledger.Cursor // of one that is accepted
	// isOutdated says that it was let go for a later one, though it is accepted.
	isOutdated, lostSubject bool
	// isHandedBack says that another disk made it.
	isHandedBack bool
	// toldBy is the neighbour whose tally says that it is lost, and lostWith counts the earlier reports that may be lost with it.
	toldBy   string
	lostWith int
}

func keyStart(author *try.Author) uint32 { return binary.BigEndian.Uint32(author.SignKey) }

func (p *Pool) noteOf(t *try.Try) note {
	return note{Head: t.Head, Bytes: len(t.Body), isOwn: t.Author.Key() == p.own.author.Key(), author: keyStart(t.Author), fate: Queued}
}

func (n *note) fields(head *[]byte) tagged.List {
	return tagged.List{head, &n.Bytes, &n.author, &n.fate, &n.at.Term.Count, &n.at.Term.Nonce, &n.at.Seq, &n.isOutdated, &n.lostSubject, &n.lostWith, &n.toldBy, &n.isHandedBack}
}

func (n *note) record() []byte {
	head := try.Head{ID: n.ID, Urgent: n.Urgent, Stamp: n.Stamp, Subject: n.Subject, Sent: n.Sent}
	return n.fields(new(head.Append(nil))).Append(nil)
}

func (p *Pool) readNote(record []byte) (n note) {
	var head []byte
	n.fields(&head).Read(record)
	n.Head, _ = try.ReadHead(head)
	n.at.Site, n.isOwn = p.Identity.Site, n.author == keyStart(p.own.author)
	return n
}

// fates has the tries that have ceased to wait. Each list has the oldest first.
type fates struct {
	// accepted ones can be sent again, and those that are remembered cannot.
	accepted, remembered []*item
	acceptedBytes        int
	hasLost              bool // any has been
	unsavedLosses        int
	// byID has the try that speaks for each of the node's own reports.
	byID  map[try.ID]*item
	onEnd func(Entry)
	// epoch is that of the history in which their places were last looked for.
	epoch uint64
	// The disk has so many to read, for which others wait until readBy.
	reading int
	readBy  time.Duration
}

// speakFor has a try of the node's own stand for its report, unless another does that is of more use.
func (p *Pool) speakFor(it *item) {
	if known := p.fates.byID[it.ID]; it.isOwn && (known == nil || p.isLost(known) || known.shelf == nil && it.fate == Accepted) {
		p.fates.byID[it.ID] = it
	}
}

func (p *Pool) isLost(it *item) bool { return it.fate == Lost || p.fateOf(it) == Lost }

func (f *fates) remove(it *item) {
	if at := slices.Index(f.accepted, it); at >= 0 {
		f.accepted, f.acceptedBytes = slices.Delete(f.accepted, at, at+1), f.acceptedBytes-it.Bytes-itemCost
	} else if at := slices.Index(f.remembered, it); at >= 0 {
		f.remembered = slices.Delete(f.remembered, at, at+1)
	}
}

// end has a try cease to wait.
func (p *Pool) end(now time.Duration, it *item, fate Fate) {
	p.unshelve(it)
	it.fate, it.saveAt = fate, 0
	if fate == Accepted {
		p.Spreader.Settled(it.try.Publisher)
		p.outdate(now, it)
	}
	if !it.isOwn && !it.Urgent { // the room for accepted tries is for the node's own, and for calls for help
		p.forget(now, it)
		return
	}
	p.journal.Note(now, it.key, it.record())
	p.keepEnded(now, it)
	if p.answer(it, nil); p.fates.byID[it.ID] == it {
		p.fates.onEnd(p.describe(it))
	}
}

// keepEnded keeps an accepted try, and only on the disk if it is long. Of a tablet's positions it keeps only the last.
func (p *Pool) keepEnded(now time.Duration, it *item) {
	f := &p.fates
	p.byKey[it.key] = it
	if p.speakFor(it); it.fate != Accepted || it.try == nil {
		p.remember(now, it)
		return
	}
	if it.Subject != "" && !it.Bare {
		for _, old := range slices.Backward(f.accepted[max(len(f.accepted)-mostRecent, 0):]) {
			if old.try != nil && it.try.Outdates(old.try) {
				old.isOutdated = true
				p.journal.Note(now, old.key, old.record())
				p.giveUp(now, old)
				break
			}
		}
	}
	f.accepted, f.acceptedBytes, p.byHash[it.hash] = append(f.accepted, it), f.acceptedBytes+it.Bytes+itemCost, it
	if it.isSaved && it.Subject == "" && !it.try.IsShort() {
		it.try = nil
	}
	for f.acceptedBytes > max(p.room, leastAccepted) {
		p.giveUp(now, f.accepted[0])
	}
}

// giveUp lets go of an accepted try.
func (p *Pool) giveUp(now time.Duration, it *item) {
	p.fates.remove(it)
	p.remember(now, it)
}

// giveUpAccepted gives their room on the disk to an SOS, and reports whether they had any.
func (p *Pool) giveUpAccepted(now time.Duration) (hadRoom bool) {
	for _, it := range slices.Clone(p.fates.accepted) {
		if hadRoom = hadRoom || it.isSaved; it.try == nil {
			p.giveUp(now, it)
		}
		p.unsave(now, it)
	}
	if hadRoom {
		p.journal.Press()
	}
	return hadRoom
}

func (p *Pool) unsave(now time.Duration, it *item) {
	if it.isSaved {
		it.isSaved = false
		p.journal.Note(now, it.key+1, nil)
	}
}

func (p *Pool) remember(now time.Duration, it *item) {
	f := &p.fates
	if !it.isOwn {
		p.forget(now, it)
		return
	}
	p.unsave(now, it)
	if it.try = nil; p.byHash[it.hash] == it {
		delete(p.byHash, it.hash)
	}
	f.hasLost = f.hasLost || it.fate == Lost
	at, _ := slices.BinarySearchFunc(f.remembered, it, byAge)
	if f.remembered = slices.Insert(f.remembered, at, it); len(f.remembered) > mostRemembered {
		oldest := f.remembered[0]
		f.remembered = f.remembered[1:]
		p.forget(now, oldest)
	}
}

// forget is for an item that is on no shelf and in no list.
func (p *Pool) forget(now time.Duration, it *item) {
	p.unsave(now, it)
	p.journal.Note(now, it.key, nil)
	if delete(p.byKey, it.key); p.byHash[it.hash] == it {
		delete(p.byHash, it.hash)
	}
	if p.fates.byID[it.ID] == it {
		delete(p.fates.byID, it.ID)
	}
}

// recall has each accepted try wait again whose place the stream has left. Its branch may be lost for good, or a thief's.
func (p *Pool) recall(now time.Duration) {
	f := &p.fates
	f.epoch = p.Stream.Epoch()
	var stranded []*item
	f.accepted = slices.DeleteFunc(f.accepted, func(it *item) bool {
		if p.Stream.HasLeft(it.at) {
			stranded, f.acceptedBytes = append(stranded, it), f.acceptedBytes-it.Bytes-itemCost
		}
		return p.Stream.HasLeft(it.at)
	})
	for _, it := range stranded {
		if it.fate, it.at, it.lostSubject, it.mayBeKnown = Queued, (ledger.Cursor{}), false, true; it.try != nil {
			p.waitAgain(now, it)
			continue
		}
		f.reading, f.readBy = f.reading+1, now+diskPatience
		p.journal.Read(it.key+1, func(now time.Duration, record []byte) {
			f.reading, p.due = f.reading-1, now
			if it.try, _ = p.readTry(record); it.try != nil {
				p.waitAgain(now, it)
			} else { // a restart may yet read it
				it.fate, it.isSaved = Lost, false
				p.remember(now, it)
			}
		})
	}
}

func (p *Pool) waitAgain(now time.Duration, it *item) {
	if p.shelve(now, it); !it.isSaved {
		p.save(now, it)
	}
}

// fateOf takes a thief's word for nothing.
func (p *Pool) fateOf(it *item) Fate {
	switch {
	case it.fate == Lost && p.disk.unread != nil && !p.disk.isOverdue:
		return Queued
	case it.fate != Accepted || !p.Stream.Withholds(it.at):
		return it.fate
	case it.isSaved || it.try != nil:
		return Queued // it is about to be recalled
	case it.isOutdated:
		return Replaced
	}
	return Lost
}

func (p *Pool) describe(it *item) Entry {
	e := Entry{ID: it.ID, Fate: p.fateOf(it), Urgent: it.Urgent, Bytes: it.Bytes, Sent: it.Sent, Why: it.why}
	if e.Subject, _ = try.PlaceSubject(p.Identity.Name, it.Subject, it.Bytes); e.Fate == Accepted {
		if e.Cursor = it.at; it.lostSubject {
			e.Warning = lostSubject
		}
	} else if e.Fate == Lost && p.Stream.Shuns(&p.Identity.Member) {
		e.Why = ErrRevoked.Error()
	} else if e.Fate == Lost && it.toldBy != "" {
		if e.Why = fmt.Sprintf("%q has word of it", it.toldBy); it.lostWith > 0 {
			e.Why += fmt.Sprintf(", and of up to %d earlier reports that may be lost too", it.lostWith)
		}
	} else if e.Fate == Queued && !p.Carrier.HasWay() {
		if e.Why = "this tablet has no way to the post"; !it.isCopied {
			e.Why += ", and no neighbour is known to have a copy"
		}
	}
	return e
}

// Find describes the report whose ID has that text. It is zero if the node does not know what became of that.
func (p *Pool) Find(text string) Entry {
	number, _ := strconv.ParseUint(text, 16, 64) // other text names none
	if it := p.fates.byID[try.ID(number)]; it != nil && number != 0 {
		return p.describe(it)
	}
	return Entry{}
}

// OnEnd has note hear of each of the node's own reports that ceases to be queued. It must not call the node.
func (p *Pool) OnEnd(note func(Entry)) { p.fates.onEnd = note }

// Waiting lists the node's own reports that are queued, the urgent ones first. It also names any files that the disk has spoilt.
func (p *Pool) Waiting() (entries []Entry, damaged []string) {
	all := p.own.all()
	for _, urgent := range []bool{true, false} {
		for _, it := range all {
			if it.Urgent == urgent && p.fates.byID[it.ID] == it && (it.isSaved || !it.isAwaited()) {
				entries = append(entries, p.describe(it))
			}
		}
	}
	return entries, append(p.journal.Damaged(p.disk.isOverdue), p.disk.old.damaged...)
}

// Kept counts the reports that wait here for each other member. The node may have their last copies.
func (p *Pool) Kept() map[string]int {
	kept := map[string]int{}
	for _, s := range p.shelves[1:] {
		if count := len(s.all()); count > 0 {
			kept[s.author.Name] += count
		}
	}
	return kept
}

// Holds reports whether any try waits, the node's own or another's.
func (p *Pool) Holds() bool { return len(p.lookout.awaited) > 0 || p.fates.reading > 0 }

// Lost lists the node's own reports that it should send, and whose tries the disk has lost. An entry with no ID stands for some that are only counted.
func (p *Pool) Lost() (entries []Entry) {
	if !p.fates.hasLost {
		return nil
	}
	for _, it := range p.fates.remembered {
		switch known := p.fates.byID[it.ID]; {
		case it.fate != Lost || p.fateOf(it) != Lost:
		case it.ID == ofAnyDisk || known != nil && known.isHandedBack && it.lostWith > 0:
			entries = append(entries, Entry{Fate: Lost, Sent: it.Sent, Why: fmt.Sprintf("%q has word of up to %d reports that may be lost", it.toldBy, it.lostWith+1)})
		case known == it:
			entries = append(entries, p.describe(it))
		}
	}
	return entries
}

// Withheld gives, of each revoked post's term, the last report that it accepted and this node can no longer send again.
// One that a later report has replaced counts until the operator dismisses its term.
func (p *Pool) Withheld() (last []ledger.Cursor) {
	for _, it := range p.fates.remembered {
		if it.fate != Accepted || !p.Stream.Withholds(it.at) || it.isOutdated && p.Stream.IsDismissed(it.at) {
			continue
		}
		if i := slices.IndexFunc(last, func(at ledger.Cursor) bool { return at.Term == it.at.Term }); i < 0 {
			last = append(last, it.at)
		} else {
			last[i].Seq = max(last[i].Seq, it.at.Seq)
		}
	}
	return last
}

// WithoutSubject lists the latest of the node's own reports to have lost their subjects, unless a later one has reached the state.
func (p *Pool) WithoutSubject() (entries []Entry) {
	seen := map[string]bool{}
	for _, it := range slices.Backward(p.fates.accepted) {
		if it.isOwn && it.lostSubject && !seen[it.Subject] && len(entries) < mostListed {
			entries = append(entries, p.describe(it))
		}
		seen[it.Subject] = seen[it.Subject] || it.isOwn
	}
	slices.Reverse(entries)
	return entries
}
