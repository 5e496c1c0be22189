package bridgetest

import (
	"errors"
	"fmt"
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

// AtEachStep plays a story whole, and then killed at each of its steps in turn. Its seeds run side by side.
func AtEachStep(t *testing.T, play func(*Trial)) {
	const seeds, quickSeeds, stride = 6, 3, 11
	for seed := range uint64(seeds) {
		isQuick := func(killAt int) bool { return seed < quickSeeds && killAt%stride == 0 }
		if seed < quickSeeds {
			t.Run(fmt.Sprint("some steps of seed ", seed), func(t *testing.T) { atSteps(t, seed, isQuick, play) })
		}
		t.Run(fmt.Sprint("the other steps of seed ", seed), func(t *testing.T) {
			longtest.Only(t)
			atSteps(t, seed, func(killAt int) bool { return !isQuick(killAt) }, play)
		})
	}
}

func atSteps(t *testing.T, seed uint64, isChosen func(killAt int) bool, play func(*Trial)) {
	t.Parallel()
	killAt, whole := 0, NewTrial(t, seed, 0)
	defer func() {
		if t.Failed() {
			t.Logf("killed at step %d", killAt)
		}
	}()
	for play(whole); killAt < whole.steps && !t.Failed(); {
		if killAt++; isChosen(killAt) {
			play(NewTrial(t, seed, killAt))
		}
	}
}
