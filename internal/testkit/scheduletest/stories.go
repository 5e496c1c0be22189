package scheduletest

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
)

// Ring links node i to node i+1, and the last to the post.
func Ring(t testing.TB, nodes int, pps float64, newPolicy NewPolicy) (*Mesh, []*Link) {
	m := New(t, nodes, newPolicy)
	links := make([]*Link, nodes)
	for i := range links {
		links[i] = m.Link(i, (i+1)%nodes, pps)
	}
	return m, links
}

// Delivers checks what any policy must do, however slowly: get every packet to every node.
func Delivers(t *testing.T, newPolicy NewPolicy) {
	const post, relay, far = 0, 1, 2
	for name, mishap := range map[string]func(*Mesh, []*Link){
		"heavy loss": func(_ *Mesh, links []*Link) {
			for _, l := range links {
				l.Loss = 0.3
			}
		},
		"a link goes silent": func(_ *Mesh, links []*Link) { links[post].Loss = 1 },
		"an empty disk":      func(m *Mesh, _ []*Link) { m.Restart(relay, 0) },
		"withdrawn packets": func(m *Mesh, _ []*Link) {
			m.Nodes[relay].Prefix -= 100
			m.Nodes[relay].Forged++
			m.Nodes[relay].Policy.Reset(m.Now)
		},
		"a neighbour has trimmed": func(m *Mesh, _ []*Link) {
			m.Nodes[relay].Trimmed = m.Nodes[relay].Prefix
			m.Restart(far, 0)
		},
		"a neighbour cannot read": func(m *Mesh, _ []*Link) { m.Nodes[relay].Unreadable = true },
		"more than a window behind": func(m *Mesh, links []*Link) {
			for _, l := range links {
				l.PPS = 2000
			}
			m.Nodes[post].Prefix += 5000
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, links := Ring(t, 4, 400, newPolicy)
			m.Run(2*time.Second, 200)
			mishap(m, links)
			m.Run(2*time.Second, 200)
			if m.Run(8*time.Second, 0); m.Behind() != 0 {
				t.Errorf("a node still lacks %d packets", m.Behind())
			}
		})
	}
	t.Run("garbage", func(t *testing.T) { survivesGarbage(t, newPolicy) })
}

// survivesGarbage feeds a node spoilt copies of real reports, then lets its neighbour speak again.
func survivesGarbage(t *testing.T, newPolicy NewPolicy) {
	m, _ := Ring(t, 3, 400, newPolicy)
	random, victim := rand.New(rand.NewPCG(3, 4)), m.Nodes[1].Policy
	for range 500 {
		m.Run(2*time.Millisecond, 500)
		report := m.Nodes[2].Policy.Report(m.Now, 0, make([]byte, 0, schedule.MaxReport))
		report[random.IntN(len(report))] = byte(random.Uint32())
		victim.Reported(m.Now, 1, report[:len(report)-random.IntN(2)])
		for _, data := range [][]byte{nil, {0x80}, {5}, {0xff, 0xff, 0xff, 0x7f, 1}} {
			if victim.Received(m.Now, 1, data) {
				t.Fatalf("% x was taken for a packet", data)
			}
		}
	}
	if m.Run(4*time.Second, 0); m.Behind() != 0 {
		t.Errorf("a node still lacks %d packets", m.Behind())
	}
}
