package sim

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/seal"
	"tidecast/internal/protocol/wire"
)

// Node 3 forges. It is the only way to nodes 4 to 6 until 10 s, when honest links come into reach.
const (
	forger      = 3
	forgingFrom = 5 * time.Second
	forgingTo   = 15 * time.Second
	forgeable   = "nodes: 7, duration: 42s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: 100, bytes: 200}, {at: 40s, pps: 0}], " +
		"links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [3,4,%[1]d], [3,5,%[1]d], [4,5,400], [4,6,400], [5,6,400]], " +
		"events: [{at: 10s, do: link, a: 1, b: 6, pps: %[1]d}, {at: 10s, do: link, a: 2, b: 6, pps: %[1]d}, %[2]s]"
)

// forgeries change a frame's data, which is a block's index, a packet's place or a mixture's mark, and the rest.
var forgeries = map[string]func(data []byte, draw uint64){
	"every payload": func(data []byte, draw uint64) { data[len(data)/2] ^= byte(draw) | 1 },
	"a rare bit": func(data []byte, draw uint64) {
		if draw%50 == 0 {
			data[len(data)/2] ^= 1
		}
	},
	"headers and coefficients": func(data []byte, draw uint64) { data[draw%6] ^= 1 << (draw >> 8 % 6) },
	"noise":                    func(data []byte, draw uint64) { scenario.Payload(data[:2], 0, draw, len(data)-2) },
}

// forging changes the forger's data for a time. The stand-in cipher does not cover a frame's body, so
// the receiver takes it as sealed by a member.
func forging(forge func(data []byte, draw uint64), until time.Duration) Tamper {
	return func(m *air.Message) bool {
		var f wire.Frame
		if m.From == forger && m.At >= forgingFrom && m.At < until && len(m.Frame) > seal.Overhead &&
			f.Decode(m.Frame[seal.Header:len(m.Frame)-(seal.Overhead-seal.Header)]) == nil && len(f.Data) > 6 {
			forge(f.Data, scenario.Draw(0, scenario.ForFaults, uint64(m.To), uint64(m.At)))
		}
		return true
	}
}

func revokeForger(t *testing.T, run *Sim) {
	t.Helper()
	authority := run.hosts[0].identity.Post.Authority()
	post, now := run.Node(0)
	if err := post.Ledger().Revoke(now, authority.Revoke(run.hosts[forger].identity.ID)); err != nil {
		t.Fatal(err)
	}
}

// outlastForger has the forger stop at forgingTo, or go on and be revoked then.
func outlastForger(t *testing.T, pps int, forge func(data []byte, draw uint64), revoked bool) {
	t.Helper()
	event, until := "", forgingTo
	if revoked {
		// The checker knows nothing of revocation, so the forger dies before the end.
		event, until = "{at: 41s, do: crash, nodes: [3]}", scenario.Never
	}
	var plain, mixed int
	run := start(t, fmt.Sprintf(forgeable, pps, event), Options{StandIn: true, Workers: 1, Tamper: forging(func(data []byte, draw uint64) {
		if data[1] < packet.BlockSize {
			plain++
		} else {
			mixed++
		}
		forge(data, draw)
	}, until)})
	runUntil(t, run, forgingFrom.Seconds())
	t.Logf("node 4 got %d of 1,000 updates during the forgery", gained(t, run, 4, forgingTo.Seconds()))
	noticed := func(node int) bool {
		victim, now := run.Node(node)
		return victim.Ledger().Status(now).Forged > 0
	}
	if !noticed(4) && !noticed(5) || pps < 100 && mixed < 100 || pps > 100 && plain < 100 {
		t.Fatalf("the forgery was not met as meant: %d packets and %d mixtures", plain, mixed)
	}
	if revoked {
		revokeForger(t, run)
	}
	runUntil(t, run, 40)
	for node := 4; node < 7; node++ {
		if got := run.Cursor(node).Seq; got < 3900 {
			t.Errorf("25 s after the forgery, node %d has %d of the 4,000 updates offered", node, got)
		}
	}
	keepsPromises(t, run, 4000)
}

func TestAMemberThatForgesFoolsNobodyAndTheMeshRecovers(t *testing.T) {
	t.Parallel()
	for _, pps := range []int{400, 80} { // the stream fits a link and travels plain, or does not and is mixed
		for name, forge := range forgeries {
			t.Run(fmt.Sprintf("%s at %d", name, pps), func(t *testing.T) { outlastForger(t, pps, forge, false) })
		}
		t.Run(fmt.Sprintf("revoked at %d", pps), func(t *testing.T) { outlastForger(t, pps, forgeries["every payload"], true) })
	}
}
