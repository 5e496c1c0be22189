package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/message"
)

// order publishes an urgent update at the post.
func (m *mesh) order(post int, text string) Cursor {
	var outcome Outcome
	var publisher PublisherID
	copy(publisher[:], text)
	m.nodes[post].ledger.Offer(m.now, Offer{Publisher: publisher, Counter: 1, Urgent: true, Body: []byte(text), Done: func(_ time.Duration, o Outcome) { outcome = o }})
	m.nodes[post].step()
	m.await("acceptance", time.Minute, func() bool { return outcome.Verdict == Accepted })
	return outcome.Cursor
}

// expectOrders follows a node's urgent updates until it has all that is accepted. It goes on past notices, and lists them too.
func (m *mesh) expectOrders(id int, cursor Cursor, want ...string) Cursor {
	m.t.Helper()
	var got []string
	progress := Progress{OnlyUrgent: true}
	m.await(fmt.Sprint("orders at node ", id), time.Minute, func() bool {
		updates, err := m.nodes[id].ledger.ReadPastNumber(&progress, 0, cursor, 2)
		m.nodes[id].step()
		if gap, ok := errors.AsType[*GapError](err); ok {
			got, cursor = append(got, "a hole"), gap.Resume
		} else if branch, ok := errors.AsType[*StrandedError](err); ok {
			got, cursor = append(got, map[bool]string{false: "a branch", true: "a void branch"}[branch.Void]), branch.Resume
		} else {
			must(m.t, err)
		}
		for _, u := range updates {
			got, cursor = append(got, string(u.Body)), u.Cursor
		}
		return progress.CaughtUp && len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		m.t.Fatalf("node %d gave %q, not %q", id, got, want)
	}
	return cursor
}

var longOrder = strings.Repeat("all crews leave sector 4. ", 40)

// ordersAmongHistory has four orders, of which node 4 has heard only the mark.
func ordersAmongHistory(t *testing.T) (m *mesh, packets []uint64) {
	m, p := shortOfRoom(t, chain, 0)
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 4 {
			return nil
		}
		return raw
	}
	for _, text := range []string{"first", "second", longOrder, "last"} {
		p.publish(300)
		m.order(0, text)
		packets = append(packets, m.nodes[0].ledger.mark.packets-1)
	}
	p.publish(300)
	m.run(3 * time.Second)
	return m, packets
}

func TestAnOrderCostsItsOwnPacketsAndNoOthers(t *testing.T) {
	m, _ := ordersAmongHistory(t)
	m.expectOrders(4, Cursor{}, "first", "second", longOrder, "last")
	if l := m.nodes[4].ledger; l.log.End() > 0 || m.told[message.KindParcel] > 50 {
		t.Errorf("the node fetched %d parcels, and its log ends at %d", m.told[message.KindParcel], l.log.End())
	}
}

func TestAReaderOfOrdersStartsAtAnyNumberThatItsNodeLacks(t *testing.T) {
	m, _ := ordersAmongHistory(t)
	all := []string{"first", "second", longOrder, "last"}
	for _, seq := range []uint64{300, 301, 602, 902, 903, 1203, 1204, 1400, 5000} {
		m.restart(4)
		m.expectOrders(4, Cursor{Seq: seq}, all[min(seq/301, 4):]...)
	}
}

func TestAReaderOfOrdersHearsOnlyOfHolesThatMayHaveOne(t *testing.T) {
	for name, c := range map[string]struct {
		order int
		back  uint64
		want  []string
	}{
		"beside an order":  {1, 1, []string{"first", "second", longOrder, "last"}},
		"an order":         {1, 0, []string{"first", "a hole", longOrder, "last"}},
		"the newest order": {3, 0, []string{"first", "second", longOrder, "a hole"}},
		"a piece of one":   {2, 3, []string{"first", "second", "a hole", "last"}},
	} {
		t.Run(name, func(t *testing.T) {
			m, packets := ordersAmongHistory(t)
			m.crash(0, 1, 2, 3)
			m.startAll()
			m.awaitState(0, StateAccepting)
			for _, n := range m.nodes[:4] {
				n.flip(packets[c.order] - c.back)
			}
			for _, id := range []int{4, 2, 0} {
				m.expectOrders(id, Cursor{}, c.want...)
			}
		})
	}
}

func TestAForgedOrderIsNotGiven(t *testing.T) {
	m, _ := ordersAmongHistory(t)
	forgeries := 0
	m.rewrite = func(_ int, raw []byte) []byte {
		if forged := strings.Replace(string(raw), "second", "forged", 1); forged != string(raw) && forgeries < 3 {
			forgeries++
			return []byte(forged)
		}
		return raw
	}
	if m.expectOrders(4, Cursor{}, "first", "second", longOrder, "last"); forgeries != 3 {
		t.Errorf("%d were sent", forgeries)
	}
}

func TestOrdersComeWithTheirBlocksWhereNobodyHasDigests(t *testing.T) {
	m, _ := ordersAmongHistory(t)
	digests := fetch.DigestsOf(m.status(0).Term)
	m.rewrite = func(_ int, raw []byte) []byte {
		if parcel, _, ok := message.Decode[message.Parcel](raw); ok && parcel.Term == digests {
			return message.Encode(message.Parcel{Term: digests, Number: parcel.Number}, []byte{filler})
		}
		return raw
	}
	m.expectOrders(4, Cursor{}, "first", "second", longOrder, "last")
}

func TestAStrandedOrderComesAgainAfterANotice(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.order(0, "shared")
	s.run(time.Second)
	s.partition(0, 1, 2)
	s.order(0, "stranded")
	cursor := s.expectOrders(1, Cursor{}, "shared", "stranded")
	s.takeOver(5)
	s.order(5, "at the spare")
	s.partition()
	s.expectOrders(1, cursor, "a branch", "at the spare", "stranded")
	s.expectOrders(4, Cursor{}, "shared", "at the spare", "stranded")
}

func TestAThiefsOrderIsTakenBack(t *testing.T) {
	s := threeIslands(t)
	s.takeOver(3)
	s.order(3, "from a thief")
	cursor := s.expectOrders(4, Cursor{}, "from a thief")
	s.takeOver(6)
	s.revokeAt(6, 3)
	s.run(time.Second)
	s.takeOver(6)
	s.order(6, "honest")
	s.crash(3)
	s.partition()
	s.expectOrders(4, cursor, "a void branch", "honest")
}
