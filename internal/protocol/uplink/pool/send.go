package pool

import (
	"slices"
	"time"

	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/gate"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// The carrier has at most so many of a lane's tries, so that lanes which share its room cannot use that up.
	ownWindow, keptWindow = 384, 32
	// mostOutdated is how many tries on a subject may be on their way when a later one leaves.
	mostOutdated = 3
	// A keeper gives the author keeperPatience to bring a try, and a second more for each slowRate bytes. For a routine one it gives
	// linkedPatience more while it is linked to the author, which then has a way if the keeper has.
	keeperPatience, linkedPatience, slowRate = 4 * time.Second, 26 * time.Second, 20 << 10
	// wayPoll is how often a node with tries that wait looks whether it has a way to the post.
	wayPoll = 250 * time.Millisecond
)

// sender is what the carrier has been given.
type sender struct {
	handed map[carrier.Hash]*item
	// brought has those that the node has only heard.
	brought map[carrier.Hash]*try.Try
	// hasWay is as the last look found it, and has been so since then.
	hasWay bool
	since  time.Duration
}

// send hands the carrier each lane's tries in order, as far as they may go.
func (p *Pool) send(now time.Duration) {
	if hasWay := p.Carrier.HasWay(); hasWay != p.sender.hasWay {
		p.sender.hasWay, p.sender.since = hasWay, now
	}
	for _, s := range p.shelves {
		if !p.Stream.Shuns(&s.author.Member) {
			continue
		}
		for _, it := range s.all() {
			if it.isOwn {
				p.end(now, it, Lost)
			} else {
				p.unshelve(it)
				p.forget(now, it)
			}
		}
	}
	p.shelves = slices.DeleteFunc(p.shelves, func(s *shelf) bool {
		return s != p.own && !slices.ContainsFunc(s.lanes[:], func(l lane) bool { return len(l.items) > 0 })
	})
	for _, s := range p.shelves {
		for of := range try.Lanes {
			p.spread(now, &s.lanes[of])
			p.sendLane(now, s, of)
		}
	}
	if len(p.lookout.awaited) > 0 {
		p.hasCome(now, now+wayPoll)
	}
}

func (p *Pool) mayLeave(now time.Duration, it *item) bool {
	return !it.isDraft && p.hasCome(now, it.leaveAt)
}

func (p *Pool) spread(now time.Duration, l *lane) {
	for _, it := range l.items {
		if !it.isSpread && it.try.IsShort() && p.mayLeave(now, it) {
			it.isSpread = true
			p.Spreader.Spread(now, it.try)
		}
	}
}

func (p *Pool) sendLane(now time.Duration, s *shelf, of try.Lane) {
	l, window := &s.lanes[of], keptWindow
	if s == p.own {
		window = ownWindow
	}
	// The disk may be about to give earlier ones.
	if of != try.Calls && (p.fates.reading > 0 && !p.hasCome(now, p.fates.readBy) || s == p.own && of == try.Notes && p.disk.unread != nil && !p.disk.isOverdue) {
		return
	}
	for at, it := range l.items[:min(len(l.items), window)] {
		if it.parcel != (carrier.Hash{}) {
			continue
		}
		if calls := s.lanes[try.Calls].items; of == try.Pictures && len(calls) > 0 && byAge(calls[0], it) < 0 {
			return // the call that it names may be a retry, which vouches for none before it
		}
		if !p.mayLeave(now, it) || s != p.own && !p.isKeepersTurn(now, l, it) || of == try.Values && isCrowded(l.items[:at], it) {
			if of == try.Values {
				continue
			}
			return
		}
		behind := l.behind(at)
		parcel := carrier.Parcel{Data: gate.Parcel(it.try, gate.Word{Behind: behind, IsLive: it.Stamp.Run == p.clock.run}, s == p.own), Urgent: it.Urgent, Kept: s != p.own, AskFirst: it.mayBeKnown}
		if !p.Carrier.HasRoom(parcel) {
			return
		}
		it.parcel, it.behind = p.Carrier.Send(now, parcel), behind
		p.sender.handed[it.parcel] = it
	}
}

func isCrowded(before []*item, it *item) bool {
	outdated := 0
	for _, old := range before {
		if it.try.Outdates(old.try) {
			outdated++
		}
	}
	return outdated > mostOutdated
}

