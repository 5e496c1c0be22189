package fetch

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

var seeds = flag.Uint64("seeds", 20, "how many meshes TestWhatAnyNodeInReachHoldsComes draws")

const block = packet.BlockSize

func TestPacketsOfAnyTermCrossNodesThatKeepNothing(t *testing.T) {
	m := line(t, 5)
	m.nodes[0].hold(stream, 0, 200)
	m.nodes[4].hold(branch, 100, 300)
	m.nodes[4].want(stream, 10, 200, false)
	m.nodes[0].want(branch, 100, 290, false)
	m.await(5 * time.Second)
	if parcels := m.told[message.KindParcel]; parcels != 4*380 || len(m.nodes[2].held) > 0 || m.nodes[0].Fetched() != 190 {
		t.Errorf("380 packets took %d parcels over four hops, and a relay kept %d", parcels, len(m.nodes[2].held))
	}
	m.run(time.Minute)
	clear(m.told)
	if m.run(time.Minute); len(m.told) > 0 || slices.ContainsFunc(m.nodes, func(n *node) bool { return n.Deadline() != control.Never }) {
		t.Errorf("a mesh that wants nothing is not at rest: %v", m.told)
	}
}

func TestWantsComeInTheirOrderAndFromTheirEnd(t *testing.T) {
	m := line(t, 3)
	m.nodes[0].hold(stream, 0, 40*block)
	m.nodes[1].hold(stream, 30*block, 40*block) // nearer, and less urgent
	m.nodes[2].want(stream, 0, 24*block, false)
	m.nodes[2].want(stream, 30*block, 40*block, true)
	m.await(20 * time.Second)
	taken := m.nodes[2].taken
	urgent := slices.DeleteFunc(slices.Clone(taken), func(start uint64) bool { return start >= 30*block })
	later := slices.DeleteFunc(slices.Clone(taken), func(start uint64) bool { return start < 30*block })
	// The nearer ones have the link while the search goes on, and share it with the last of the urgent ones.
	if slices.Reverse(later); !slices.IsSorted(urgent) || !slices.IsSorted(later) || slices.Index(taken, 16*block) > 16+leastOrders {
		t.Errorf("the blocks came as %v", taken)
	}
}

func TestSeparatePathsAddUp(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 1}, [2]int{1, 5}, [2]int{0, 2}, [2]int{2, 3}, [2]int{3, 5}, [2]int{0, 4}, [2]int{4, 5})
	const packets = 3000
	m.nodes[0].hold(stream, 0, packets)
	m.nodes[5].want(stream, 0, packets, false)
	if took := m.await(time.Minute); took > packets*tick/3*125/100 {
		t.Errorf("three paths took %v, and one would take %v", took, packets*tick)
	}
}

func TestARelayThatWantsTheSameKeepsWhatItPassesOn(t *testing.T) {
	m := line(t, 3)
	m.nodes[0].hold(stream, 0, 30*block)
	m.nodes[1].want(stream, 0, 30*block, true)
	m.nodes[2].want(stream, 0, 30*block, false)
	if m.await(time.Minute); m.told[message.KindParcel] > 2*33*block {
		t.Errorf("%d parcels for %d packets over two links", m.told[message.KindParcel], 30*block)
	}
}

func TestWidthIsWhatTheNeighbourCanGet(t *testing.T) {
	for want, pairs := range map[float64][][2]int{
		200: {{0, 1}, {1, 2}, {2, 3}},
		400: {{0, 2}, {1, 2}, {2, 3}},
	} {
		m := newMesh(t, 1, pairs...)
		m.nodes[0].hold(stream, 0, 1000)
		m.nodes[1].hold(stream, 0, 1000)
		m.nodes[3].want(stream, 0, 1000, false)
		if m.run(time.Second); m.nodes[3].Width(stream, 500) != want {
			t.Errorf("on %v the width is %v, not %v", pairs, m.nodes[3].Width(stream, 500), want)
		}
	}
}

