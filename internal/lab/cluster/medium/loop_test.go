package medium

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// startApart gives each node a loop of its own.
func startApart(t *testing.T, config Config) *Medium {
	t.Helper()
	m, err := open(config, 1)
	if err != nil {
		t.Fatal(err)
	}
	zero := time.Now()
	m.Start(func() time.Duration { return time.Since(zero) }, record.NewRecorder(record.Meta{Nodes: config.Scenario.Nodes}))
	t.Cleanup(m.Close)
	return m
}

func TestALinkBetweenLoopsKeepsItsRate(t *testing.T) {
	t.Parallel()
	m := startApart(t, Config{Scenario: pair(t), BoxOf: []int{0, 0}})
	if m.Threads() != 2 {
		t.Fatalf("there are %d loops", m.Threads())
	}
	burst(t, attach(t, m, 0), attach(t, m, 1))
}

func TestALoopThatIsNotTheFirstReachesOtherBoxes(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte("{duration: 1h, nodes: 3, radio: {connect_time: 200ms}, links: [[2, 1, 100]]}"))
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Scenario: s, BoxOf: []int{0, 1, 0}, Boxes: []netip.AddrPort{boxAddress(t), boxAddress(t)}, RunID: 7}
	near := startApart(t, config)
	config.Box = 1
	to := attach(t, startApart(t, config), 1)
	burst(t, attach(t, near, 2), to)
	to.await(t, "the beacon from the second loop", func() bool { return to.beacon == "c" })
}

func TestAStallInAnyLoopShowsInTheHealth(t *testing.T) {
	t.Parallel()
	m := startApart(t, Config{Scenario: pair(t), BoxOf: []int{0, 0}})
	for _, l := range m.loops {
		ask(l, func() bool { time.Sleep(300 * time.Millisecond); return true })
		if health := m.TakeHealth(time.Second); health.Late < 250*time.Millisecond {
			t.Errorf("after a stall of 300 ms in loop %d: %+v", l.index, health)
		}
	}
}

func TestLoopsGetEvenSharesAndWholeChannels(t *testing.T) {
	for site, want := range map[string][][]int{
		"links: [[0, 1, 100]]": {{0, 1, 2}, {3, 4, 5}, {6, 7}},
		"links: [[0, 1, 100]], cells: [{nodes: [1, 7], pps: 100}, {nodes: [4, 6], pps: 100}, {nodes: [6, 7], pps: 100}]": {{0, 2, 3}, {1, 4, 6, 7}, {5}},
		"links: [[0, 1, 100]], radio: {channel: {pps: 100}}":                                                             {{0, 1, 2, 3, 4, 5, 6, 7}},
	} {
		s, err := scenario.Parse([]byte("{duration: 1h, nodes: 8, " + site + "}"))
		if err != nil {
			t.Fatal(err)
		}
		if got := (Config{Scenario: s, BoxOf: make([]int, 8)}).share(3); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, want %v", site, got, want)
		}
	}
}
