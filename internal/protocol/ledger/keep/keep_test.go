package keep

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

const (
	segmentPackets = 1024
	tick           = 100 * time.Millisecond
)

// member is a disk of whole segments, with a keeper. Member 0 is the post.
type member struct {
	*Keeper
	room  uint32
	held  []uint32
	away  bool
	stuck bool
	// readOnly keeps it from shedding.
	readOnly bool
	// rotten lists the held segments that it would fail to read, which it does not know.
	rotten []uint32
	reads  int
	flood  func(subject uint64, raw []byte)
	later  func(do func(now time.Duration))
}

func (m *member) Flood(subject uint64, raw []byte) { m.flood(subject, raw) }

func (m *member) Credential() []byte {
	if m.room == Unlimited {
		return nil
	}
	return make([]byte, 150)
}

// Sign stands for a signature with the signer's number, and whether it is a tablet.
func (m *member) Sign(fields message.Fields, tail []byte) []byte {
	signature := make([]byte, ed25519.SignatureSize)
	signature[0], signature[1] = byte(m.own.ID), byte(len(m.Credential()))
	return message.Encode(fields, append(tail, signature...))
}

func (m *member) Trust(id site.ID, _, raw []byte) Trust {
	switch signature := raw[len(raw)-ed25519.SignatureSize:]; {
	case signature[0] != byte(id):
		return None
	case signature[1] > 0:
		return Half
	}
	return Full
}

func (m *member) Prove(_ time.Duration, n uint64, done func(time.Duration, store.Spans)) {
	segment := uint32(n / segmentPackets)
	m.later(func(now time.Duration) {
		m.reads++
		m.held = slices.DeleteFunc(m.held, func(s uint32) bool { return s == segment && slices.Contains(m.rotten, s) })
		if slices.Contains(m.held, segment) {
			done(now, store.Spans{m.packetsOf(segment)})
		} else {
			done(now, nil)
		}
	})
}

// camp is members that all hear each other, each message after distance ticks and up to lag more.
type camp struct {
	members       []*member
	now           time.Duration
	head          uint32
	hasSpare      bool // that all know of
	lag, distance int
	random        *rand.Rand
	mail          [24][]func()
	sent, fetched int
}

func newCamp(seed uint64, rooms ...uint32) *camp {
	c := &camp{random: rand.New(rand.NewPCG(seed, 0))}
	for id, room := range append([]uint32{Unlimited}, rooms...) {
		m := &member{room: room, held: []uint32{0}}
		m.Keeper = New(site.ID(id), segmentPackets, m)
		m.later = func(do func(time.Duration)) { c.mail[0] = append(c.mail[0], func() { do(c.now) }) }
		m.flood = func(_ uint64, raw []byte) {
			c.sent++
			for _, to := range c.members {
				if slot := c.distance + c.random.IntN(c.lag+1); to != m && !to.away {
					c.mail[slot] = append(c.mail[slot], func() { to.Hear(c.now, raw, func(uint64) {}) })
				}
			}
		}
		c.members = append(c.members, m)
	}
	return c
}

func (c *camp) run(span time.Duration) {
	for end := c.now + span; c.now < end; c.now += tick {
		due := c.mail[0]
		copy(c.mail[:], append(c.mail[1:], nil))
		for _, deliver := range due {
			deliver()
		}
		for _, m := range c.members {
			if !m.away {
				c.tend(m)
			}
		}
	}
}

func (c *camp) tendWithoutFetching(m *member) {
	self := Self{Epoch: 1, Room: m.room, Head: c.head, HasSpare: c.hasSpare}
	for _, segment := range m.held {
		self.Held.Add(m.packetsOf(segment))
	}
	self.Present = self.Held
	m.Review(c.now, self, func(site.ID) bool { return false })
	if m.readOnly {
		return
	}
	var shed []Leave
	shed, _, m.stuck = m.Shed(c.now, m.held, len(m.held)-int(m.room), c.head, c.head)
	m.held = slices.DeleteFunc(m.held, func(segment uint32) bool {
		return slices.ContainsFunc(shed, func(l Leave) bool { return l.Segment == segment })
	})
}

