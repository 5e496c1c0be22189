package heard

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/protocol/uplink/signers"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// With a post in reach, a report spreads only once it has waited so long. A routine one waits again at each hop.
	urgentPatience, routinePatience = 2 * time.Second, 30 * time.Second
	// A routine one also sits out a shortBreak in the post, which churn and takeovers often make.
	shortBreak = 5 * time.Second
	// offerGap is how often all that a node holds is offered again, for a neighbour that had no room or has changed its history.
	offerGap = 20 * time.Second
	// declineFor is how long a report that was of no use is not fetched again.
	declineFor = 3 * offerGap
	// With no post, urgent reports may fill a link. Routine ones take half of it, and of no more than fastestLink frames a second.
	// With a post each takes half as much. Either may get sendAhead ahead of that.
	fastestLink, sendAhead = 100, 200 * time.Millisecond
	// What cannot go is tried again after sendGap.
	sendGap = 50 * time.Millisecond
	// Routine reports go together, so that they fill the frames that they are charged for.
	routineBatch = 100 * time.Millisecond
	// Routine reports wait while a link has mostSpare messages on their way, and all while it has mostWaiting.
	mostSpare, mostWaiting = 64, 512
	// farHops is the distance at which a routine report costs its author twice the ration, so near ones come more often.
	farHops = 4
)

type link struct {
	port                             control.Port
	urgentAt, routineAt, crewsFreeAt time.Duration // when each has earned what it has sent
	parts                            signers.Joiner[hash]
}

// opensAt is when a report begins to spread from here. An urgent one that others have spread goes on at once,
// unless the node has first to ask the post whether it is old news.
func (b *Board) opensAt(e *entry) time.Duration {
	switch {
	case !b.hasPost && e.saved && !e.Urgent:
		return max(e.since, b.postSince) + shortBreak
	case !b.hasPost || e.Urgent && !e.saved && !e.doubtful:
		return 0
	case e.Urgent:
		return e.since + urgentPatience
	}
	return max(e.since, b.postSince) + routinePatience
}

func (b *Board) isOpen(now time.Duration, e *entry) bool { return now >= b.opensAt(e) }

func (b *Board) send(now time.Duration, s *shelf) {
	s.sendAt, s.sentAt = control.Never, now
	var linked ports
	for l := range b.heldLinks {
		linked.set(l.port, true)
	}
	var owed []*entry
	for _, e := range slices.Backward(s.entries) { // so an author's newest goes first
		if !b.isOpen(now, e) {
			s.hurry(b.opensAt(e))
		} else if b.show(now, e); (e.owed|e.crewsOwed)&linked != 0 {
			owed = append(owed, e)
			s.hurry(now + sendGap)
		}
	}
	for l := range b.heldLinks {
		b.sendOwed(now, l, owed)
		b.sendCrews(now, l, owed)
	}
}

// sendOwed serves first the author that has lately had the least of this link, and none past its ration.
func (b *Board) sendOwed(now time.Duration, l *link, all []*entry) {
	owed := slices.DeleteFunc(slices.Clone(all), func(e *entry) bool { return !e.owed.has(l.port) })
	if len(owed) == 0 {
		return
	}
	rate := max(b.config.Outbox.Link(l.port).Goodput, assume.SlowestLink) // losses alone can talk an idle link's rate down
	freeAt, urgency, most := &l.urgentAt, control.Now, mostWaiting
	if !owed[0].Urgent {
		freeAt, urgency, most, rate = &l.routineAt, control.Spare, mostSpare, min(rate, fastestLink)/2
	}
	if b.hasPost {
		rate /= 2
	}
	slices.SortStableFunc(owed, func(a, b *entry) int { return cmp.Compare(a.author.rations[l.port], b.author.rations[l.port]) })
	for _, e := range owed {
		ration := &e.author.rations[l.port]
		if *freeAt > now+sendAhead || b.config.Outbox.Waiting(l.port) >= most {
			return
		}
		if ration.CoversAt(0) > now {
			continue
		}
		raw, size := e.Append(nil), 0
		m := &message{hops: uint8(e.hops), last: uint8((len(raw) - 1) / partBytes)}
		m.add(hashOf(e.Try))
		for m.data = range slices.Chunk(raw, partBytes) {
			size += b.signers.TellSigned(l.port, e.Author, m.fields().Append(nil), urgency)
			m.index++
		}
		e.owed.set(l.port, false)
		*freeAt = max(*freeAt, now) + time.Duration(float64(size)/control.MaxMessage/rate*float64(time.Second))
		if *ration = ration.Spend(now, len(raw)); !e.Urgent {
			*ration = ration.Spend(now, len(raw)*e.hops/farHops)
		}
	}
}

