package heard

import (
	"math"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/store"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// So often a node that holds reports sees what has become of them, and of the post. It then begins to bring one of them at most.
	urgentReviewGap, routineReviewGap = 250 * time.Millisecond, time.Second
	// It looks through lookPackets of the stream at a time, lookGap apart, from at most lookBack before the end.
	// It reads no more than that again in lookBackGap.
	lookPackets, lookGap, lookBack, lookBackGap = 256, 10 * time.Millisecond, 1 << 13, 2 * time.Second
	// To unpack an update counts as unpackCost packets, and as many more as it fills.
	unpackCost = 64
	// Those who have a report on disk go first. Others bring it after a wait and hopWait for each hop, so that few need to.
	urgentBringWait, routineBringWait, hopWait = 3 * time.Second, 20 * time.Second, time.Second
)

// departure is a report that has left its slot.
type departure struct {
	age
	published bool
	epoch     uint64 // since another history may lack it
}

// fateOf is Waiting unless the node knows better.
func (b *Board) fateOf(t *try.Try, at slot) Fate {
	if b.config.Stream.Shuns(&t.Author.Member) {
		return Revoked
	}
	if at.subject != "" {
		if stamp := b.config.Stream.StampOf(at.subject); !stamp.IsZero() && stamp.Compare(t.Stamp) >= 0 {
			return Published
		}
	} else if bearsOnACall(t) && !t.Stamp.IsZero() && b.config.Stream.StampOf(t.Label().Subject) == t.Stamp {
		return Published
	}
	if call := b.bySlot[slot{urgent: true, subject: at.subject, author: at.author}]; call != nil && !at.urgent && ageOf(call.Try).compare(ageOf(t)) > 0 {
		return Replaced
	}
	gone, known := b.gone.get(at)
	switch order := gone.compare(ageOf(t)); {
	case known && gone.published && gone.epoch == b.epoch && (order >= 0 || at.subject == ""):
		return Published
	case known && order > 0 && at.subject != "", b.isPassedByACall(t):
		return Replaced
	}
	return Waiting
}

func (b *Board) followPost(now time.Duration) {
	if has := b.config.HasPost(); has != b.hasPost {
		b.hasPost, b.postSince = has, now
		b.hurry(now)
	}
	if epoch := b.config.Stream.Epoch(); epoch != b.epoch {
		b.epoch, b.declined, b.values = epoch, recent[hash, time.Duration]{}, recent[uint64, value]{}
		b.lookAfresh()
		for _, e := range b.entries() {
			b.lookFor(now, e)
		}
	}
}

func (b *Board) lookAfresh() {
	b.unread, b.older, b.end, b.lookFrom = nil, nil, b.config.Stream.ReadablePackets(), math.MaxUint64
}

// lookFor goes back to where a report's author had got in this history, or further if it may have an earlier try.
// That is dear, so it waits until the report is shown, which few are.
func (b *Board) lookFor(now time.Duration, e *entry) {
	end := b.config.Stream.ReadablePackets()
	earliest, from := end-min(end, lookBack), b.config.Stream.SharedPackets(e.Heard)
	b.lookFrom, b.lookAt, e.doubtful = min(b.lookFrom, max(from, earliest)), now, from < earliest
	if !e.First && e.shown {
		b.lookFrom = earliest
	}
	if e.doubtful && e.Urgent {
		b.older.Add(store.Span{From: from, To: earliest})
	}
}

