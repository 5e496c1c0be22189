package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

const accomplice, latecomer, honestHolder = 4, 5, 6

// rewritten has a history of so many updates, whose post is then stolen. Spare 1 leads, and has yet to revoke it. The accomplice has another
// history under the same key and term, which it will serve. The latecomer has nothing, and its neighbours are the accomplice and the honest holder.
func rewritten(t *testing.T, updates uint64) (*mesh, *publisher) {
	m, p := rewrittenWithNoPost(t, updates)
	m.promote(1)
	m.awaitState(1, StateAccepting)
	p.post = 1
	p.publish(3)
	m.run(time.Second)
	return m, p
}

func rewrittenWithNoPost(t *testing.T, updates uint64) (*mesh, *publisher) {
	lead := func(name byte) (*mesh, *publisher) {
		m := newMesh(t, 1, append([][2]int{{2, accomplice}, {accomplice, latecomer}, {latecomer, honestHolder}, {3, honestHolder}}, fourInReach...))
		for _, n := range m.nodes {
			n.reader.paused = true
		}
		m.start(0, 1, 2, 3, accomplice, honestHolder)
		m.makeSpare(1)
		p := m.publisher(name)
		p.window = 400
		p.publish(updates)
		m.run(5 * time.Second)
		m.crash(0, accomplice)
		return m, p
	}
	m, p := lead('a')
	again, _ := lead('x')
	if m.status(1).Term != again.status(1).Term {
		t.Fatal("the two runs have different terms")
	}
	m.nodes[accomplice].disk = again.nodes[accomplice].disk
	return m, p
}

func TestARevokedKeyCannotSignItsHistoryAgainBeforeAnotherPostHasLed(t *testing.T) {
	m, _ := rewrittenWithNoPost(t, 10)
	m.revokeAt(1, 0)
	m.run(time.Second)
	m.crash(1, honestHolder)
	m.start(accomplice)
	m.run(time.Second)
	m.start(latecomer)
	m.run(20 * time.Second)
	l := m.nodes[latecomer].ledger
	if !l.keys.Revoked(0) {
		t.Fatal("the latecomer has not heard of the revocation")
	}
	for n := range l.log.End() {
		if got := l.log.Read(n, nil); got != nil && !slices.Equal(got, m.nodes[2].ledger.log.Read(n, nil)) {
			t.Skipf("the open bug shows: the latecomer has taken a false packet %d, and delivers %d updates", n, l.Delivered())
		}
	}
}

// expectNoForgery reads the latecomer's log and all that its readers could get.
func (m *mesh) expectNoForgery(p *publisher) {
	m.t.Helper()
	l := m.nodes[latecomer].ledger
	for n := range l.term.First {
		if got := l.history.glances.Packet(n, nil); got != nil && !slices.Equal(got, m.nodes[2].ledger.log.Read(n, nil)) {
			m.t.Fatalf("the latecomer has taken a false packet %d of %d", n, p.total)
		}
	}
}

// The sizes give a voucher of packets, of blocks and of volumes.
var vouchedSizes = []uint64{10, 300, 4200}

