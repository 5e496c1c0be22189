// Package radiotest checks that a radio keeps the rules which a tidecast node relies on.
package radiotest

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tidecast"
)

// Check attaches three radios that are in reach of each other, with one slot each, takes them through
// scans, dials, frames and drops, and closes them. It returns the first rule that was broken, or what it
// was waiting for when ctx ended. Radios that answer at once pass in under ten seconds. Frames may be lost,
// but a dial to a willing peer must succeed within a few tries. Group frames are checked if the first radio is a
// tidecast.RadioSpeaker that shares a group with the second.
func Check(ctx context.Context, first, second, third tidecast.AttachRadio) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &rig{ctx: ctx}
	for i, attach := range []tidecast.AttachRadio{first, second, third} {
		r.all[i] = &station{name: string(rune('A' + i)), fail: fail}
		defer r.all[i].close()
		if err := r.all[i].attach(attach); err != nil {
			return fmt.Errorf("attaching radio %s: %w", r.all[i].name, err)
		}
	}
	r.a, r.b, r.c = r.all[0], r.all[1], r.all[2]
	for _, step := range []struct {
		rule  string
		check func()
	}{
		{"scans show each peer's latest beacon", r.beacons},
		{"a dial that is refused, or to nobody, ends in Unlinked", r.failedDials},
		{"a link carries frames of every size both ways", r.frames},
		{"a group frame reaches the others of its group", r.groupFrames},
		{"no link is made without a slot", r.slots},
		{"Drop frees the slot, and the other end hears Unlinked", r.drops},
		{"two that dial each other get one link", r.crossedDials},
		{"a radio that has closed leaves the scans", r.closing},
	} {
		if step.check(); ctx.Err() != nil {
			return fmt.Errorf("checking that %s: %w", step.rule, context.Cause(ctx))
		}
	}
	return nil
}

type rig struct {
	ctx     context.Context
	all     [3]*station
	a, b, c *station
	// addresses holds, for each station, what it calls each other one.
	addresses map[[2]*station]tidecast.RadioAddr
}

// await polls in a station's loop until done, or until the check has failed.
func (r *rig) await(s *station, done func() bool) {
	for finished := false; !finished && r.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		s.do(func() { finished = done() })
	}
}

func (r *rig) address(at, of *station) tidecast.RadioAddr { return r.addresses[[2]*station{at, of}] }

func longestBeacon(s *station) string { return strings.Repeat(s.name, tidecast.MaxBeacon) }

func (r *rig) beacons() {
	r.addresses = map[[2]*station]tidecast.RadioAddr{}
	for _, beacon := range []func(*station) string{func(s *station) string { return s.name }, longestBeacon} {
		for _, s := range r.all {
			s.do(func() { lend([]byte(beacon(s)), s.radio.SetBeacon) })
		}
		for _, at := range r.all {
			for _, of := range r.all {
				r.await(at, func() bool {
					address, seen := at.inReach[beacon(of)]
					if known, had := r.addresses[[2]*station{at, of}]; seen && (at == of || had && known != address) {
						at.broke("sees itself, or has changed its address for %s", of.name)
					} else if seen {
						r.addresses[[2]*station{at, of}] = address
					}
					return seen || at == of
				})
			}
		}
	}
}

// dial reports whether a dial ended in Linked.
func (r *rig) dial(from *station, to tidecast.RadioAddr) (linked bool) {
	from.do(func() { from.dial(to) })
	r.await(from, func() bool {
		var held bool
		linked, held = from.held[to]
		return linked || !held
	})
	return linked
}

func (r *rig) link(from, to *station) {
	for r.ctx.Err() == nil && !r.dial(from, r.address(from, to)) {
	}
	r.await(to, func() bool { return to.held[r.address(to, from)] })
}

func (r *rig) failedDials() {
	r.b.do(func() { r.b.refuse = true })
	nobody := max(r.address(r.a, r.b), r.address(r.a, r.c)) + 1000
	if r.dial(r.a, r.address(r.a, r.b)) || r.dial(r.a, nobody) {
		r.a.broke("made a link that nobody accepted")
	}
	r.b.do(func() { r.b.refuse = false })
}

// pass sends a frame until it arrives.
func (r *rig) pass(from, to *station, size int) {
	to.do(func() { clear(to.frames) })
	for arrived := false; !arrived && r.ctx.Err() == nil; {
		from.do(func() { lend(pattern(size), func(frame []byte) { from.radio.Send(r.address(from, to), frame) }) })
		time.Sleep(10 * time.Millisecond)
		to.do(func() { arrived = to.frames[string(pattern(size))] })
	}
}

var sizes = []int{1, 2, 255, 256, 1024, tidecast.MaxFrame - 1, tidecast.MaxFrame}

func (r *rig) frames() {
	r.link(r.a, r.b)
	for _, size := range sizes {
		r.pass(r.a, r.b, size)
		r.pass(r.b, r.a, size)
	}
}

func (r *rig) slots() {
	if r.dial(r.c, r.address(r.c, r.b)) || r.dial(r.a, r.address(r.a, r.c)) {
		r.c.broke("linked to a radio whose one slot was taken")
	}
	r.pass(r.a, r.b, 100)
}

// unlink drops a link at one end. The other goes on sending, since that may be how it finds out.
func (r *rig) unlink(from, to *station) {
	from.do(func() { from.drop(r.address(from, to)) })
	r.await(to, func() bool {
		to.radio.Send(r.address(to, from), pattern(100))
		return len(to.held) == 0
	})
}

func (r *rig) drops() {
	r.unlink(r.a, r.b)
	r.link(r.c, r.a)
	r.pass(r.a, r.c, 100)
	r.unlink(r.a, r.c)
}

func (r *rig) crossedDials() {
	r.a.do(func() {
		r.b.do(func() { r.b.dial(r.address(r.b, r.a)) })
		r.a.dial(r.address(r.a, r.b))
	})
	r.await(r.a, func() bool { return r.a.held[r.address(r.a, r.b)] })
	r.await(r.b, func() bool { return r.b.held[r.address(r.b, r.a)] })
	r.pass(r.a, r.b, 100)
	r.pass(r.b, r.a, 100)
}

func (r *rig) closing() {
	r.c.close()
	r.await(r.a, func() bool {
		_, seen := r.a.inReach[longestBeacon(r.c)]
		return !seen
	})
}
