package pool

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/uplink/try"
)

// MaxWaiting and MaxWaitingBytes bound a node's routine reports. Its urgent ones have as much again.
const MaxWaiting, MaxWaitingBytes = 4096, 64 << 20

// The refusals that a caller can act on, beside try.ErrTooLong.
var (
	ErrFull    = errors.New("the outbox is full")
	ErrUnsaved = errors.New("the report cannot be saved")
	ErrRevoked = errors.New("this tablet is revoked")
)

// ErrInDoubt says that the disk failed while it saved a report, and that it may be published all the same.
var ErrInDoubt = errors.New("not known whether queued")

// Report is what a crew sends.
type Report struct {
	Body    []byte
	Subject string
	Urgent  bool
	Sent    time.Time
	// Key, if set, makes it the same report as any other with that key and content.
	Key string
	// New says that no report has been sent under Key before.
	New bool
}

// outbox is what the node's next report depends on.
type outbox struct {
	// last has the report that one of each lane must follow.
	last [try.Lanes]*item
}

// Send queues a copy of a report. done hears once that is synced, or why it was refused, perhaps before Send returns.
func (p *Pool) Send(now time.Duration, report Report, done func(Entry, error)) {
	head := try.Head{Urgent: report.Urgent, Subject: report.Subject, Sent: report.Sent, First: report.Key == "" || report.New}
	kind := distress.Of(report.Body)
	if kind != distress.None && !distress.MayRepeat(report.Subject) && len(report.Body) <= try.MaxUrgent {
		head.Urgent = true
	}
	if err := head.Check(p.Identity.Name, len(report.Body)); err != nil {
		done(Entry{}, err)
		return
	} else if p.Stream.Shuns(&p.Identity.Member) {
		done(Entry{}, ErrRevoked)
		return
	}
	stamp, isDrawn := p.cutStamp(&report.Key)
	if head.ID = report.keyedID(); report.Key == "" {
		head.ID = try.ID(p.draw() | 1)
	} else if known := p.fates.byID[head.ID]; known != nil && known.shelf != nil && known.isNew {
		known.callers, p.due = append(known.callers, done), now
		return
	} else if known != nil && !p.isLost(known) {
		done(p.describe(known), nil)
		return
	} else if known != nil { // the lost try may be anywhere in the stream
		head.First = false
	}
	if err := p.makeOwnRoom(now, &head, kind, len(report.Body)); err != nil {
		done(Entry{}, err)
		return
	}
	if head.Stamp = stamp; isDrawn && stamp.Run == 0 {
		head.Stamp = p.clock.placeOfDraft(stamp)
	}
	head.Bare = report.Key != "" && head.Stamp.IsZero() && (!isDrawn || !head.First)
	head.MayUndo = head.MayBeOlder() && (kind == distress.End && (isDrawn || p.mayReplaceAnother(now)) || kind != distress.Raise && !isDrawn && p.mayUndoNewValue(report))
	it := p.queue(now, head, slices.Clone(report.Body))
	it.callers, it.isNew = append(it.callers, done), true
}

// mayUndoNewValue is true where an earlier disk may have had a report's first try, and this one's last on its subject is surely no retry.
func (p *Pool) mayUndoNewValue(report Report) bool {
	subject, _ := try.PlaceSubject(p.Identity.Name, report.Subject, len(report.Body))
	return p.mayFollowAnother() && p.lookout.values[subject] != nil
}

// keyedID lets the post find a retry out, when the node no longer can. It covers the content, so that a key which is used again loses nothing.
func (r Report) keyedID() try.ID {
	sum := sha256.Sum256(append(fmt.Appendf(nil, "%q %q %t ", r.Key, r.Subject, r.Urgent), r.Body...))
	return try.ID(binary.BigEndian.Uint64(sum[:]))
}

// queue stamps a report of the node's own, unless its key has, and starts to save it.
func (p *Pool) queue(now time.Duration, head try.Head, body []byte) *item {
	isDraft := (head.Stamp.IsZero() || head.Stamp.Run == p.clock.run) && !p.clock.isGreeted
	if p.clock.raise(now, head.Stamp.Clock); head.Stamp.IsZero() {
		head.Stamp = p.clock.stamp(now)
	}
	if last := p.outbox.last[head.LaneOf(len(body))]; last != nil && last.ID != head.ID && last.Stamp.Compare(head.Stamp) < 0 {
		head.After, head.AfterRun = last.ID, last.Stamp.Run
	}
	head.MayPass = head.Urgent && p.disk.unread != nil && head.AfterRun != p.clock.run // later ones follow this, and a note waits for the disk
	head.Heard = p.Stream.LastMark()
	it := p.newItem(p.Notary.Sign(head, body))
	it.isDraft, it.leaveAt = isDraft, control.Never
	p.shelve(now, it)
	p.outbox.follow(it)
	p.watchValue(it)
	p.save(now, it)
	return it
}

// follow has later reports name this one, if it is the latest. A short urgent one names only a short one, so it passes any backlog of pictures.
func (o *outbox) follow(it *item) {
	lanes := [try.Lanes][]try.Lane{try.Calls: {try.Calls, try.Pictures}, try.Pictures: {try.Pictures}, try.Notes: {try.Notes}}
	for _, lane := range lanes[it.LaneOf(it.Bytes)] {
		if o.last[lane] == nil || byAge(o.last[lane], it) < 0 {
			o.last[lane] = it
		}
	}
}