func TestPacketsAreLostOnlyIfThePostLacksThemToo(t *testing.T) {
	m := line(t, 4)
	post, asker := m.nodes[0], m.nodes[3]
	post.post = true
	post.hold(stream, 0, 100)
	post.hold(stream, 300, 640)
	m.nodes[1].hold(stream, 320, 640)
	expect := func(after time.Duration, n uint64, want Absence, wantFrom, wantTo uint64) {
		t.Helper()
		m.run(after)
		if absence, from, to := asker.Absent(stream, n); absence != want || from != wantFrom || to != wantTo {
			t.Fatalf("at %v packet %d has absence %d from %d to %d", m.now, n, absence, from, to)
		}
	}
	m.cut(0, 1)
	asker.want(stream, 0, 640, true)
	expect(3*time.Second, 200, Unfound, 0, 320)
	expect(time.Minute, 200, OutOfReach, 0, 320)
	if trails := m.told[message.KindTrail]; trails > 100 {
		t.Errorf("a minute of looking took %d messages", trails)
	}
	m.link(0, 1)
	expect(lookGap+2*confirmAfter, 200, Lost, block, 320)
	expect(0, 0, 0, 0, 0)

	m.cut(0, 1)
	expect(lookGap+time.Second, 200, OutOfReach, block, 320)
	m.nodes[1].hold(stream, 0, 640)
	m.await(lookGap + 3*time.Second)
}

func TestANewNeighbourIsAskedAtOnce(t *testing.T) {
	m := line(t, 3)
	m.cut(1, 2)
	m.nodes[0].hold(stream, 0, 64)
	m.nodes[2].want(stream, 0, 64, false)
	m.run(17 * time.Second)
	m.link(1, 2)
	m.await(searchGap + time.Second)
}

func TestAForgerIsPassedOver(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 1}, [2]int{1, 3}, [2]int{2, 3})
	m.nodes[0].hold(stream, 0, 1000)
	m.nodes[2].hold(stream, 0, 1000)
	m.nodes[2].forges = true
	m.nodes[3].want(stream, 0, 1000, false)
	m.await(15 * time.Second)
}

// Links come and go, and messages are late and repeated. Each packet is at some one node, and several want them all.
func TestWhatAnyNodeInReachHoldsComes(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pairs := [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 5}, {5, 6}, {6, 7}, {7, 0}, {1, 5}, {2, 6}}
			m := newMesh(t, seed, pairs...)
			m.disorder = 0.3 * m.random.Float64()
			const packets = 10 * block
			for from := uint64(0); from < packets; {
				to := min(from+1+m.random.Uint64N(3*block), packets)
				m.nodes[m.random.IntN(len(m.nodes))].hold(stream, from, to)
				from = to
			}
			for range 3 {
				m.nodes[m.random.IntN(len(m.nodes))].want(stream, 0, packets, m.random.IntN(2) == 0)
			}
			for range 6 {
				m.random.Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
				for _, pair := range pairs[:3] {
					m.cut(pair[0], pair[1])
				}
				m.run(time.Duration(m.random.Int64N(int64(time.Second))))
				for _, pair := range pairs[:3] {
					m.link(pair[0], pair[1])
				}
			}
			m.await(time.Minute)
		})
	}
}

// Each node forgets searches before they have gone round a loop. One that joined them again would keep them going for ever.
func TestMoreSearchesThanANodeRemembersDieDown(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3}, [2]int{3, 4}, [2]int{4, 0}, [2]int{1, 3})
	m.disorder = 0.1
	for n := range uint64(4 * maxSearches) {
		m.nodes[n%5].originate(m.now, place{stream, n * block})
	}
	m.run(2 * time.Second)
	clear(m.told)
	if m.run(time.Second); len(m.told) > 0 {
		t.Fatalf("nobody wants anything, and the mesh still sends %v a second", m.told)
	}
	m.nodes[0].hold(stream, 0, 1000)
	m.nodes[2].want(stream, 0, 1000, false)
	m.await(time.Minute)
}