// behind names the report before the one at that place, if the lane keeps an order.
func (l *lane) behind(at int) gate.Turn {
	it := l.items[at]
	for _, before := range slices.Backward(l.items[:at]) {
		if it.try.Lane() == try.Values || it.Stamp.IsZero() && before.ID != it.After { // a keeper cannot tell an earlier release's order
			break
		} else if before.ID != it.ID {
			return gate.TurnOf(&before.Head)
		}
	}
	return gate.Turn{}
}

func (p *Pool) isKeepersTurn(now time.Duration, l *lane, it *item) bool {
	patience := keeperPatience + time.Duration(it.Bytes)*time.Second/slowRate
	if !it.Urgent && p.portOf(it.try.Author.Key()) >= 0 {
		patience += linkedPatience
	}
	from := max(it.waitsSince, p.sender.since)
	if l.quietAfter != nil && byAge(l.quietAfter, it) < 0 {
		from = max(from, l.quietAt)
	}
	return p.sender.hasWay && p.hasCome(now, from+patience)
}

func (p *Pool) takeBack(it *item) {
	if it.parcel != (carrier.Hash{}) {
		it.mayBeKnown = it.mayBeKnown || p.Carrier.HasLeft(it.parcel)
		p.Carrier.Cancel(it.parcel)
		delete(p.sender.handed, it.parcel)
		it.parcel = carrier.Hash{}
	}
}

// Answered takes the post's answer. See carrier.Config.
func (p *Pool) Answered(now time.Duration, about carrier.Hash, raw []byte) {
	it, answer := p.sender.handed[about], new(gate.Answer)
	if !answer.Fields().Read(raw) {
		return
	}
	if answer.At.Site = p.Identity.Site; answer.At.Seq > 0 && !p.Stream.HasLeft(answer.At) { // or it is an old answer
		if it != nil {
			if v := p.lookout.values[it.try.Label().Subject]; answer.IsBeaten && v != nil && v.item == it {
				p.noteBeaten(now, v)
			}
			p.accept(now, it, answer.At, answer.LostSubject)
		} else if t := p.sender.brought[about]; t != nil {
			p.Spreader.Settled(t.Publisher)
		}
		return
	} else if it == nil {
		return
	}
	l := &it.shelf.lanes[it.try.Lane()]
	if it.why = answer.Why; answer.AwaitsEarlier && l.behind(slices.Index(l.items, it)) != it.behind {
		p.takeBack(it)
		p.due = now
	}
}

// Keep saves a try that has come by another way than a neighbour's giving, and sends it as a keeper does.
func (p *Pool) Keep(now time.Duration, t *try.Try) {
	if it := p.adopt(now, t); it != nil && it.shelf != nil && !it.isSaved && !it.isWriting {
		p.save(now, it)
	} else if it != nil && p.fateOf(it) == Accepted {
		p.Spreader.Settled(t.Publisher)
	}
}

// Bring sends a try that has spread to the node, from memory, until stop is called. One of its own it takes back for good.
func (p *Pool) Bring(now time.Duration, t *try.Try) (stop func()) {
	if t.Author.Key() == p.own.author.Key() {
		p.Keep(now, t)
		return func() {}
	}
	hash := p.Carrier.Send(now, carrier.Parcel{Data: gate.Parcel(t, gate.Word{}, false), Urgent: t.Urgent, Kept: true, AskFirst: true})
	p.sender.brought[hash] = t
	return func() {
		if delete(p.sender.brought, hash); p.sender.handed[hash] == nil {
			p.Carrier.Cancel(hash)
		}
	}
}

// adopt has a try from another node wait here, unless the node has no use or no room for it. It returns the item that has it, if any.
func (p *Pool) adopt(now time.Duration, t *try.Try) *item {
	if p.clock.hear(now, t.Stamp.Clock); p.byHash[t.Hash] != nil {
		return p.byHash[t.Hash]
	}
	isOwn := t.Author.Key() == p.own.author.Key()
	if known := p.fates.byID[t.ID]; isOwn && known != nil && !p.isLost(known) && t.IsCoveredBy(known.Stamp) {
		return known
	}
	if p.Stream.Shuns(&t.Author.Member) || p.shelfOf(t.Author.Key()).isOutdated(t) || !isOwn && !p.makeRoom(now, t) {
		return nil
	}
	it := p.newItem(t)
	it.mayBeKnown, it.isHandedBack = true, isOwn
	if p.shelve(now, it); isOwn {
		p.clock.raise(now, t.Stamp.Clock)
		p.outbox.follow(it)
	}
	return it
}
