package ledger

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/longtest"
)

var compressedStorms = flag.Int("compressed-storms", 8, "how many seeds of storms to run on compressed updates")

// oneRound is long enough for the four trips and the syncs of acceptance.
const oneRound = 10 * hop

// compressing returns a site whose packets are large enough to be compressed.
func compressing(t *testing.T, seed uint64, pairs [][2]int, capacity int) *mesh {
	m := newMesh(t, seed, pairs)
	m.capacity = capacity
	m.startAll()
	m.awaitState(0, StateAccepting)
	return m
}

// feed offers text at a steady rate, and returns how long each update took to be accepted.
func (m *mesh) feed(perSecond, seconds int) (delays []time.Duration) {
	p := m.publisher('f')
	p.text, p.size = true, func(uint64) int { return 400 }
	for i := range perSecond * seconds {
		m.after(time.Duration(i)*time.Second/time.Duration(perSecond), func() {
			offered := m.now
			m.nodes[0].ledger.Offer(m.now, Offer{Publisher: p.id, Counter: uint64(i + 1), Body: p.body(uint64(i + 1)), Streamed: true,
				Done: func(now time.Duration, o Outcome) {
					if delays = append(delays, now-offered); o.Verdict != Accepted {
						m.t.Fatalf("%+v", o)
					}
				}})
			m.nodes[0].step()
		})
	}
	m.await("the feed's end", time.Minute, func() bool { return len(delays) == perSecond*seconds })
	return delays
}

func TestAQuietFeedLeavesAtOnceAndABusyOneFillsItsPackets(t *testing.T) {
	longtest.Only(t)
	quiet := compressing(t, 1, triangle, packet.Capacity)
	if worst := slices.Max(quiet.feed(5, 4)); worst > oneRound {
		t.Errorf("a quiet feed waited %v", worst)
	}
	busy := compressing(t, 1, triangle, packet.Capacity)
	worst := slices.Max(busy.feed(300, 10))
	var bodies [][]byte
	for _, u := range busy.nodes[0].reader.got {
		bodies = append(bodies, u.Body)
	}
	// Each batch may end with a packet that is not full.
	if made, least := int(busy.status(0).Held), packet.Count(bodies); made > least+5*10 || worst > fillPatience+oneRound {
		t.Errorf("a busy feed made %d packets where %d would do, and waited %v", made, least, worst)
	}
}

func TestATightPaceFillsPacketsThatAnAmpleOneSendsAtOnce(t *testing.T) {
	for pace, want := range map[float64]uint64{40: 4, 400: 30} {
		m := compressing(t, 1, triangle, packet.Capacity)
		m.toldPace = pace
		m.feed(30, 10)
		if made := m.status(0).Held; made < 9*want || made > 11*want {
			t.Errorf("a pace of %v made %d packets in 10 s", pace, made)
		}
	}
}

func TestAnUrgentUpdateDoesNotWaitForABusyFeedsBatch(t *testing.T) {
	m := compressing(t, 1, triangle, packet.Capacity)
	var waited []time.Duration
	for i := range 10 {
		m.after(time.Second+time.Duration(i)*170*time.Millisecond, func() {
			offered := m.now
			m.nodes[0].ledger.Offer(m.now, Offer{Publisher: PublisherID{'u'}, Counter: uint64(i + 1), Body: []byte("leave"), Streamed: true, Urgent: true,
				Done: func(now time.Duration, _ Outcome) { waited = append(waited, now-offered) }})
			m.nodes[0].step()
		})
	}
	m.feed(300, 4)
	m.run(time.Second)
	urgent := slices.DeleteFunc(m.nodes[2].reader.got, func(u Update) bool { return !u.Urgent })
	if len(urgent) != 10 || string(urgent[0].Body) != "leave" || slices.Max(waited) > oneRound {
		t.Errorf("%d are delivered as urgent, after %v", len(urgent), waited)
	}
}

func TestARetryIsKnownInAnOpenPacketAndInAnOldBlock(t *testing.T) {
	m := compressing(t, 1, triangle, 128)
	p := m.publisher('a')
	p.text, p.size = true, func(counter uint64) int { return 20 + int(counter%300) }
	p.publish(2000)
	for _, counter := range []uint64{1, 777, 2000} {
		if o := m.offer(0, 'a', counter, p.body(counter)); !o.Repeat || o.Cursor != p.accepted[counter] {
			t.Errorf("a retry of %d got %+v", counter, o)
		}
		if o := m.offer(0, 'a', counter, p.body(counter+1)); o.Verdict != Refused {
			t.Errorf("other bytes as %d got %+v", counter, o)
		}
	}
	// The last round has just left, so these share a packet that is still open when each is retried.
	for counter := p.total + 1; counter <= p.total+3; counter++ {
		for range 2 {
			m.nodes[0].ledger.Offer(m.now, Offer{Publisher: p.id, Counter: counter, Body: p.body(counter), Streamed: true, Done: ignoreOutcome})
			m.nodes[0].step()
		}
	}
	p.total += 3
	m.settle(p)
}

func TestStormsSpareCompressedUpdatesThatTakeTurns(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(*compressedStorms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, seed, [][][2]int{twoCamps, twoCamps, chain, triangle}[seed%4])
			m.capacity, m.loss = 128, []float64{0, 0.02}[seed%2]
			a, b, c := m.publisher('a'), m.publisher('b'), m.publisher('c')
			a.text, b.text = true, true
			b.size = func(counter uint64) int { return []int{5, 30, 200, 64, 9, 6000}[counter*7%11%6] }
			c.size = func(counter uint64) int { return []int{5, 300, 1500}[counter%7%3] }
			m.startAll()
			m.makeSpare(len(m.nodes) - 1)
			for range 2 {
				m.storm(a, b, c)
				m.calm(a, b, c)
			}
		})
	}
}

func TestSmallUpdatesPassALargeOneAndAllReadFromAnyNumber(t *testing.T) {
	m := compressing(t, 1, triangle, 128)
	photos, texts := m.publisher('p'), m.publisher('t')
	photos.size, photos.total = func(uint64) int { return 300 * m.capacity }, 2
	m.run(10 * hop)
	texts.text, texts.total = true, 600
	m.settle(photos, texts)
	if photos.accepted[1].Seq < 100 {
		t.Errorf("the photo is update %d", photos.accepted[1].Seq)
	}
	stream := m.nodes[1].reader.got
	m.crash(1)
	m.start(1)
	m.await("its log", time.Minute, func() bool { return m.status(1).Delivered == uint64(len(stream)) })
	for _, i := range m.random.Perm(len(stream)) {
		got, err := m.nodes[1].ledger.Read(Cursor{Seq: uint64(i)}, 1, nil)
		if err != nil || len(got) != 1 || got[0].Cursor != stream[i].Cursor || !bytes.Equal(got[0].Body, stream[i].Body) {
			t.Fatalf("update %d read as %d updates, %v", i+1, len(got), err)
		}
	}
}
