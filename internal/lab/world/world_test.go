package world

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

func parse(t testing.TB, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// scattered is a site of that many nodes, about 200 m apart.
func scattered(t testing.TB, nodes int, events string) *scenario.Scenario {
	s := parse(t, `{duration: 1m, nodes: 4, positions: [[0,0],[0,0],[0,0],[0,0]], events: [`+events+`]}`)
	random, side := rand.New(rand.NewPCG(1, 2)), 200*math.Sqrt(float64(nodes))
	for s.Nodes = nodes; len(s.Positions) < nodes; {
		s.Positions = append(s.Positions, scenario.Point{side * (random.Float64() - 0.5), side * (random.Float64() - 0.5)})
	}
	return s
}

func TestLinksPartitionsAndStates(t *testing.T) {
	w := New(parse(t, `{duration: 1m, nodes: 3, radio: {loss: 0.1}, links: [[1, 0, 400], [1, 2, 100]], events: [
		{at: 1s, do: link, a: 2, b: 0, pps: 50, loss: 0.5},
		{at: 2s, do: partition, nodes: [0]},
		{at: 3s, do: link, a: 0, b: 2, pps: 60},
		{at: 4s, do: partition, nodes: [1]},
		{at: 5s, do: link, a: 1, b: 2, pps: 0},
		{at: 6s, do: heal},
		{at: 7s, do: crash, nodes: [1]}, {at: 7s, do: pause, nodes: [1, 2]}, {at: 7s, do: resume, nodes: [1]},
		{at: 7s, do: promote, spare: 2},
		{at: 9s, do: snapshot, nodes: [1]}]}`))
	for second, want := range []string{
		"[]", "[{0 2 50 0.5}]", "[{0 1 0 0.1} {0 2 0 0.5}]", "[]", "[{1 2 0 0.1} {0 2 60 0.5}]", "[]", "[{0 1 400 0.1}]", "[]",
	} {
		if got := fmt.Sprint(w.Advance(time.Duration(second) * time.Second)); got != want {
			t.Errorf("at %ds: %s, want %s", second, got, want)
		}
	}
	if got := fmt.Sprint(w.Reach(0), w.Pair(1, 2)); got != "[{1 400 0.1} {2 60 0.5}] {2 0 0}" {
		t.Error(got)
	}
	if w.State(0) != Running || w.State(1) != Down || w.State(2) != Paused || w.Post() != 2 || w.Settled() != 7*time.Second {
		t.Errorf("states %v, post %d, settled at %v", w.states, w.Post(), w.Settled())
	}
}

func TestReachFollowsMovesAsABruteForceSearchDoes(t *testing.T) {
	s := scattered(t, 200, `
		{at: 500ms, do: move, nodes: [1, 2], by: [3000, -4000], speed: 500},
		{at: 3s, do: move, nodes: [2, 3], by: [-2000, 0], speed: 1000},
		{at: 4s, do: link, a: 0, b: 1, pps: 77}`)
	w := New(s)
	for now := time.Duration(0); now < 13*time.Second; now += time.Second {
		w.Advance(now)
		for a := range s.Nodes {
			for b := range s.Nodes {
				want := s.Radio.RateAt(math.Hypot(w.Position(a)[0]-w.Position(b)[0], w.Position(a)[1]-w.Position(b)[1]))
				if a == b {
					want = 0
				} else if a+b == 1 && now >= 4*time.Second {
					want = 77
				}
				if got := w.Pair(a, b).PPS; math.Abs(got-want) > 1e-9 {
					t.Fatalf("at %v, %d and %d have %v, want %v", now, a, b, got, want)
				}
			}
		}
	}
	if w.Position(1) != (scenario.Point{3000, -4000}) || w.Position(2) != (scenario.Point{750 - 2000, -1000}) {
		t.Errorf("they end at %v and %v", w.Position(1), w.Position(2))
	}
	if w.Settled() != 11*time.Second || w.Next() != scenario.Never {
		t.Errorf("settled at %v, next at %v", w.Settled(), w.Next())
	}
}

func TestChurnKeepsToItsShareAndBoundsAndEnds(t *testing.T) {
	s := scattered(t, 150, `{at: 1s, do: churn, for: 20500ms, share: 0.1}`)
	w, still := New(s), New(s)
	var outages, redraws, chances float64
	outSince := map[[2]int]time.Duration{}
	for now := w.Next(); now != scenario.Never; now = w.Next() {
		if now < w.Settled() {
			chances += float64(len(w.pairs) - len(outSince))
		}
		for _, c := range w.Advance(now) {
			pair, base := [2]int{c.A, c.B}, still.Pair(c.A, c.B).PPS
			since, wasOut := outSince[pair]
			switch delete(outSince, pair); {
			case c.PPS == 0:
				outSince[pair] = now
				outages++
			case wasOut && (now-since > 5*time.Second || now-since < time.Second && now != w.Settled()):
				t.Fatalf("%v was out for %v", pair, now-since)
			case c.PPS < max(40, base/2) || c.PPS > min(400, base*1.5):
				t.Fatalf("%v went from %v to %v", pair, base, c.PPS)
			case !wasOut:
				redraws++
			}
		}
	}
	// A redraw that stays at a bound shows no change.
	if outages /= chances; math.Abs(outages-0.05) > 0.003 || redraws/chances < 0.04 || redraws/chances > 0.053 {
		t.Errorf("each second %.4f went out and %.4f changed rate", outages, redraws/chances)
	}
	if len(outSince) > 0 || w.Settled() != 21500*time.Millisecond {
		t.Errorf("%d pairs are still out at %v", len(outSince), w.Settled())
	}

	jumped := New(s)
	jumped.Advance(time.Hour)
	if !reflect.DeepEqual(jumped.reach, w.reach) {
		t.Error("one long Advance ends in another world than many short ones")
	}
}

func BenchmarkMinuteOfChurnAt10000Nodes(b *testing.B) {
	s := scattered(b, 10_000, `{at: 0s, do: churn, for: 1m, share: 0.05}`)
	for b.Loop() {
		New(s).Advance(time.Minute)
	}
}