func (b *Board) heardPart(now time.Duration, port control.Port, signer *try.Author, fields []byte) {
	m := new(message)
	if !m.read(fields) || signer == nil || b.noteHeld(port, m.hash(0), m.hops) {
		return
	}
	raw := b.links[port].parts.Add(m.hash(0), int(m.index), int(m.last), m.data)
	if raw == nil {
		return
	}
	t, err := b.config.Notary.Open(signer, raw)
	if err != nil || b.noteHeld(port, hashOf(t), m.hops) {
		return
	}
	e := &entry{Try: t, hops: min(int(m.hops)+1, mostHops), homeward: port}
	b.admit(now, e)
	if e.owed.set(port, false); e.held && b.config.Stream.Leads() {
		b.config.Arrived(now, t)
	}
}

// noteHeld takes in that a neighbour holds a report, and reports whether this node does.
func (b *Board) noteHeld(port control.Port, h hash, hops uint8) bool {
	e := b.byHash[h]
	if e != nil {
		e.owed.set(port, false)
		if int(hops)+1 < e.hops {
			e.hops, e.homeward = int(hops)+1, port
		}
	}
	return e != nil
}

func (b *Board) offerAll(now time.Duration, l *link) {
	for _, s := range b.shelves() {
		open := slices.DeleteFunc(slices.Clone(s.entries), func(e *entry) bool { return !b.isOpen(now, e) })
		for some := range slices.Chunk(open, mostOffered) {
			m := &message{urgent: s == &b.urgent}
			for _, e := range some {
				m.add(hashOf(e.Try))
				m.data = append(m.data, byte(e.hops))
			}
			b.tell(l.port, kindOffer, m)
		}
	}
}

// tell leaves a message out if the link is choked. The next offer makes up for that.
func (b *Board) tell(port control.Port, kind byte, m *message) {
	urgency := control.Spare
	if m.urgent {
		urgency = control.Soon
	}
	if b.config.Outbox.Waiting(port) < mostWaiting {
		b.signers.Tell(port, m.fields().Append([]byte{kind}), urgency)
	}
}

// heardOffer asks every neighbour that offers a report for it, so one that never sends it holds nothing up.
func (b *Board) heardOffer(now time.Duration, port control.Port, offer *message) {
	if len(offer.data) != offer.count() {
		return
	}
	b.followPost(now)
	want, tooFar := &message{urgent: offer.urgent}, mostHops+1
	if s := b.shelfOf(offer.urgent); len(s.entries) >= s.room {
		tooFar = slices.MaxFunc(s.entries, byWeight).weight() - 2
	}
	for i, hops := range offer.data {
		h := offer.hash(i)
		at, declined := b.declined.get(h)
		if !b.noteHeld(port, h, hops) && int(hops) < tooFar && (!declined || now >= at+declineFor) {
			want.add(h)
		}
	}
	if len(want.hashes) > 0 {
		b.tell(port, kindWant, want)
	}
}

func (b *Board) heardWant(now time.Duration, port control.Port, want *message) {
	for i := range want.count() {
		if e := b.byHash[want.hash(i)]; e != nil {
			e.owed.set(port, true)
			b.shelfOf(e.Urgent).hurry(now)
		}
	}
}
