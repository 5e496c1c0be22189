package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/longtest"
)

// Node 4 is sent no packet but those that it asks for. The post restarts now and then, so that an order and its end are of different terms.
func TestAReaderWithEndsGetsEveryUpdateThatEndsAnUrgentOneAndFewOthers(t *testing.T) {
	for seed := range longtest.Seeds[uint64](12) {
		r := rand.New(rand.NewPCG(seed, 0))
		m, p := shortOfRoom(t, chain, 0)
		m.tamper = func(_, to int, _ uint64, raw []byte) []byte { return map[bool][]byte{false: raw}[to == 4] }
		m.awaitState(0, StateAccepting)
		var urgent, needed []string
		isUrgent, routine := map[string]bool{}, 0
		for n := range 60 {
			label, body := packet.Label{Subject: fmt.Sprint(r.IntN(6)), Removes: r.IntN(3) == 0}, fmt.Sprint(n)
			offer := Offer{Counter: 1, Urgent: r.IntN(4) == 0, Body: []byte(body)}
			if n%25 == 0 {
				label.Subject = packet.EndedPrefix + Name{byte(n)}.String()
			}
			if offer.Urgent {
				urgent = append(urgent, body)
			}
			if offer.Urgent || isUrgent[label.Subject] || n%25 == 0 {
				needed = append(needed, body)
			} else {
				routine++
			}
			copy(offer.Publisher[:], "p"+body)
			offer.Label, isUrgent[label.Subject] = label, offer.Urgent && !label.Removes
			(&story{mesh: m}).say(0, offer)
			if p.publish(r.Uint64N(40)); r.IntN(20) == 0 {
				m.crash(0)
				m.start(0)
				m.awaitState(0, StateAccepting)
			}
		}
		m.run(3 * time.Second)
		m.expectOrders(4, Cursor{}, urgent...)
		var got []string
		progress, cursor := Progress{OnlyUrgent: true, WithEnds: true}, Cursor{}
		m.await("the ends", time.Minute, func() bool {
			updates, err := m.nodes[4].ledger.ReadPastNumber(&progress, 0, cursor, 8)
			must(t, err)
			for _, u := range updates {
				got, cursor = append(got, string(u.Body)), u.Cursor
			}
			m.nodes[4].step()
			return progress.CaughtUp
		})
		if slices.ContainsFunc(needed, func(body string) bool { return !slices.Contains(got, body) }) || len(got) > len(needed)+routine/2 {
			t.Errorf("with the seed %d it got %q, and needs %q", seed, got, needed)
		}
	}
}
