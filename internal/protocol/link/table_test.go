package link

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
)

var tableSeeds = flag.Uint64("table", 0, "print the meter's errors on every radio, over this many seeds")

func eachRadio(visit func(name string, kind scenario.Radio)) {
	all := radios()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		visit(name, all[name])
	}
}

func TestPrintTables(t *testing.T) {
	if *tableSeeds == 0 {
		t.Skip("needs -table")
	}
	const warmUp, span = 20 * time.Second, 40 * time.Second
	for _, c := range []struct {
		title   string
		prepare func(*rig)
		bytes   float64
	}{
		{"flat out one way", func(r *rig) { r.stations[0].load = flatOut }, 0},
		{"flat out both ways", func(r *rig) { r.stations[0].load, r.stations[1].load = flatOut, flatOut }, 0},
		{"flat out, by the byte, a third of frames short", func(r *rig) { r.stations[0].load, r.stations[0].bareShare = flatOut, 0.3 }, 1},
		{"flat out, both ends stalling for up to 20 ms in each 100", func(r *rig) { r.stations[0].load = flatOut; r.stall(100*ms, 20*ms) }, 0},
		{"a fifth full", func(r *rig) { r.stations[0].load = r.rate / 5 }, 0},
		{"a fifth full, stalling", func(r *rig) { r.stations[0].load = r.rate / 5; r.stall(100*ms, 20*ms) }, 0},
		{"idle", func(*rig) {}, 0},
	} {
		fmt.Printf("\n%s\nradio   rate | error at 2 s: median worst | later: median   p99 worst |   busy wait ms drops | loss known ms wrongly | frames/s back\n", c.title)
		eachRadio(func(name string, kind scenario.Radio) {
			for _, rate := range []float64{40, 130, 400} {
				var all, early tally
				back := 0
				kind.ByteShare = c.bytes
				for seed := range *tableSeeds {
					r := newRig(t, kind, rate, seed)
					c.prepare(r)
					first := r.run(2 * time.Second)
					early.errors = append(early.errors, first.errors[len(first.errors)-1])
					all.dropped += first.dropped + r.run(warmUp).dropped
					all.add(r.run(span))
					back += r.stations[1].bare
				}
				total := span.Seconds() * float64(*tableSeeds)
				fmt.Printf("%-7s %4.0f | %20.3f %5.3f | %13.3f %5.3f %5.3f | %6.4f %7.1f %5d | %13.0f %7.4f | %13.1f\n",
					name, rate, early.errorAt(0.5), early.errorAt(1), all.errorAt(0.5), all.errorAt(0.99), all.errorAt(1),
					all.busy.Seconds()/total, all.wait().Seconds()*1000, all.dropped,
					all.lossNews.Seconds()*1000/float64(max(all.lost, 1)), float64(all.wronglyLost)/float64(all.settled), float64(back)/total)
			}
		})
	}
	printChanges(t)
}

func printChanges(t *testing.T) {
	rates := []float64{400, 40, 400, 200, 300, 330, 100, 60, 80}
	for _, load := range [][2]float64{{flatOut, 0}, {flatOut, flatOut}, {20, 0}, {0, 0}} {
		fmt.Printf("\nseconds until within 10%% after each change, median/worst, at loads %.3g\n%8s%9.0f | then busy, wait ms\n", load, "", rates[1:])
		eachRadio(func(name string, kind scenario.Radio) {
			times := make([][]float64, len(rates)-1)
			var after tally
			for seed := range *tableSeeds {
				r := newRig(t, kind, rates[0], seed)
				r.stations[0].load, r.stations[1].load = load[0], load[1]
				r.run(20 * time.Second)
				for i, rate := range rates[1:] {
					r.tune(rate, kind.Loss)
					times[i] = append(times[i], r.run(5*time.Second).settledAfter(0.1).Seconds())
					after.add(r.run(5 * time.Second))
				}
			}
			fmt.Printf("%-8s", name)
			for _, each := range times {
				slices.Sort(each)
				fmt.Printf(" %4.1f/%4.1f", each[len(each)/2], each[len(each)-1])
			}
			fmt.Printf("  | %.4f %.1f\n", after.busy.Seconds()/5/float64(len(times))/float64(*tableSeeds), after.wait().Seconds()*1000)
		})
	}
}

func (r *rig) stall(every, longest time.Duration) {
	for _, s := range r.stations {
		s.stallEvery, s.longestStall = every, longest
	}
}
