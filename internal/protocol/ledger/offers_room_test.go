package ledger

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/testkit/longtest"
)

// crowded is a site whose post makes 200 packets a second, for publishers that keep it busy.
func crowded(t *testing.T) *mesh {
	m := running(t, triangle)
	m.pace = 1
	return m
}

// flood has a publisher offer updates of one size without end.
func (m *mesh) flood(name byte, size int) *publisher {
	p := m.publisher(name)
	p.size, p.total, p.window = func(uint64) int { return size }, math.MaxUint32, 2000
	return p
}

func noise(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

// overtakes returns how many packets the post made from an offer until it had its number.
func (m *mesh) overtakes(offer Offer) uint64 {
	m.t.Helper()
	head, outcome := &m.nodes[0].ledger.post.press.Head, new(Outcome)
	seen := []quorum.Position{*head}
	offer.Done = func(_ time.Duration, o Outcome) { *outcome = o }
	m.nodes[0].ledger.Offer(m.now, offer)
	m.await("an answer", time.Minute, func() bool {
		seen = append(seen, *head)
		return *outcome != Outcome{}
	})
	if outcome.Verdict != Accepted {
		m.t.Fatalf("%+v", outcome)
	}
	numbered := slices.IndexFunc(seen, func(p quorum.Position) bool { return p.Updates >= outcome.Cursor.Seq })
	return seen[numbered].Packets - seen[0].Packets
}

func TestAnUrgentUpdatePassesAFullRoom(t *testing.T) {
	m := crowded(t)
	for name := range byte(30) {
		m.flood('a'+name, testCapacity)
	}
	m.run(5 * time.Second)
	for counter := range uint64(20) {
		if made := m.overtakes(Offer{Publisher: PublisherID{'U'}, Counter: counter + 1, Body: noise(40), Urgent: true}); made > 3 {
			t.Fatalf("order %d waited for %d packets", counter+1, made)
		}
	}
}

func TestAnUrgentUpdateKeepsItsPublishersOrder(t *testing.T) {
	m := crowded(t)
	m.flood('a', testCapacity)
	m.run(time.Second)
	m.halted = true
	first := m.send(0, PublisherID{'U'}, 1, "routine")
	second := new(Outcome)
	m.nodes[0].ledger.Offer(m.now, Offer{Publisher: PublisherID{'U'}, Counter: 2, Body: []byte("order"), Urgent: true, Done: func(_ time.Duration, o Outcome) { *second = o }})
	before := m.nodes[0].ledger.post.press.Head.Updates
	m.halted = false
	if m.run(time.Second); first.Cursor.Seq > before+2 || second.Cursor.Seq != first.Cursor.Seq+1 {
		t.Errorf("after update %d came %+v and %+v", before, first, second)
	}
}

func TestAQuietPublisherWaitsForTurnsAndNotForTheRoom(t *testing.T) {
	m := crowded(t)
	m.flood('a', testCapacity)
	m.flood('b', testCapacity/4)
	m.run(5 * time.Second)
	for counter := range uint64(20) {
		// The two busy ones have the rest of this round, and the next.
		if made := m.overtakes(Offer{Publisher: PublisherID{'q'}, Counter: counter + 1, Body: noise(20)}); made > 2*2*(turnPackets+2) {
			t.Fatalf("reading %d waited for %d packets", counter+1, made)
		}
	}
}

func TestBusyPublishersGetEqualBytesEachInItsOwnOrder(t *testing.T) {
	m := crowded(t)
	sizes := []int{10, 40, testCapacity, 3 * testCapacity, 20 * testCapacity}
	var publishers []*publisher
	for i, size := range sizes {
		publishers = append(publishers, m.flood('a'+byte(i), size))
	}
	m.run(20 * time.Second)
	due := float64(len(publishers[2].accepted) * sizes[2])
	for i, p := range publishers {
		if got := float64(len(p.accepted) * sizes[i]); got < 0.9*due || got > 1.1*due || got < 400*testCapacity {
			t.Errorf("updates of %d bytes got %.0f bytes, and those of %d got %.0f", sizes[i], got, sizes[2], due)
		}
		for counter := uint64(2); counter <= uint64(len(p.accepted)); counter++ {
			if p.accepted[counter].Seq <= p.accepted[counter-1].Seq {
				t.Fatalf("update %d of %d bytes passed the one before it", counter, sizes[i])
			}
		}
	}
}

func TestAFloodOfNewPublishersDoesNotStopAnOldOne(t *testing.T) {
	m := crowded(t)
	old := m.flood('a', testCapacity)
	m.run(time.Second)
	before := len(old.accepted)
	for i := range 1000 {
		m.send(0, keyNumber(i), 1, string(noise(testCapacity)))
		m.run(hop)
	}
	if got := len(old.accepted) - before; got < 20 {
		t.Errorf("it got %d updates through", got)
	}
}

func TestSmallUpdatesPassALargeOneThatIsBeingSent(t *testing.T) {
	m := crowded(t)
	m.flood('p', 2000*testCapacity)
	m.run(time.Second)
	for name, urgent := range map[byte]bool{'U': true, 'q': false} {
		if made := m.overtakes(Offer{Publisher: PublisherID{name}, Counter: 1, Body: noise(3 * testCapacity), Urgent: urgent}); made > 5+2*turnPackets {
			t.Errorf("an update (urgent: %v) waited for %d packets", urgent, made)
		}
	}
}

func TestManyPublishersOfLargeUpdatesAllGetTheirTurn(t *testing.T) {
	longtest.Only(t)
	m := crowded(t)
	var publishers []*publisher
	for name := range byte(12) {
		publishers = append(publishers, m.flood('a'+name, 10*testCapacity))
	}
	m.run(time.Minute)
	for _, p := range publishers {
		if due := int(m.status(0).Accepted) / len(publishers); len(p.accepted) < due*8/10 {
			t.Errorf("publisher %c got %d updates through, and the mean is %d", p.id[0], len(p.accepted), due)
		}
	}
}

func TestPublishersShareTheAirAndNotTheBytesBeforeCompression(t *testing.T) {
	longtest.Only(t)
	rate := func(rivals bool) float64 {
		m := newMesh(t, 1, triangle)
		m.capacity, m.pace = packet.Capacity, 1
		m.startAll()
		m.awaitState(0, StateAccepting)
		text := m.flood('t', 500)
		if text.wordy = true; rivals {
			m.flood('p', 500_000)
		}
		m.run(3 * time.Second)
		return float64(len(text.accepted))
	}
	if share := rate(true) / rate(false); share < 0.4 || share > 0.6 {
		t.Errorf("beside photos, text goes at %.2f of its rate alone", share)
	}
}

// A tablet that has shed a large update reads it through a cache of 16,384 packets.
func TestALargeUpdateThatOrdersKeepOvertakingCanStillBeRead(t *testing.T) {
	longtest.Only(t)
	m, _ := shortOfRoom(t, chain, 2)
	m.awaitState(0, StateAccepting)
	m.halted, m.pace = true, 4
	photo := noise(900 * testCapacity)
	accepted := m.send(0, PublisherID{'p'}, 1, string(photo))
	post := m.nodes[0].ledger
	post.Admit(m.now, 1, 200)
	orders := m.flood('U', testCapacity)
	orders.urgent, orders.total = true, 30_000
	m.run(2 * hop)
	m.halted = false
	orders.publish(0)
	if m.run(10 * time.Second); accepted.Verdict != Accepted {
		t.Fatalf("%+v", accepted)
	}
	m.await("the photo at the last tablet", time.Minute, func() bool {
		updates, err := m.nodes[4].ledger.Read(Cursor{Seq: accepted.Cursor.Seq - 1}, 1, nil)
		must(t, err)
		m.nodes[4].step()
		m.run(20 * hop)
		return len(updates) == 1 && bytes.Equal(updates[0].Body, photo)
	})
}
