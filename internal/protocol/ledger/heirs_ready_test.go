package ledger

import (
	"strings"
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

func TestASpareThatLacksTheStreamIsNotReady(t *testing.T) {
	m := newMesh(t, 1, fourInReach)
	m.takeover = true
	m.startAll()
	m.publisher('a').publish(5000)
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 1 {
			return nil
		}
		return raw
	}
	m.unheard = func(to int, kind message.Kind) bool { return to == 1 && kind == message.KindParcel }
	m.wipe(1)
	m.makeSpare(1)
	if m.run(5 * time.Second); m.status(1).Takeover {
		t.Errorf("it says that it would take over\n%s", m)
	}
	m.tamper, m.unheard = nil, nil
	m.awaitReady(1, time.Minute)
}

var fourInReach = [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}

// spareWithAHole has one old packet spoilt on those disks.
func spareWithAHole(t *testing.T, ids ...int) (*mesh, *publisher) {
	m := newMesh(t, 1, fourInReach)
	m.takeover = true
	m.startAll()
	m.makeSpare(1)
	p := m.publisher('a')
	p.publish(300)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	for _, id := range ids {
		m.nodes[id].spoil(100, 3)
	}
	for _, n := range m.nodes {
		n.reader.paused = true
	}
	return m, p
}

func TestASpareTakesOverAndHandsBackOverAHoleThatThePostHasToo(t *testing.T) {
	for wait := range 5 { // so that the post dies at each stage of the spare's searches
		m, p := spareWithAHole(t, 0, 1, 2, 3)
		must(t, m.nodes[1].disk.Remove("index.state"))
		m.startAll()
		m.run(time.Minute + time.Duration(wait)*2500*time.Millisecond)
		if m.nodes[1].ledger.log.Has(100) || !m.status(1).Takeover {
			t.Fatalf("the spare has no hole, or is not ready\n%s", m)
		}
		m.crash(0)
		m.awaitSureTerm(1)
		p.post = 1
		p.publish(10)
		m.start(0)
		m.awaitSureTerm(0)
	}
}

func TestASpareDoesNotTakeOverOverAHoleThatThePostCouldFill(t *testing.T) {
	m, _ := spareWithAHole(t, 1, 2, 3)
	must(t, m.nodes[1].disk.Remove("index.state"))
	m.start(1, 2, 3)
	if m.run(time.Minute); m.status(1).State == StateAccepting {
		t.Errorf("it calls the packet lost\n%s", m)
	}
}

func TestASpareTakesOverFromAPostThatRestartsAndDiesOverAHole(t *testing.T) {
	for _, life := range []time.Duration{time.Second, 6 * time.Second} {
		m, _ := spareWithAHole(t, 0, 1, 2, 3)
		m.startAll()
		m.run(time.Minute)
		m.restart(0)
		m.awaitSureTerm(0)
		if m.run(life); !m.status(1).Takeover {
			t.Errorf("the spare is not ready %v after the restart\n%s", life, m)
		}
		m.crash(0)
		m.awaitSureTerm(1)
	}
}

func TestASpareThatHasHandedBackOverAHoleTakesOverAgainAtOnce(t *testing.T) {
	for _, lostPower := range []bool{false, true} {
		m, _ := spareWithAHole(t, 0, 1, 2, 3)
		m.startAll()
		m.run(time.Minute)
		if m.crash(0); lostPower {
			m.powerLoss(1, 2, 3)
			m.start(1, 2, 3)
		}
		m.awaitSureTerm(1)
		m.start(0)
		m.awaitSureTerm(0)
		m.run(2 * time.Second)
		m.crash(0)
		m.await("the second takeover", 10*time.Second, func() bool { return m.status(1).State == StateAccepting })
	}
}

func TestASpareThatIsNotReadySaysWhy(t *testing.T) {
	for why, stage := range map[string]func(*unattended){
		"has heard no working post": func(u *unattended) {
			u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindBriefing }
			u.restart(9)
		},
		"lacks part of the stream": func(u *unattended) {
			u.mesh.publisher('z').publish(5000)
			u.tamper = func(_, to int, _ uint64, raw []byte) []byte {
				if to == 9 {
					return nil
				}
				return raw
			}
			u.unheard = func(to int, kind message.Kind) bool { return to == 9 && kind == message.KindParcel }
			u.wipe(9)
			u.start(9)
		},
		"panel that names it": func(u *unattended) {
			u.partition(9)
			u.work(30 * time.Second)
			u.unheard = func(to int, kind message.Kind) bool { return to == 0 && kind == message.KindCanvass }
			u.partition()
		},
	} {
		u := withOtherWitnesses(t, 9)
		stage(u)
		if u.work(3 * time.Second); !strings.Contains(u.status(9).Reason, why) {
			t.Errorf("it does not say %q\n%+v", why, u.status(9))
		}
	}
}