func (c *camp) tend(m *member) {
	c.tendWithoutFetching(m)
	if share := m.Share(); len(share) > 0 && len(m.held) <= int(m.room) && c.copies(share[0]) > 0 && !slices.Contains(m.held, share[0]) {
		m.held, c.fetched = append(m.held, share[0]), c.fetched+1
		slices.Sort(m.held)
	}
}

// grow adds segments to the stream, and leaves that long after each.
func (c *camp) grow(segments uint32, pause time.Duration) {
	for range segments {
		c.head++
		for _, m := range c.members {
			if !m.away {
				m.held = append(m.held, c.head)
			}
		}
		c.run(pause)
	}
}

func (c *camp) copies(segment uint32) (count int) {
	for _, m := range c.members {
		if !m.away && slices.Contains(m.held, segment) {
			count++
		}
	}
	return count
}

func (c *camp) fewest() int {
	fewest := len(c.members)
	for segment := range c.head {
		fewest = min(fewest, c.copies(segment))
	}
	return fewest
}

func TestEverySegmentHasThreeCopiesWhereverSizesAllowAndThenTwo(t *testing.T) {
	longtest.Only(t)
	var shed, fetched int
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		var rooms []uint32
		var sum, largest uint32
		for range 2 + random.IntN(5) {
			room := uint32(random.IntN(12))
			rooms, sum, largest = append(rooms, room+Recent), sum+room, max(largest, room)
		}
		c := newCamp(seed, rooms...)
		twice := min(sum/2, sum-largest) // two copies are on different tablets
		for _, stage := range []struct{ old, copies int }{{int(twice), 3}, {int(twice) + 1, 2}, {int(sum), 2}, {int(sum) + 1, 1}} {
			if stage.old < int(c.head)-1 || stage.copies == 2 && stage.old > int(sum) {
				continue
			}
			c.grow(uint32(stage.old)+Recent-1-c.head, 3*time.Second)
			c.run(5 * time.Second)
			if scarce := c.members[0].Scarce(); c.fewest() < stage.copies || (scarce > 0) != (stage.copies < Copies) {
				t.Fatalf("rooms %v, %d old segments: the fewest copies are %d, and %d packets are called scarce", rooms, stage.old, c.fewest(), scarce)
			}
		}
		for _, m := range c.members[1:] {
			if shed += int(c.head) + 1 - len(m.held); len(m.held) > int(m.room) {
				t.Fatalf("rooms %v: one of %d holds %v", rooms, m.room, m.held)
			}
		}
		fetched += c.fetched
	}
	if t.Logf("%d segments were shed, and %d fetched again", shed, fetched); fetched > shed/10 {
		t.Error("the plans disagree")
	}
}

func TestAMemberOutOfReachIsGivenNoCopies(t *testing.T) {
	c := newCamp(1, Unlimited, 1000, 4, 4, 4)
	c.grow(4, 3*time.Second)
	c.members[1].away, c.members[2].away = true, true
	c.grow(3, 3*time.Second)
	if c.run(10 * time.Second); c.fewest() != 2 || c.members[0].Scarce() != 6*segmentPackets {
		t.Errorf("the fewest copies in reach are %d, and %d packets are called scarce", c.fewest(), c.members[0].Scarce())
	}
}

func TestNoSegmentIsShedOnTheCountOfMembersThatHaveJustGone(t *testing.T) {
	c := newCamp(1, Unlimited, 1000, 1000, 4, 4, 4)
	c.grow(3, 3*time.Second)
	c.members[1].away, c.members[2].away, c.members[3].away = true, true, true
	for c.grow(2, tick); c.now < 30*time.Second; c.run(tick) {
		if c.fewest() < 2 {
			t.Fatalf("at %v a segment is at the post alone", c.now)
		}
	}
}

