package medium

import (
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/host/udp"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/cluster/tether"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/porttest"
)

// toy is a node that accepts every link and notes what it is told.
type toy struct {
	mu      sync.Mutex
	modem   *tether.Modem
	socket  *udp.Socket
	beacon  string
	linked  bool
	frames  int
	arrived time.Time
}

func (n *toy) Asked(_ time.Duration, peer radio.Addr) { n.modem.Answer(peer, true) }
func (n *toy) Linked(time.Duration, radio.Addr)       { n.linked = true }
func (n *toy) Unlinked(time.Duration, radio.Addr)     { n.linked = false }
func (n *toy) Receive(time.Duration, radio.Addr, []byte) {
	n.frames, n.arrived = n.frames+1, time.Now()
}

func (n *toy) Scan(_ time.Duration, inReach []radio.Sighting) {
	for _, sighting := range inReach {
		n.beacon = string(sighting.Beacon)
	}
}

func (n *toy) do(act func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	act()
	n.modem.Wake(0, n)
	n.socket.Flush()
}

func (n *toy) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for held, began := false, time.Now(); !held; time.Sleep(5 * time.Millisecond) {
		if n.do(func() { held = holds() }); time.Since(began) > 30*time.Second {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func attach(t *testing.T, m *Medium, node int) *toy {
	t.Helper()
	address, err := m.Attach(node)
	if err != nil {
		t.Fatal(err)
	}
	n := &toy{}
	if n.socket, err = udp.Listen("127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	n.modem = tether.NewModem(n.socket, address)
	t.Cleanup(func() { _ = n.socket.Close() })
	go n.socket.Serve(func(arrivals []udp.Arrival) {
		n.do(func() {
			for _, a := range arrivals {
				n.modem.Datagram(0, a.From, a.Datagram, n)
			}
		})
	})
	n.do(func() { n.modem.SetBeacon([]byte{'a' + byte(node)}) })
	return n
}

func pair(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("{duration: 1h, nodes: 2, radio: {connect_time: 200ms}, links: [[0, 1, 100]]}"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func start(t *testing.T, config Config, zero time.Time) (*Medium, *record.Recorder) {
	t.Helper()
	m, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	recorder := record.NewRecorder(record.Meta{Nodes: 2})
	m.Start(func() time.Duration { return time.Since(zero) }, recorder)
	return m, recorder
}

func link(t *testing.T, from, to *toy) {
	t.Helper()
	from.await(t, "a beacon", func() bool { return from.beacon == "b" })
	from.await(t, "a link", func() bool { from.modem.Dial(1); return from.linked })
	to.await(t, "the link's other end", func() bool { return to.linked })
}

// send puts all its frames in one datagram.
func send(from *toy, frames int) {
	from.do(func() {
		for range frames {
			from.modem.Send(1, []byte("frame"))
		}
	})
}

// burst links two nodes and sends more than the queue holds.
func burst(t *testing.T, from, to *toy) {
	t.Helper()
	link(t, from, to)
	sent := time.Now()
	send(from, 100)
	to.await(t, "a queue of frames", func() bool { return to.frames >= air.QueueLength })
	time.Sleep(100 * time.Millisecond)
	to.do(func() {
		if took := to.arrived.Sub(sent); to.frames != air.QueueLength || took < 300*time.Millisecond {
			t.Errorf("%d frames crossed a link of 100 a second in %v", to.frames, took)
		}
	})
}

func TestOneBoxEnforcesAndCountsTheRate(t *testing.T) {
	t.Parallel()
	m, recorder := start(t, Config{Scenario: pair(t), BoxOf: []int{0, 0}}, time.Now())
	defer m.Close()
	from := attach(t, m, 0)
	burst(t, from, attach(t, m, 1))
	counted := 0
	from.await(t, "the count", func() bool {
		for _, row := range recorder.Take().Traffic {
			counted += row.Frames
		}
		return counted == air.QueueLength
	})
}

func boxAddress(t *testing.T) netip.AddrPort { return netip.MustParseAddrPort(porttest.Reserve(t)) }

func TestTwoBoxesWhoseClocksDisagree(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	config := Config{Scenario: pair(t), BoxOf: []int{0, 1}, Boxes: []netip.AddrPort{boxAddress(t), boxAddress(t)}, RunID: 7}
	near, recorder := start(t, config, time.Now())
	defer near.Close()
	config.Box = 1
	far, _ := start(t, config, time.Now().Add(-time.Minute))
	from := attach(t, near, 0)
	burst(t, from, attach(t, far, 1))

	far.Share(Progress{Highest: 42})
	from.await(t, "the other box's progress", func() bool { return near.Share(Progress{}).Highest == 42 })
	far.Close()
	recorder.Take()
	from.await(t, "the record of its silence", func() bool {
		return slices.ContainsFunc(recorder.Take().Faults, func(f record.Fault) bool { return f.Kind == record.Unheard && f.Node == 1 })
	})
}

func TestAStallShowsInTheHealth(t *testing.T) {
	t.Parallel()
	m, _ := start(t, Config{Scenario: pair(t), BoxOf: []int{0, 0}}, time.Now())
	defer m.Close()
	ask(m.loops[0], func() bool { time.Sleep(300 * time.Millisecond); return true })
	if health := m.TakeHealth(time.Second); health.Late < 250*time.Millisecond || health.Stalled < 250*time.Millisecond {
		t.Errorf("after a stall of 300 ms: %+v", health)
	}
}

func TestALinkGoesOnWhileItsBoxIsStalled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says when a datagram arrived")
	}
	t.Parallel()
	m, _ := start(t, Config{Scenario: pair(t), BoxOf: []int{0, 0}}, time.Now())
	defer m.Close()
	from, to := attach(t, m, 0), attach(t, m, 1)
	link(t, from, to)
	// Read together, the two bursts would overflow the queue. The link had time for 5 frames between them.
	ask(m.loops[0], func() bool {
		send(from, air.QueueLength)
		time.Sleep(55 * time.Millisecond)
		send(from, 5)
		return true
	})
	to.await(t, "every frame", func() bool { return to.frames == air.QueueLength+5 })
}

func FuzzOtherBoxes(f *testing.F) {
	header := order.AppendUint32(order.AppendUint64(nil, 7), 1)
	message := (&air.Message{From: 1, Kind: air.Ask}).Append(nil)
	f.Add(append([]byte{11: 0, 12: messageEntry, 13: air.HeaderSize, 14: 0}, message...))
	f.Add([]byte{11: 0, 12: beaconEntry, 13: 5, 15: 1, 19: 'x'})
	f.Fuzz(func(t *testing.T, rest []byte) {
		address := netip.MustParseAddrPort("127.0.0.1:0")
		m, err := Open(Config{Scenario: pair(t), BoxOf: []int{0, 1}, Boxes: []netip.AddrPort{address, address}, RunID: 7})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		m.trunk.receive(append(slices.Clip(header), rest...), 0)
		for _, waiting := range m.loops[0].due.waiting {
			if waiting.From != 1 || waiting.To != 0 {
				t.Errorf("took a message from %d to %d", waiting.From, waiting.To)
			}
		}
	})
}