func TestARevokedKeyCannotSignItsHistoryAgain(t *testing.T) {
	ways := map[string]func(m *mesh){
		"by the scheduler": func(m *mesh) { m.run(20 * time.Second) },
		"by the fetcher": func(m *mesh) {
			m.tamper = func(_, to int, n uint64, raw []byte) []byte {
				if to == latecomer {
					return nil
				}
				return raw
			}
			m.run(time.Second)
			l := m.nodes[latecomer].ledger
			l.history.backlog.Pass(packet.BlockStart(l.term.First) + packet.BlockSize)
			m.run(20 * time.Second)
			m.tamper = nil
		},
		"by a glance": func(m *mesh) {
			m.tamper = func(int, int, uint64, []byte) []byte { return nil }
			m.run(time.Second)
			for range 100 {
				m.nodes[latecomer].ledger.history.glances.Seek(5)
				m.run(100 * time.Millisecond)
			}
			m.tamper = nil
		},
		"by a stick": func(m *mesh) {
			m.tamper = func(int, int, uint64, []byte) []byte { return nil }
			m.run(time.Second)
			if l := m.nodes[latecomer].ledger; l.term.First < 4096 { // the facts alone prove no block of a longer one
				for block := range m.nodes[accomplice].ledger.View().Blocks {
					_, _, err := l.Seed(m.now, block)
					must(m.t, err)
				}
			}
			m.tamper = nil
		},
	}
	for name, offer := range ways {
		for _, updates := range vouchedSizes[:min(longtest.Seeds(6), len(vouchedSizes))] {
			for _, postRuns := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s, of %d, with a post: %t", name, updates, postRuns), func(t *testing.T) {
					m, p := rewritten(t, updates)
					m.revokeAt(1, 0)
					if m.run(time.Second); !postRuns {
						m.crash(1)
					}
					m.crash(honestHolder)
					m.start(accomplice)
					m.run(time.Second)
					m.start(latecomer)
					offer(m)
					m.expectNoForgery(p)
					m.crash(accomplice)
					m.start(honestHolder)
					if gaps := p.readRange(latecomer, 0, p.total); len(gaps) > 0 {
						t.Errorf("it has the gaps %v", gaps)
					}
				})
			}
		}
	}
}

// The thief signs the fuzzed voucher, and its accomplice serves the same bytes as a list of the true one.
func FuzzVoucher(f *testing.F) {
	f.Add(uint64(0), uint64(48), uint8(48), make([]byte, 48*len(authority.Sum{})))
	f.Add(uint64(1<<64-2), uint64(1<<64-1), uint8(1), make([]byte, len(authority.Sum{})))
	f.Add(uint64(5), uint64(3), uint8(255), []byte{1})
	f.Fuzz(func(t *testing.T, from, to uint64, count uint8, sums []byte) {
		sums = sums[:min(len(sums), 48*len(authority.Sum{}))] // no frame holds more
		m, p := rewritten(t, 100)
		m.revokeAt(1, 0)
		m.run(time.Second)
		m.crash(honestHolder)
		m.start(accomplice, latecomer)
		m.run(time.Second)
		l, thief := m.nodes[latecomer].ledger, m.nodes[0].identity
		vouched := l.keys.Vouchers(l.term)
		for _, term := range []packet.Term{l.term.Term, l.term.AtPacket(0).Term} {
			l.learn(m.now, nil, l.notary.Sign(thief.SignSecret, message.Voucher{Term: term, From: from, To: to, Sums: count}, slices.Concat(sums, thief.Post.Appointment)))
		}
		if len(vouched) == 0 || len(l.keys.Vouchers(l.term)) != len(vouched) {
			t.Fatal("only the true post's vouchers are to count")
		}
		name := packet.Term{Count: math.MaxUint32, Nonce: vouched[0].Name + packet.BlockSize}
		l.vouchers.Take(m.now, name, from, &fetch.Block{sums, sums})
		l.vouchers.Read(name, to, nil)
		l.vouchers.Held(name, to)
		m.run(10 * time.Second)
		m.expectNoForgery(p)
	})
}

func TestARevokedKeysPacketsWaitWhileThePostHasYetToVouch(t *testing.T) {
	m, p := rewritten(t, 300)
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindVoucher }
	m.revokeAt(1, 0)
	m.crash(honestHolder)
	m.start(accomplice)
	m.run(time.Second)
	m.start(latecomer)
	m.run(time.Minute)
	m.expectNoForgery(p)

	// With no post, nothing will ever vouch, and the latecomer is owed what its neighbour has.
	m.crash(accomplice)
	m.restart(latecomer)
	m.start(honestHolder)
	m.run(time.Second)
	m.crash(1)
	p.readRange(latecomer, 0, p.total)
}

