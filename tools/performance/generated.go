package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/cpuid/v2"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/layout"
)

// runLength is long enough for 40 s of a run to be judged.
const runLength = 100 * time.Second

var (
	unlimited = scenario.Load{Max: true, LeastBytes: packet.Capacity, MostBytes: packet.Capacity}
	target    = steadily(0, 300)
)

func steadily(at time.Duration, pps float64) scenario.Load {
	return scenario.Load{At: at, PPS: pps, LeastBytes: packet.Capacity, MostBytes: packet.Capacity}
}

// generate lays out a fresh site.
func generate(kind string, nodes int, seed uint64, loss float64, load ...scenario.Load) (job, error) {
	s := scenario.New()
	s.Name, s.Nodes, s.Duration, s.Load = fmt.Sprintf("%s-%d", kind, nodes), nodes, runLength, load
	s.Layout, s.Radio.Loss, s.Radio.Jitter = &layout.Spec{Kind: kind}, loss, 2*time.Millisecond
	return job{Scenario: s, policy: defaultPolicy}, s.Reseed(seed)
}

var (
	sweepKinds = []string{"even", "crews", "river", "corridor", "shelter"}
	sweepLoss  = []float64{0, 0.01, 0.05, 0.1}
)

// unevenLoad is spells of 1 to 8 s: one in eight silent, one in eight a burst, and the rest up to 300 packets/s.
func unevenLoad(seed uint64) (load []scenario.Load) {
	random := rand.New(rand.NewPCG(seed, 0))
	for at := time.Duration(0); at < runLength; at += time.Duration(1+random.IntN(8)) * time.Second {
		switch random.IntN(8) {
		case 0:
			load = append(load, steadily(at, 0))
		case 1:
			load = append(load, steadily(at, 900))
			at += time.Second
			fallthrough
		default:
			load = append(load, steadily(at, float64(30+random.IntN(271))))
		}
	}
	return load
}

func sweepSection(l *lab) (string, error) {
	var jobs []job
	for k, kind := range sweepKinds {
		for i := range 2 * l.seeds {
			seed, load := l.firstSeed+uint64(len(jobs)), []scenario.Load{unlimited}
			if i >= l.seeds {
				load = unevenLoad(seed)
			}
			j, err := generate(kind, l.sweepNodes, seed, sweepLoss[(k+i)%len(sweepLoss)], load...)
			if err != nil {
				return "", err
			}
			jobs = append(jobs, j)
		}
	}
	outcomes, err := l.runAll(jobs)
	if err != nil {
		return "", err
	}
	t := newTable("site", "load", "worst share", "its seed, loss", "worst p99", "its seed, loss", "runs that kept every promise")
	breaches := newTable("site", "load", "seed, loss", "promises")
	kept := 0
	name := func(i int) string { return fmt.Sprintf("%d, %g%%", jobs[i].Seed, 100*jobs[i].Radio.Loss) }
	for first := 0; first < len(jobs); first += l.seeds {
		kind, load := jobs[first].Layout.Kind, []string{"flat out", "uneven"}[first/l.seeds%2]
		lowest, slowest, keptBefore := first, first, kept
		for i := first; i < first+l.seeds; i++ {
			// A run that could not be judged counts as the worst.
			if f := outcomes[i].figures(); math.IsNaN(f.ofCut) || f.ofCut < outcomes[lowest].figures().ofCut {
				lowest = i
			}
			if outcomes[i].figures().p99S > outcomes[slowest].figures().p99S {
				slowest = i
			}
			if outcomes[i].passed() {
				kept++
			} else {
				breaches.row(kind, load, name(i), outcomes[i].promises())
			}
		}
		t.row(kind, load, outcomes[lowest].figures().share(), name(lowest), outcomes[slowest].figures().p99(), name(slowest),
			fmt.Sprintf("%d of %d", kept-keptBefore, l.seeds))
	}
	pieces := []string{t.String(), fmt.Sprintf("%d of %d runs kept every promise.\n", kept, len(jobs))}
	if kept < len(jobs) {
		pieces = append(pieces, breaches.String())
	}
	flags := fmt.Sprintf("--sweep-nodes %d --seeds %d --first-seed %d", l.sweepNodes, l.seeds, l.firstSeed)
	return paragraphs(append(pieces, measuredWith("%s", flags))...), nil
}

func growthSection(l *lab) (string, error) {
	var jobs []job
	var sizes []float64
	var names []string
	for _, nodes := range slices.Sorted(slices.Values(l.growth)) {
		j, err := generate("spread", nodes, l.firstSeed, 0.01, target)
		if err != nil {
			return "", err
		}
		jobs, sizes, names = append(jobs, j), append(sizes, float64(nodes)), append(names, fmt.Sprint(nodes))
	}
	outcomes, err := l.runAll(jobs)
	if err != nil {
		return "", err
	}
	t := newTable("nodes", "cut", "share", "floor", "p99", "frames per delivery", "CPU per node", "memory per node", "promises")
	p99, floor := series{name: "p99"}, series{name: "floor"}
	for _, o := range outcomes {
		f, nodes := o.figures(), float64(o.Nodes)
		t.row(o.Nodes, f.cut(), f.share(), seconds(o.Whole.FloorS), f.p99(), o.frames(),
			fmt.Sprintf("%.2f%%", 100*o.CPU.Seconds()/o.Whole.EndS/nodes), fmt.Sprintf("%.2f MB", float64(o.Memory)/1e6/nodes), o.promises())
		if f.p99S >= check.Never {
			f.p99S = math.NaN()
		}
		p99.values, floor.values = append(p99.values, f.p99S), append(floor.values, o.Whole.FloorS)
	}
	picture, err := l.lines(chart{"growth", "Delay as the mesh grows", "nodes", "seconds", []series{p99, floor}}, sizes)
	flags := fmt.Sprintf("--growth %s --first-seed %d", strings.Join(names, ","), l.firstSeed)
	machine := fmt.Sprintf("The CPU was %s.\n", strings.TrimSpace(cpuid.CPU.BrandName))
	return paragraphs(t.String(), picture, measuredWith("%s", flags)+machine), err
}
