package bridgetest

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
)

// Trial is a bridge's runs on one simulated disk. Each call of the disk, the post or a broker is a step, at which it can be killed.
type Trial struct {
	T      *testing.T
	Seed   uint64
	Random *rand.Rand
	Disk   *SimDisk
	Post   *ModelPost
	KillAt int
	Dead   bool
	steps  int
}

// NewTrial kills at no step if killAt is zero.
func NewTrial(t *testing.T, seed uint64, killAt int) *Trial {
	r := &Trial{T: t, Seed: seed, Random: rand.New(rand.NewPCG(seed, 0)), Disk: NewSimDisk(seed + uint64(killAt)<<32), Post: NewModelPost(t), KillAt: killAt}
	r.Disk.SetFault(func(vfs.Op, string) error {
		if r.Step() {
			return nil
		}
		return errors.New("killed")
	})
	return r
}

// Step reports whether the bridge lives to make it.
func (r *Trial) Step() bool {
	r.steps++
	r.Dead = r.Dead || r.steps == r.KillAt
	return !r.Dead
}

// EndRun ends it in one of three ways, unless it is dead already.
func (r *Trial) EndRun(stop func() error) {
	if ending := r.Random.IntN(3); ending == 0 {
		_ = stop() // it fails if the bridge is killed meanwhile
	} else if ending == 1 {
		r.Disk.PowerLoss()
	}
	clear(r.Disk.Locked)
	r.Dead = false
}

// AtEachStep plays a story whole, and then killed at each of its steps in turn.
func AtEachStep(t *testing.T, play func(*Trial)) {
	t.Run("some steps", func(t *testing.T) { atSteps(t, 3, 11, play) })
	t.Run("every step", func(t *testing.T) {
		longtest.Only(t)
		atSteps(t, 6, 1, play)
	})
}

func atSteps(t *testing.T, seeds, stride int, play func(*Trial)) {
	for seed := range uint64(seeds) {
		for killAt, steps := 0, 1; killAt <= steps; killAt += stride {
			func() {
				r := NewTrial(t, seed, killAt)
				defer func() {
					if t.Failed() {
						t.Logf("seed %d, killed at step %d", seed, killAt)
					}
				}()
				if play(r); killAt == 0 {
					steps = r.steps
				}
			}()
		}
	}
}