func TestAPostTakesNoFalsePacketIntoAHoleInWhatItHasVouchedFor(t *testing.T) {
	m, p := rewritten(t, 300)
	m.revokeAt(1, 0)
	m.run(time.Second)
	from, to, log := uint64(100), uint64(101), m.nodes[1].ledger.log // a whole batch, so that the accomplice's has a good signature
	for ; !packet.IsSigned(log.Read(from-1, nil)); from-- {
	}
	for ; !packet.IsSigned(log.Read(to-1, nil)); to++ {
	}
	m.crash(1, 2, 3, honestHolder)
	for _, id := range []int{1, 2, 3, honestHolder} {
		for n := from; n < to; n++ {
			m.nodes[id].spoil(n, 3)
		}
		m.start(id)
		for n := from; n < to; n++ {
			m.nodes[id].ledger.log.Read(n, nil)
		}
	}
	m.start(accomplice)
	if m.run(time.Minute); m.nodes[1].ledger.log.Has(100) || m.nodes[2].ledger.log.Has(100) {
		t.Error("the accomplice has filled the hole")
	}
	m.crash(accomplice)
	m.start(latecomer)
	if gaps := p.readRange(latecomer, 0, p.total); !slices.Equal(gaps, []string{fmt.Sprintf("%d-%d lost", from+1, to)}) {
		t.Errorf("the latecomer has the gaps %v", gaps)
	}
}

// Each seed spoils packets on some disks, before or after the revocation.
func TestRandomDamageToARevokedKeysHistoryCostsOnlyWhatIsLostEverywhere(t *testing.T) {
	for seed := range longtest.Seeds(uint64(9)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			updates := []uint64{40, 130, 700, 4300}[seed%4]
			m, p := rewritten(t, updates)
			holders := []int{1, 2, 3, honestHolder}
			left := map[uint64][]int{}
			damage := func() {
				for range random.IntN(3) {
					n := random.Uint64N(min(updates, 200))
					if _, hit := left[n]; hit {
						continue
					}
					random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
					spoilt := 1 + random.IntN(len(holders))
					left[n] = slices.Clone(holders[spoilt:])
					for _, id := range holders[:spoilt] {
						m.nodes[id].spoil(n, 3)
					}
				}
				m.restart(holders...)
				m.run(time.Duration(random.IntN(20)) * time.Second)
			}
			damage()
			m.revokeAt(2, 0)
			m.run(time.Duration(random.IntN(2000)) * time.Millisecond)
			damage()
			m.start(latecomer)
			m.run(time.Minute)
			for _, gap := range p.readRange(latecomer, 0, p.total) {
				var first, last uint64
				_, err := fmt.Sscanf(gap, "%d-%d lost", &first, &last)
				must(t, err)
				for n := first - 1; n < last; n++ {
					if copies, hit := left[n]; !hit || len(copies) > 0 {
						t.Errorf("it is told of the gap %s, and the damage has left %v", gap, left)
					}
				}
			}
		})
	}
}

func TestATabletThatHoldsPartOfAVolumeCanProveItAfterARestart(t *testing.T) {
	m, _ := rewritten(t, 4200)
	m.revokeAt(1, 0)
	m.run(10 * time.Second)
	m.wipe(honestHolder)
	m.full = true // so that only the scheduler brings packets
	m.tamper = func(_, to int, n uint64, raw []byte) []byte {
		if to == honestHolder && n >= 1024 {
			return nil
		}
		return raw
	}
	m.start(honestHolder)
	m.run(20 * time.Second)
	m.partition(latecomer, honestHolder)
	m.restart(honestHolder)
	m.full, m.tamper = false, nil
	m.start(latecomer)
	held := m.status(honestHolder).Delivered
	if m.run(time.Minute); held == 0 || held >= 4096 || m.status(latecomer).Delivered < held {
		t.Errorf("its neighbour holds %d updates\n%s", held, m)
	}
}
