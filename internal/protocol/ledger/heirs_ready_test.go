package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

func (m *mesh) awaitReady(spare int, limit time.Duration) {
	m.t.Helper()
	m.await("spare that is ready", limit, func() bool { return m.status(spare).Takeover })
}

func TestASpareTakesOverFromTheMomentThatItSaysItWould(t *testing.T) {
	for seed := range uint64(4) {
		m := newMesh(t, seed, ladder)
		m.takeover = true
		m.nodes[9].identity = m.nodes[9].identity.AsSpare(m.nodes[0].identity)
		m.startAll()
		m.awaitReady(9, time.Minute)
		m.powerLoss(0)
		m.awaitSureTerm(9)
	}
}

func TestARestartedSpareIsNotReadyUntilItIsBriefed(t *testing.T) {
	u := withOtherWitnesses(t, 9)
	u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindBriefing }
	u.restart(9)
	if u.work(2 * time.Second); u.status(9).Takeover || !u.status(9).Unready {
		t.Errorf("it says that it would take over\n%s", u.mesh)
	}
}

func TestARestartedSpareIsBriefedAtOnce(t *testing.T) {
	u := withOtherWitnesses(t, 9)
	for range 12 {
		u.restart(9)
		u.await("briefing", 1500*time.Millisecond, func() bool { return !u.nodes[9].ledger.clerk.AwaitsBriefing() })
	}
}

// All its files were written within a moment of being made, as a copy's are.
func TestASpareThatJoinedAQuietSiteIsNotTakenForACopy(t *testing.T) {
	u := withOtherWitnesses(t, 9)
	u.wipe(9)
	u.nodes[9].folder = timedDisk{Sim: u.nodes[9].disk}
	u.start(9)
	u.run(6 * time.Second)
	u.crash(0)
	u.restart(9)
	u.awaitSureTerm(9)
}

func TestASpareTakesOverOnASitesFirstPanel(t *testing.T) {
	for seed := range uint64(8) {
		m := newMesh(t, seed, ladder)
		m.takeover = true
		m.nodes[9].identity = m.nodes[9].identity.AsSpare(m.nodes[0].identity)
		m.startAll()
		m.await("panel", time.Minute, func() bool { return len(m.status(1).Panel) > 0 })
		m.powerLoss(0)
		m.awaitSureTerm(9)
	}
}
