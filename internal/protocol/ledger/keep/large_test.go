package keep

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

var tablets = flag.Int("tablets", 80, "how many take part in TestTheRollCallOfALargeSiteStaysSmall")

// Every tablet is full, and each meets a new segment at a time of its own. The site is a strip, and news takes 4 s to cross it.
func TestTheRollCallOfALargeSiteStaysSmall(t *testing.T) {
	longtest.Only(t)
	runLargeSite(t, *tablets, 12, 24, segmentTime)
}

// Each has a small part of a long stream, and all meet each new segment in the same second.
func TestTabletsThatRunShortTogetherShareThePostsProofs(t *testing.T) {
	longtest.Only(t)
	runLargeSite(t, 3**tablets, 40, 200, time.Second)
}

const segmentTime = 40 * time.Second

// runLargeSite has tablets meet each new segment up to spread apart.
func runLargeSite(t *testing.T, size int, room, old uint32, spread time.Duration) {
	const span = 2 * time.Minute
	random := rand.New(rand.NewPCG(1, 0))
	c := &camp{head: old}
	sent, bytes, stride := make([]int, size+1), make([]int, size+1), size/40
	var mail []func()
	var tell func(from int, raw []byte)
	tell = func(from int, raw []byte) {
		if c.now >= segmentTime {
			sent[from], bytes[from] = sent[from]+1, bytes[from]+len(raw)
		}
		for _, to := range []int{from - stride, from - 1, from + 1, from + stride} {
			if to >= 0 && to < len(c.members) {
				mail = append(mail, func() { c.members[to].Hear(c.now, raw, func(uint64) { tell(to, raw) }) })
			}
		}
	}
	var lag []time.Duration
	for id := range size + 1 {
		m := &member{room: room, flood: func(_ uint64, raw []byte) { tell(id, raw) }}
		m.later = func(do func(time.Duration)) { mail = append(mail, func() { do(c.now) }) }
		m.Keeper = New(site.ID(id), segmentPackets, m)
		for segment := range old {
			m.held = append(m.held, segment)
		}
		if id == 0 {
			m.room = Unlimited
		} else {
			random.Shuffle(int(old), func(i, j int) { m.held[i], m.held[j] = m.held[j], m.held[i] })
			m.held = slices.Sorted(slices.Values(m.held[:room]))
		}
		c.members, lag = append(c.members, m), append(lag, time.Duration(random.IntN(int(spread/tick)))*tick)
	}
	lag[0] = 0
	for ; c.now < segmentTime+span; c.now += tick {
		due := mail
		mail = nil
		for _, deliver := range due {
			deliver()
		}
		for id, m := range c.members {
			c.head = old + uint32((c.now+segmentTime-lag[id])/segmentTime) - 1
			if c.head >= old && !slices.Contains(m.held, c.head) {
				m.held = append(m.held, c.head)
			}
			if len(m.held) <= int(m.room) && id > 0 && (c.now+lag[id])%(2*time.Second) > 0 {
				continue
			}
			if c.tendWithoutFetching(m); m.stuck && c.now >= segmentTime {
				t.Fatalf("at %v tablet %d has stopped storing, with the post in reach", c.now, id)
			}
		}
	}
	messages, volume := float64(slices.Max(sent))/span.Seconds(), float64(slices.Max(bytes))/span.Seconds()
	if t.Logf("a link carries %.1f messages and %.0f bytes a second", messages, volume); messages > 8 || volume > 400 {
		t.Error("that is too much")
	}
	reads := c.members[0].reads / int((segmentTime+span)/segmentTime)
	if t.Logf("the post reads %d segments for each that it writes, and the fewest copies are %d", reads, c.fewest()); reads > maxAnswers || c.fewest() < Copies {
		t.Error("that is too many, or too few")
	}
}
