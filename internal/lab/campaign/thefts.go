package campaign

import (
	"time"

	"tidecast/internal/lab/scenario"
)

// theftOneIn is how rare the seeds are in which a thief publishes, beside honest promotions.
const theftOneIn = 13

// The site of a theft has the post's camp in the west, and in the east a crew, a stolen spare and the two that it misleads.
const stolenSpare = 8

var (
	crewCamp, misledCamp = []int{3, 4, 5}, []int{6, 7}
	theftLinks           = [][2]int{
		{0, 1}, {0, 2}, {1, 2}, {3, 4}, {3, 5}, {4, 5}, {6, 7}, {6, 8}, {7, 8},
		{1, 3}, {2, 4}, {0, 5}, {4, 6}, {5, 7}, {3, 7},
	}
)

func isTheft(seed uint64) bool { return seed%theftOneIn == theftOneIn-1 }

// drawTheft revokes a spare in the west while its thief publishes in the east. The crew there then takes over, and
// builds on the thief's term or recovers it. The west may take the site back before the heal.
//
// Readers in the east look away until their nodes have had time to hear of the revocation. So no reader may ever get an
// update of the thief's, and the checker, which knows nothing of those, reports any as published by nobody.
func (d *drawing) drawTheft() {
	s := d.Scenario
	s.Nodes = stolenSpare + 1
	for _, pair := range theftLinks {
		s.Links = append(s.Links, scenario.Link{A: pair[0], B: pair[1], PPS: 400})
	}
	s.Load = []scenario.Load{{PPS: pick(d, 2.0, 30), LeastBytes: 100, MostBytes: pick(d, 100, 3000)}}
	d.faultsEnd = 4 * time.Second
	split := d.later(2 * time.Second)
	d.do(split, scenario.Partition, westCamp...)
	d.fault(Fault{At: d.later(time.Second), Do: Revoke, Node: stolenSpare})
	if d.oneIn(2) {
		d.mislead()
		d.handOver(crewCamp[0])
	} else {
		d.do(d.later(time.Second), d.death(), crewCamp...)
		d.mislead()
		d.do(d.faultsEnd, d.death(), misledCamp...)
		d.restart(d.later(time.Second), scenario.DiskKept, crewCamp...)
		d.handOver(crewCamp[1], crewCamp[0])
		d.restart(d.later(time.Second), scenario.DiskKept, misledCamp...)
		d.faultsEnd += 4 * time.Second
	}
	if d.oneIn(2) {
		d.handOver(1, 2, 1)
	}
	d.do(d.later(4*time.Second), scenario.Heal)
	d.faultsEnd += lastWordAfter
	for node := crewCamp[0]; node <= stolenSpare; node++ {
		d.fault(Fault{At: split, Until: d.faultsEnd, Do: FrozenReader, Node: node})
	}
	s.Duration = d.faultsEnd + d.between(time.Second, 8*time.Second)
}

// mislead has the thief take over, publish and leave for good.
func (d *drawing) mislead() {
	d.fault(Fault{At: d.later(time.Second), Do: Usurp, Node: stolenSpare})
	d.faultsEnd += 8 * time.Second
	for range 1 + d.IntN(3) {
		d.fault(Fault{At: d.later(time.Second), Do: Mislead, Node: stolenSpare})
	}
	d.do(d.later(2*time.Second), scenario.Crash, stolenSpare)
}

// handOver promotes each in turn, and gives it time to accept some updates.
func (d *drawing) handOver(spares ...int) {
	for _, spare := range spares {
		d.add(scenario.Event{At: d.later(time.Second), Do: scenario.Promote, Spare: &spare})
		d.faultsEnd += 6 * time.Second
		d.later(2 * time.Second)
	}
}