func TestWhatNobodyWaitsForGivesWayOnASharedLink(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3}, [2]int{1, 4})
	const packets = 40 * block
	m.nodes[0].hold(stream, 0, 4*packets)
	for i, id := range []int{1, 3, 4} {
		m.nodes[id].want(stream, uint64(i+1)*packets, uint64(i+2)*packets, true)
	}
	m.run(time.Second)
	m.nodes[2].want(stream, 0, packets, false)
	m.run(3 * time.Second)
	before := m.nodes[2].lacking()
	if m.run(5 * time.Second); before-m.nodes[2].lacking() < uint64(5*time.Second/tick)-block {
		t.Errorf("the reader got %d packets of the link's %d", before-m.nodes[2].lacking(), 5*time.Second/tick)
	}
	// One whose orders are held back gets a reader, who wants those very blocks.
	before = m.nodes[3].lacking()
	m.nodes[3].wants[0].Background = false
	m.nodes[3].Review()
	if m.run(3 * time.Second); m.nodes[2].lacking() == 0 || before-m.nodes[3].lacking() < 2*block {
		t.Errorf("the second reader got %d packets", before-m.nodes[3].lacking())
	}
	m.await(time.Minute)
}

func TestAnOrderWaitsOnlyWhileTheRelayExpectsItsBlock(t *testing.T) {
	m := line(t, 3)
	relay := m.nodes[1]
	m.nodes[0].hold(stream, 0, 2*block)
	relay.expects = true
	m.nodes[2].want(stream, 0, 2*block, false)
	if m.run(2 * time.Second); m.told[message.KindParcel] > 0 {
		t.Fatal("a block that was on its way was ordered too")
	}
	relay.hold(stream, 0, block)
	if m.run(serveGap + 2*block*tick); m.told[message.KindParcel] != block || m.nodes[2].lacking() != block {
		t.Fatalf("the block that came to the relay took %d parcels", m.told[message.KindParcel])
	}
	relay.expects = false
	m.await(serveGap + 2*block*tick)
}

func TestWhatCameForAnOrderThatIsGivenUpIsHandedOver(t *testing.T) {
	m := line(t, 2)
	asker := m.nodes[1]
	m.nodes[0].hold(stream, 0, block)
	asker.want(stream, 0, block, false)
	for asker.Fetched() < block/2 {
		m.run(tick)
	}
	m.cut(0, 1)
	if m.run(time.Second); asker.lacking() != block-asker.Fetched() || len(asker.taken) != 1 {
		t.Errorf("%d packets came, and it lacks %d after %d hand-overs", asker.Fetched(), asker.lacking(), len(asker.taken))
	}
}

func TestALaneThatStallsFurtherOffLeavesItsLinkToOthers(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 2}, [2]int{1, 2}, [2]int{2, 3})
	const packets = 30 * block
	m.nodes[0].hold(stream, 0, packets)
	m.nodes[1].hold(stream, 0, packets)
	m.nodes[3].want(stream, 0, packets, false)
	m.run(leastProbeGap * 3 / 4) // the first lane has all the link's room
	m.nodes[0].stalled[2] = true
	m.await(packets*tick + 2*overtakeAfter)
}

func TestARelayDividesAnOrderByWhatItsLinksBring(t *testing.T) {
	m := newMesh(t, 1, [2]int{0, 2}, [2]int{1, 2}, [2]int{2, 3})
	relay, s := m.nodes[2], &search{via: 0, holders: 0b11}
	s.leads[0], s.leads[1] = lead{end: block}, lead{end: block}
	relay.supplied[0].latest, relay.supplied[1].latest = 32-leastSupply, 224-leastSupply
	parts := relay.split(0, s, 3, lack{place{stream, 0}, below(0, block)})
	if bits.OnesCount64(parts[0]) != 8 || parts[1] != ^parts[0] {
		t.Errorf("the slow link got %064b, and the fast one %064b", parts[0], parts[1])
	}
}
