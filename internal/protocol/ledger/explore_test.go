package ledger

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/testkit/longtest"
)

var depth = flag.Int("depth", 2, "how many moves each explored sequence has at most")

// move is one coarse step of a story. It reports false if it does not apply.
type move struct {
	name string
	do   func(*story) bool
}

// diskMoves are what can befall a post in one camp and a spare in another.
var diskMoves = []move{
	{"publish", func(s *story) bool { return s.publishAt(0, 70) }},
	{"publish at the spare", func(s *story) bool { return s.publishAt(5, 70) }},
	{"wait", func(s *story) bool { s.run(3 * time.Second); return true }},
	{"split and promote", func(s *story) bool {
		whole := len(s.cut) == 0
		s.partition(0, 1, 2)
		return whole && s.takeOver(5)
	}},
	{"heal", func(s *story) bool { split := len(s.cut) > 0; s.partition(); s.run(2 * time.Second); return split }},
	{"restart the post", func(s *story) bool { s.powerLoss(0); s.start(0); s.run(time.Second); return true }},
	{"wipe the post", func(s *story) bool { return s.destroy(func() { s.wipe(0) }) }},
	{"wipe the witnesses", func(s *story) bool { return s.destroy(func() { s.wipe(1, 2) }) }},
	{"rot in the camp", func(s *story) bool { return s.destroy(func() { s.rot(10, 0, 1, 2) }) }},
	// What one bad bit at the post amounts to, once quotas have trimmed the tablets' copies.
	{"rot everywhere", func(s *story) bool { return s.destroy(func() { s.rot(10, 0, 1, 2, 3, 4, 5) }) }},
	{"fill the camp's disks", func(s *story) bool {
		for _, n := range s.nodes[:3] {
			n.disk.SetCapacity(max(1, n.disk.Used()))
		}
		return true
	}},
}

// islandMoves are what three islands can do, each with a possible post, once the first has accepted alone.
func islandMoves() (moves []move) {
	for i, name := range []string{"A", "B", "C"} {
		next := (i + 1) % 3
		moves = append(moves,
			move{"promote " + name, func(s *story) bool { return s.takeOver(3 * i) }},
			move{"publish at " + name, func(s *story) bool { return s.publishAt(3*i, 3) }},
			move{name + " meets the next", func(s *story) bool { s.meet(i, next); return true }})
	}
	return moves
}

// Each sequence ends with everything mended, and then each accepted update must be in the stream once.
func TestEverySequenceOfDiskMoves(t *testing.T) {
	longtest.Only(t)
	explore(t, *depth, diskMoves, func(t testing.TB) *story { return newStory(t, twoCamps, 5) })
}

func TestEverySequenceOfIslandMoves(t *testing.T) {
	longtest.Only(t)
	explore(t, *depth, islandMoves(), func(t testing.TB) *story {
		s := threeIslands(t)
		s.takeOver(3)
		return s
	})
}

// explore tries the sequences by length, and does not go on from one that fails or does not apply.
func explore(t *testing.T, depth int, moves []move, begin func(testing.TB) *story) {
	t.Parallel()
	level, tried := [][]move{nil}, 0
	for range depth {
		var mutex sync.Mutex
		var next [][]move
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, before := range level {
			for _, last := range moves {
				sequence := append(slices.Clone(before), last)
				group.Go(func() error {
					s := begin(labelled{t, sequence})
					if !slices.ContainsFunc(sequence, func(m move) bool { return !m.do(s) }) {
						s.end()
						mutex.Lock()
						defer mutex.Unlock()
						next = append(next, sequence)
					}
					return nil
				})
			}
		}
		must(t, group.Wait())
		level, tried = next, tried+len(next)
	}
	t.Logf("%d sequences passed", tried)
}

// labelled names the sequence in a failure, which ends only that sequence's goroutine.
type labelled struct {
	testing.TB
	sequence []move
}

func (l labelled) Fatal(args ...any) {
	var names []string
	for _, m := range l.sequence {
		names = append(names, m.name)
	}
	l.Errorf("after %s: %s", strings.Join(names, ", "), fmt.Sprint(args...))
	runtime.Goexit()
}

func (l labelled) Fatalf(format string, args ...any) { l.Fatal(fmt.Sprintf(format, args...)) }
