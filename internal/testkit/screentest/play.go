package screentest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

// Picture has the texts that a screen shows as standing. Those that no shift made up are passed over.
type Picture struct{ Orders, Drawn []string }

var (
	madeUp     = regexp.MustCompile(`(order|call|marker) \d+`)
	madeUpMark = regexp.MustCompile(`(order|call|marker|alarm) \d+(` + regexp.QuoteMeta(LastKnown) + ")?")
)

func (p Picture) String() string {
	gist := func(madeUp *regexp.Regexp, texts []string) []string {
		return slices.Sorted(slices.Values(madeUp.FindAllString(strings.Join(texts, "\n"), -1)))
	}
	return fmt.Sprintf("the orders %q and the marks %q", gist(madeUp, p.Orders), gist(madeUpMark, p.Drawn))
}

// Screen is a program with no node.
type Screen interface {
	Read(tidecast.Update)
	Watch(tidecast.Event)
	Look(tidecast.Status)
	Strand(shared tidecast.Cursor)
	// Restart reports whether it still has what it had read.
	Restart() bool
	Picture() Picture
}

// Play has screens read shifts in any order. Some cross a branch, some restart, and some join too late to read the routine updates that the state lacks.
func Play(t *testing.T, seeds uint64, start func(*testing.T) Screen) {
	for seed := range longtest.Seeds(seeds) {
		synctest.Test(t, func(t *testing.T) {
			s, screen := newSite(seed), start(t)
			s.work(10 + s.IntN(30))
			s.show(screen, true)
			crosses := seed%2 == 1
			if shared, lost := len(s.stream), s.branch(2+2*s.Uint32N(2)); crosses {
				for s.term = 3; len(lost.stream) < shared+15; s.work(s.IntN(4)) {
					lost.work(s.IntN(4))
				}
				lost.show(screen, true)
				screen.Strand(s.stream[shared-1].Cursor)
				s.recoverFrom(lost, shared)
			}
			s.work(1 + s.IntN(20))
			s.pass(time.Duration(s.IntN(100)) * time.Second)
			s.show(screen, !crosses)
			s.check(t, screen, seed)
		})
	}
}

// PlayRetries has screens read, in any order, shifts in which the post gives values again because retries had replaced or superseded them.
func PlayRetries(t *testing.T, seeds uint64, start func(*testing.T) Screen) {
	for seed := range longtest.Seeds(seeds) {
		synctest.Test(t, func(t *testing.T) {
			s, screen := newSite(seed), start(t)
			s.work(s.IntN(10))
			var owed []fact
			for range 3 {
				owed = append(owed, s.hideBehindARetry())
			}
			if seed%2 == 0 {
				s.show(screen, false)
			}
			for _, f := range owed {
				if s.state[f.Subject].turn == f.turn+1 {
					f.Recovered, f.Again, f.Origin, f.turn = true, true, f.Place(), f.turn+1
					s.publish(f)
				}
			}
			s.work(s.IntN(3))
			s.show(screen, false)
			s.check(t, screen, seed)
		})
	}
}

// PlayDevices has screens read, in any order and across restarts, all that sensors, trackers and crews' programs have said of a few things.
func PlayDevices(t *testing.T, seeds uint64, start func(*testing.T) Screen) {
	for seed := range longtest.Seeds(seeds) {
		synctest.Test(t, func(t *testing.T) {
			s, screen := newSite(seed), start(t)
			for range 10 + s.IntN(30) {
				s.pass(time.Duration(2+s.IntN(20)) * time.Second)
				s.publish(s.drawFromDevice())
			}
			s.show(screen, false)
			s.check(t, screen, seed)
		})
	}
}

func newSite(seed uint64) *site {
	return &site{Rand: rand.New(rand.NewPCG(seed, 0)), turns: new(int), term: 1, now: time.Now(), state: map[string]fact{}}
}

func (s *site) check(t *testing.T, screen Screen, seed uint64) {
	if got, want := screen.Picture().String(), s.picture().String(); got != want {
		for _, f := range s.stream {
			t.Logf("%d turn %d %q removes %t recovered %t superseded %t %s for %v: %.60s %q", f.Cursor.Seq, f.turn, f.Subject, f.Removes, f.Recovered, f.Superseded, f.Time.Format(time.TimeOnly), f.Expires, f.Body, f.does)
		}
		t.Fatalf("with seed %d it has\n%s, not\n%s", seed, got, want)
	}
}

// show gives the screen the stream in any order, with the state at any point.
func (s *site) show(screen Screen, skips bool) {
	toldAt, order := s.IntN(len(s.stream)), s.Perm(len(s.stream))
	for step := 0; step < len(order); step++ {
		if f := s.stream[order[step]]; !skips || f.Urgent || s.state[f.Subject].Name == f.Name || s.IntN(2) == 0 {
			screen.Read(f.Update)
		}
		switch {
		case step == toldAt:
			s.tellState(screen)
		case s.IntN(100) == 0:
			if !screen.Restart() {
				step = -1
			}
			toldAt = -1
		case s.IntN(4) == 0:
			screen.Picture()
		}
	}
	if toldAt < 0 {
		s.tellState(screen)
	}
}

func (s *site) tellState(screen Screen) {
	screen.Watch(tidecast.Event{Kind: tidecast.Reset})
	for _, f := range s.stream {
		if s.state[f.Subject].Name == f.Name {
			screen.Watch(tidecast.Event{Kind: tidecast.Value, Update: f.Update})
		}
	}
	last := s.stream[len(s.stream)-1].Cursor
	screen.Watch(tidecast.Event{Kind: tidecast.Exact, Update: tidecast.Update{Cursor: last}})
	screen.Look(tidecast.Status{Delivered: last.Seq, PostTime: s.now, LiveStale: new(0.1)})
}
