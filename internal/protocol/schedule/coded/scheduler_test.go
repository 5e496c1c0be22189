package coded

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/schedule"
)

// memory is a store with no holes.
type memory struct{ packets [][]byte }

func (m *memory) Missing(from uint64) uint64 { return max(from, uint64(len(m.packets))) }
func (m *memory) Floor() uint64              { return 0 }

func (m *memory) Packet(n uint64, into []byte) []byte { return append(into, m.packets[n]...) }

func (m *memory) Put(_ time.Duration, n uint64, packet []byte) {
	if n == uint64(len(m.packets)) {
		m.packets = append(m.packets, bytes.Clone(packet))
	}
}

func newEnd(packets int, seed uint64) (*Scheduler, *memory) {
	store := &memory{}
	for n := range packets {
		store.packets = append(store.packets, fmt.Append(nil, "packet ", n))
	}
	s := New(0, schedule.Config{
		Store: store, MaxPacket: 32, Random: rand.New(rand.NewPCG(seed, 0)),
		View: &schedule.View{Head: 3000, Pace: 300, Links: []schedule.LinkView{{Goodput: 100}, {Goodput: 100}}},
	})
	s.Joined(0, 0)
	s.Joined(0, 1)
	return s, store
}

// exchange is one report and one symbol between port 0 of both.
func exchange(t *testing.T, now time.Duration, sender, receiver *Scheduler, fate link.Fate) (useful bool) {
	t.Helper()
	report := receiver.Report(now, 0, nil)
	if len(report) > schedule.MaxReport {
		t.Fatalf("a report of %d bytes", len(report))
	}
	sender.Reported(now, 0, report)
	sender.Step(now)
	data, tag := sender.Next(now, 0, nil)
	if tag == 0 {
		return false
	}
	useful = fate != link.Lost && receiver.Received(now, 0, data)
	sender.Settled(now, 0, tag, fate)
	receiver.Step(now)
	return useful
}

func TestHistoryCrossesALossyLinkWithHardlyARepeat(t *testing.T) {
	sender, want := newEnd(3000, 1)
	receiver, got := newEnd(70, 2)
	arrived := 0
	for frame := 0; len(got.packets) < len(want.packets); frame++ {
		fate := link.Arrived
		if arrived++; frame%7 == 0 {
			fate, arrived = link.Lost, arrived-1
		}
		if exchange(t, time.Duration(frame)*10*time.Millisecond, sender, receiver, fate); arrived > 2950 {
			t.Fatalf("%d frames brought only %d packets", arrived, len(got.packets)-70)
		}
	}
	for n := range want.packets {
		if !bytes.Equal(got.packets[n], want.packets[n]) {
			t.Fatalf("packet %d is %q", n, got.packets[n])
		}
	}
}

func TestAfterAForgeryOnlyPeersWithTheWholeBlockAreBelieved(t *testing.T) {
	for held, believed := range map[int]bool{40: false, 100: true} {
		sender, _ := newEnd(held, 1)
		receiver, _ := newEnd(0, 2)
		receiver.Reset(0, true)
		receiver.Reported(0, 0, sender.Report(0, 0, nil))
		if got := exchange(t, 0, sender, receiver, link.Arrived); got != believed {
			t.Errorf("a symbol from a peer with %d packets was taken: %v", held, got)
		}
	}
}

func FuzzPeer(f *testing.F) {
	f.Add([]byte{flagEager, 0, 0, 1, 3, 200}, []byte{1, mixtureMark, 2, 9, 9, 1, 0, 7})
	f.Add([]byte{flagEager | flagStarved | flagTwoLanes, 1, 1, 0, 99, 0, 1, 64, 0}, []byte{1, 63, 1})
	f.Fuzz(func(t *testing.T, report, data []byte) {
		s, store := newEnd(70, 1)
		for now := time.Duration(0); now < time.Second; now += 100 * time.Millisecond {
			s.Reported(now, 0, report)
			s.Received(now, 0, data)
			s.Step(now)
			if out, _ := s.Next(now, 0, nil); len(out) > schedule.MaxData || len(s.Report(now, 1, nil)) > schedule.MaxReport {
				t.Fatal("too long for a frame")
			}
		}
		if string(store.packets[69]) != "packet 69" {
			t.Fatal("a held packet changed")
		}
	})
}