// refuse takes back a report that the disk has not saved.
func (p *Pool) refuse(now time.Duration, it *item, err error) {
	for lane, last := range p.outbox.last {
		if last == it {
			p.outbox.last[lane] = p.fates.byID[it.After]
		}
	}
	p.unshelve(it)
	p.forget(now, it)
	p.answer(it, err)
}

// stampDrafts is for a run's first greeting. An earlier run's drafts keep their stamps, since a copy of the disk may have sent
// later reports since. But those of a disk that has never heard anybody have only their own clock's word. A routine value keeps
// its stamp even then, since that copy may have replaced it, and left no earlier try to date it by.
func (p *Pool) stampDrafts(now time.Duration, diskHasHeard bool) {
	if !diskHasHeard { // so all are of this disk, in their true order
		p.dropOlderValues(now, func(old, later *item) bool { return old.isDraft && later.isDraft && !old.Bare && !later.Bare })
	}
	raised := map[string]bool{} // subjects, whose later values must stay the later
	for _, it := range p.own.all() {
		if !it.isDraft {
			continue
		}
		if it.isDraft = false; it.Stamp.Run == p.clock.run || !diskHasHeard && (it.try.Lane() != try.Values || raised[it.Subject]) {
			raised[it.Subject] = true
			p.unshelve(it)
			delete(p.byHash, it.hash)
			isEarlier := it.Stamp.Run != p.clock.run // so a copy of the disk may have sent it, and later ones
			it.First, it.Bare, it.Stamp = it.First && !isEarlier, it.Bare || isEarlier, p.clock.stamp(now)
			if before := p.fates.byID[it.After]; before != nil {
				it.AfterRun = before.Stamp.Run
			}
			it.try = p.Notary.Sign(it.Head, it.try.Body)
			p.shelve(now, it)
			p.watchValue(it)
			if it.leaveAt <= now { // or a crash could bring back the draft, as an earlier try
				it.leaveAt = now + diskPatience
			}
		}
		p.save(now, it)
	}
	p.due = now
}

// all lists a shelf's tries, the oldest first.
func (s *shelf) all() (items []*item) {
	for _, l := range s.lanes {
		items = append(items, l.items...)
	}
	slices.SortFunc(items, byAge)
	return items
}

// dropOlderValues lets some of the node's routine reports give way to the latest saved one of their subject, and returns those.
func (p *Pool) dropOlderValues(now time.Duration, givesWay func(old, later *item) bool) map[string]*item {
	values, latest := slices.Clone(p.own.lanes[try.Values].items), map[string]*item{}
	for _, it := range values {
		if it.isSaved {
			latest[it.Subject] = it
		}
	}
	for _, it := range values {
		if later := latest[it.Subject]; later != nil && byAge(it, later) < 0 && !it.isAwaited() && givesWay(it, later) {
			p.end(now, it, Replaced)
		}
	}
	return latest
}

// makeOwnRoom lets routine reports give way to later ones on their subjects, even under bare keys. A call for help has room beyond the limit.
func (p *Pool) makeOwnRoom(now time.Duration, head *try.Head, kind distress.Kind, size int) error {
	values, other := &p.own.lanes[try.Values], &p.own.lanes[try.Notes]
	if head.Urgent {
		values, other = &p.own.lanes[try.Calls], &p.own.lanes[try.Pictures]
	}
	fits := func(times int) bool {
		return len(values.items)+len(other.items) < times*MaxWaiting && values.bytes+other.bytes+size <= times*MaxWaitingBytes
	}
	if !fits(1) && !head.Urgent {
		latest := p.dropOlderValues(now, func(_, _ *item) bool { return !fits(1) })
		if latest[head.Subject] != nil && fits(2) { // that one will give way in its turn
			return nil
		}
	}
	if !fits(1) && (kind == distress.None || !fits(2)) {
		return fmt.Errorf("%w: %d reports of %d bytes in all wait for the post, and it holds %d, or %d bytes",
			ErrFull, len(values.items)+len(other.items), values.bytes+other.bytes, MaxWaiting, MaxWaitingBytes)
	}
	return nil
}

// DrawKey returns a key for a report that is about to be sent. It holds that report's stamp, so no retry under it is any newer,
// even from a tablet that has lost its disk. Until the run has heard a neighbour's clock, it holds only a place among that run's drafts.
func (p *Pool) DrawKey(now time.Duration) string {
	if !p.clock.isGreeted {
		return p.keyFor(p.clock.draftStamp(now, uint32(p.draw())))
	}
	return p.keyFor(p.clock.stamp(now))
}

// keyFor ends with a check, so that no other key is taken for one that this member drew.
func (p *Pool) keyFor(stamp packet.Stamp) string {
	check := hmac.New(sha256.New, p.Identity.SignSecret.Seed())
	check.Write(stamp.Append([]byte("tidecast drawn key\x00")))
	return fmt.Sprintf("%v-%x", stamp, check.Sum(nil)[:8])
}

// cutStamp reads a drawn key. If the caller's own follows it, that alone names the report, so tries with and without a stamp are one.
func (p *Pool) cutStamp(key *string) (stamp packet.Stamp, isDrawn bool) {
	drawn, own, _ := strings.Cut(*key, " ")
	text, _, _ := strings.Cut(drawn, "-")
	if stamp.UnmarshalText([]byte(text)) != nil || p.keyFor(stamp) != drawn {
		return packet.Stamp{}, false
	}
	*key = cmp.Or(own, drawn)
	return stamp, true
}