// Every tablet runs short at once, just after the post's last word, and their own words cross on the way.
func TestTheLastCopyIsKeptHoweverWordsCross(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(200) {
		c := newCamp(seed, 8, 8, 8, 8)
		c.lag = int(seed % 8)
		c.grow(7, time.Second)
		c.members[0].away = true
		c.run(time.Duration(c.lag+1) * tick)
		for range 100 {
			c.members[1+c.random.IntN(4)].room = Recent + c.random.Uint32N(3)
			if c.run(tick); c.fewest() == 0 {
				t.Fatalf("seed %d: a segment is gone", seed)
			}
		}
		for _, m := range c.members[1:] {
			m.room = Recent
		}
		if c.run(10 * time.Second); c.fewest() == 0 || !slices.ContainsFunc(c.members, func(m *member) bool { return m.stuck }) {
			t.Fatalf("seed %d: no tablet has stopped storing, and the fewest copies are %d", seed, c.fewest())
		}
		c.members[0].away = false
		if c.run(10 * time.Second); slices.ContainsFunc(c.members[1:], func(m *member) bool { return m.stuck || len(m.held) > Recent }) {
			t.Fatalf("seed %d: a tablet cannot shed with the post back", seed)
		}
	}
}

func TestACopyWithAHoleDoesNotStandForOneWithout(t *testing.T) {
	k := New(1, segmentPackets, &member{flood: func(uint64, []byte) {}})
	k.Stick = store.Spans{{To: 64}, {From: 128, To: 9000}}
	for _, own := range []store.Spans{{{To: 9000}}, {{To: 64}, {From: 192, To: 9000}}} {
		k.describe(Self{Epoch: 1, Room: Recent, Head: 8, Held: own})
		if shed, _, _ := k.Shed(0, []uint32{0}, 1, 8, 8); len(shed) != len(own)-1 {
			t.Errorf("holding %v, it sheds %v", own, shed)
		}
	}
}

func TestASiteWithRoomSaysNothing(t *testing.T) {
	c := newCamp(1, 20, 30)
	if c.grow(17, 10*time.Second); c.sent > 0 {
		t.Errorf("%d messages", c.sent)
	}
}

func TestALargeSiteKeepsItsRecentHistoryWhole(t *testing.T) {
	const room = 24
	c := newCamp(1, slices.Repeat([]uint32{room}, 20)...)
	c.grow(2*room, 6*time.Second)
	for age := range uint32(room / 4) {
		if copies := c.copies(c.head - age); copies < len(c.members)*9/10 {
			t.Errorf("the segment %d before the newest has %d copies", age, copies)
		}
	}
	if c.fewest() < Copies || c.fetched > 0 {
		t.Errorf("the fewest copies are %d, after %d were fetched", c.fewest(), c.fetched)
	}
}

func TestAnAnswerHoldsThreeDaysAndNeverClaimsMore(t *testing.T) {
	for segments, whole := range map[uint64]bool{0: true, 4750: true, 50_000: false} {
		random, held := rand.New(rand.NewPCG(1, 0)), store.Spans(nil)
		for segment := range segments {
			if random.IntN(2) == 0 {
				held.Add(store.Span{From: segment*segmentPackets + uint64(random.IntN(200)/199*64), To: (segment + 1) * segmentPackets})
			}
		}
		raw := encodeRuns(held, segmentPackets, runsRoom)
		heard := decodeRuns(raw, segmentPackets)
		t.Logf("%d segments take %d bytes", segments, len(raw))
		if len(raw) > runsRoom || !includes(held, heard, store.Span{To: numberLimit}) || slices.Equal(held, heard) != whole {
			t.Errorf("of %d segments, %d runs became %d, in %d bytes", segments, len(held), len(heard), len(raw))
		}
	}
}
