package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// TestRandomLivesMatchAModel interleaves calls, half-finished jobs and faults, and checks the log
// against a map, and its claims of durability against the disk.
func TestRandomLivesMatchAModel(t *testing.T) {
	for seed := range uint64(80) {
		m := &model{rig: newRig(t, seed), random: rand.New(rand.NewPCG(seed, 1)), packets: map[uint64][]byte{}}
		for step := range 150 {
			m.act(byte(step))
			if step%10 == 0 {
				m.check(seed)
			}
		}
		m.sim.SetFault(nil)
		m.sim.SetCapacity(0)
		m.wait(lastRetry)
		must(t, m.sync())
		m.cutPower()
		m.check(seed)
	}
}

const modelPackets = 400

type model struct {
	*rig
	random  *rand.Rand
	packets map[uint64][]byte
}

func (m *model) act(version byte) {
	from := m.random.Uint64N(modelPackets)
	to := min(modelPackets, from+1<<m.random.IntN(9))
	switch m.random.IntN(14) {
	case 0, 1, 2, 3:
		for n := from; n < to; n++ {
			if m.packets[n] == nil {
				m.packets[n] = sample(n, version)
			}
		}
		m.fill(from, to, version)
	case 4:
		maps.DeleteFunc(m.packets, func(n uint64, _ []byte) bool { return from <= n && n < to })
		m.Withdraw(m.now, from, to)
	case 5, 6:
		m.Sync(m.now, nil)
	case 7, 8: // the disk does a job, and the loop hears of it only after more calls
		if len(m.jobs) > 0 {
			err := m.jobs[0].work()
			m.jobs[0].work = func() error { return err }
		}
	case 9:
		if len(m.jobs) > 0 {
			m.step()
		}
	case 10:
		m.wait(time.Duration(m.random.IntN(3000)) * time.Millisecond)
	case 11:
		m.sim.SetFault(vfs.FailNth(vfs.OpWrite+vfs.Op(m.random.IntN(3)), 1+m.random.IntN(4), syscall.EIO))
	case 12:
		m.sim.SetCapacity(m.random.Int64N(2) * m.sim.Used())
	case 13:
		m.crash()
	}
}

// crash keeps what was synced, and adopts whatever else survived.
func (m *model) crash() {
	promised := append(Spans{}, m.synced...)
	if m.random.IntN(2) == 0 {
		m.cutPower()
	} else {
		m.reopen()
	}
	for n := range uint64(modelPackets) {
		got := m.Read(n, nil)
		if promised.has(n) && !bytes.Equal(got, m.packets[n]) {
			m.t.Fatalf("synced packet %d came back as %x", n, got)
		}
		m.packets[n] = got
	}
	equal(m.t, "the count of damage", m.Stats().Damaged, 0)
}

func (m *model) check(seed uint64) {
	durable, err := OpenReader(m.sim.Synced())
	must(m.t, err)
	for n := range uint64(modelPackets) {
		if got := m.Read(n, nil); !bytes.Equal(got, m.packets[n]) || (m.Missing(n) > n) != (got != nil) {
			m.t.Fatalf("seed %d: packet %d reads as %x, want %x", seed, n, got, m.packets[n])
		}
		if m.Unsynced(n) > n && !bytes.Equal(durable.Read(n, nil), m.packets[n]) {
			m.t.Fatalf("seed %d: packet %d is called synced but is not", seed, n)
		}
	}
}
