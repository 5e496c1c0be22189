package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// stream offers updates of that size evenly for a time, as a publisher that does not wait.
func (m *mesh) stream(perSecond, size int, span time.Duration, done func(time.Duration, Outcome)) {
	noise := rand.NewChaCha8([32]byte{})
	for i := range int(span.Seconds()) * perSecond {
		m.after(time.Duration(i)*time.Second/time.Duration(perSecond), func() {
			body := make([]byte, size)
			_, _ = noise.Read(body) // never fails
			m.nodes[0].ledger.Offer(m.now, Offer{Publisher: PublisherID{'s'}, Counter: uint64(i + 1), Body: body, Streamed: true, Done: done})
			m.nodes[0].step()
		})
	}
	m.run(span)
}

func TestAdmissionKeepsItsPaceWhileAcceptanceRunsSecondsLate(t *testing.T) {
	longtest.Only(t)
	const late, rate = 4500 * time.Millisecond, 300
	m := running(t, triangle)
	madeAt := map[uint64]time.Duration{}
	m.tamper = func(from, _ int, n uint64, raw []byte) []byte {
		for made := uint64(len(madeAt)); made < m.nodes[0].ledger.post.press.Released; made++ {
			madeAt[made] = m.now
		}
		// Whole blocks come late, as they do round a long loop.
		if at, made := madeAt[n|63]; from == 0 && (!made || m.now < at+late) {
			return nil
		}
		return raw
	}
	accepted := 0
	m.stream(rate, testCapacity, 40*time.Second, func(_ time.Duration, o Outcome) {
		if accepted++; o.Verdict != Accepted || o.Waited > 2*hop && o.Cursor.Seq > 10*rate {
			t.Fatalf("%+v", o)
		}
	})
	if accepted < 34*rate || accepted > 36*rate {
		t.Errorf("%d were accepted", accepted)
	}
}

func TestAStreamOfSmallUpdatesSharesPacketsSignaturesAndSyncs(t *testing.T) {
	const seconds = 10
	m := newMesh(t, 1, triangle)
	m.capacity = 1024
	m.startAll()
	m.awaitState(0, StateAccepting)
	marks := m.told[message.KindMark]
	m.stream(300, 100, seconds*time.Second, func(_ time.Duration, o Outcome) {
		if o.Verdict != Accepted {
			t.Fatalf("%+v", o)
		}
	})
	m.run(roundPatience + 10*hop)
	s, marks := m.status(0), (m.told[message.KindMark]-marks)/(2*len(triangle))
	if s.Accepted != 300*seconds || s.Held > 50*seconds || marks > 13*seconds {
		t.Errorf("%d updates took %d packets, and %d marks on a link", s.Accepted, s.Held, marks)
	}
}

func TestMorePublishersThatWaitNeverGetLessBetweenThem(t *testing.T) {
	longtest.Only(t)
	for _, pairs := range [][][2]int{triangle, chain} {
		before := 0
		for _, publishers := range []int{1, 2, 3, 5, 20} {
			m, total := running(t, pairs), 0
			var next func(time.Duration, Outcome)
			next = func(time.Duration, Outcome) {
				total++
				key := keyNumber(total)
				m.after(time.Millisecond, func() {
					m.nodes[0].ledger.Offer(m.now, Offer{Publisher: key, Counter: 1, Body: make([]byte, testCapacity), Done: next})
					m.nodes[0].step()
				})
			}
			for i := range publishers {
				m.after(time.Duration(i)*7*time.Millisecond, func() { next(0, Outcome{}) })
			}
			m.run(10 * time.Second)
			accepted := int(m.status(0).Accepted)
			if t.Logf("%d publishers: %d", publishers, accepted); accepted < before {
				t.Errorf("fewer got %d", before)
			}
			before = accepted
		}
	}
}