// look goes back only once it has read all that it can, so that new reports cannot keep it from the newest packets.
func (b *Board) look(now time.Duration) {
	end := b.config.Stream.ReadablePackets()
	b.unread.Add(store.Span{From: b.end, To: end})
	b.end, b.lookAt = end, now+lookGap
	for left := lookPackets; left > 0; {
		switch held := b.firstUnread(); {
		case held.From < held.To:
			n := held.From
			for ; n < held.To && left > 0; n++ {
				left -= 1 + b.lookThrough(n)
			}
			b.unread.Remove(store.Span{From: held.From, To: n})
		case b.lookFrom < end && now >= b.backAt:
			b.unread.Add(store.Span{From: b.lookFrom, To: end})
			b.lookFrom, b.backAt = math.MaxUint64, now+time.Duration(end-b.lookFrom)*lookBackGap/lookBack
		case len(b.older) > 0 && now >= b.backAt && !b.hasPost && slices.ContainsFunc(b.urgent.entries, func(e *entry) bool { return e.doubtful }):
			next := store.Span{From: b.older[0].From, To: min(b.older[0].To, b.older[0].From+lookBack)}
			b.older.Remove(next)
			b.unread.Add(next)
			b.backAt = now + lookBackGap
		default:
			b.lookAt, left = control.Never, 0
		}
	}
}

// firstUnread passes over what the node lacks, which may come later.
func (b *Board) firstUnread() store.Span {
	for _, span := range b.unread {
		if first, end := b.config.Stream.HeldRun(span.From); first < min(end, span.To) {
			return store.Span{From: first, To: min(end, span.To)}
		}
	}
	return store.Span{}
}

// value is what an update says of a crew's subject, or zero.
type value struct {
	subject string
	stamp   packet.Stamp
	isEnd   bool // of a call
}

// lookThrough unpacks only the updates that may be by the author of a report here, for a later one on its subject.
// That is dear, so it does so once however often the stream is searched, and returns what it cost.
func (b *Board) lookThrough(n uint64) (cost int) {
	for at, piece := range b.config.Stream.Ends(n) {
		author := hint(piece.Publisher[:])
		if b.Settled(piece.Publisher); b.hints[author] == 0 {
			continue
		}
		v, known := b.values.get(at.Seq)
		if !known {
			u, isRead := b.config.Stream.UpdateAt(at.Seq)
			if cost += unpackCost + len(u.Body)/packet.Capacity; u.Label.Sender != "" {
				v = value{strings.Clone(u.Label.Subject), u.Label.Stamp, distress.Of(u.Body) == distress.End && !u.Label.MayRepeat}
			}
			if isRead {
				b.values.put(at.Seq, v)
			}
		}
		if v.isEnd {
			b.settleCalls(v.subject, v.stamp)
		}
		for _, urgent := range []bool{true, false} {
			switch e := b.bySlot[slot{urgent: urgent, subject: v.subject, author: author}]; {
			case e == nil:
			case v.stamp.Compare(e.Stamp) > 0:
				b.remove(e, Published)
			case v.stamp.Compare(e.seen) > 0: // so the way to the post works
				e.since, e.seen = e.came, v.stamp
			}
		}
	}
	return cost
}

func (b *Board) review(now time.Duration, s *shelf) {
	s.reviewAt, b.lookAt = now+s.reviewGap, min(b.lookAt, now)
	for _, e := range slices.Clone(s.entries) {
		if fate := b.fateOf(e.Try, e.slot); fate != Waiting && e.held {
			b.remove(e, fate)
		}
	}
	if at := slices.IndexFunc(s.entries, func(e *entry) bool { return b.mayBring(now, e) }); at >= 0 {
		e := s.entries[at]
		if stop := b.config.Bring(now, e.Try); e.held {
			e.stop, e.author.brought = stop, true
		} else {
			stop()
		}
	}
}

// mayBring covers a report whose author and keepers are gone or go by a thief, and one that the node cannot see in the stream.
func (b *Board) mayBring(now time.Duration, e *entry) bool {
	wait := routineBringWait + time.Duration(e.hops)*hopWait
	switch {
	case e.saved || e.author.brought || !b.hasPost:
		return false
	case e.Urgent && e.doubtful:
		return true
	case e.Urgent || e.MayBeOlder(): // the stream shows no second copy of a retry, so only the post can say
		wait += urgentBringWait - routineBringWait
	}
	return now >= max(e.since, b.postSince)+wait
}
