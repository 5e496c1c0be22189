package ledger

import (
	"testing"
	"time"
)

// importAt gives a stopped post some proofs as a tool does: as a tablet, with no links and no clock.
func (m *mesh) importAt(id int, proofs ...[]byte) {
	n := m.nodes[id]
	tablet := *n.identity
	tablet.Post = nil
	var disk promptDisk
	tool, err := Open(0, Config{Identity: &tablet, FS: n.disk, Disk: &disk, Verify: n.verify, Capacity: m.capacity}, nil)
	must(m.t, err)
	tool.Adopt(0, proofs...)
	for more := true; more; disk.finish() {
		more, err = tool.Shelve(0)
		must(m.t, err)
	}
	tool.Flush(0, func(_ time.Duration, err error) { must(m.t, err) })
	disk.finish()
	must(m.t, tool.Close(0))
}

type promptDisk []func()

func (d *promptDisk) Run(work func() error, done func(time.Duration, error)) {
	*d = append(*d, func() { done(0, work()) })
}

func (d *promptDisk) finish() {
	for ; len(*d) > 0; *d = (*d)[1:] {
		(*d)[0]()
	}
}

func TestAnImportLeavesAPromotedPostInItsRole(t *testing.T) {
	for _, at := range []int{1, 4} {
		m := promotedApart(t)
		m.crash(at)
		m.importAt(at)
		m.start(at)
		m.awaitState(at, StateAccepting)
		m.restart(1)
		m.awaitState(1, StateAccepting)
		m.expectPostAfterHeal(1, 4)
	}
}

func TestAPostThatImportsTheRevocationOfItsForerunnerCarriesOn(t *testing.T) {
	m, west, _, crew := crewOnThief(t)
	m.crash(6)
	m.importAt(6, m.nodes[0].ledger.View().Proofs()...)
	m.start(6)
	m.awaitState(6, StateAccepting)
	m.partition()
	m.settleWithout(west, crew)
}
