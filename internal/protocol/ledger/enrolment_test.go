package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// beforeLateTablets has a running site of nodes 0 to 2. It returns the roster that also has 3 and 4, which are in the post's reach alone.
func beforeLateTablets(t *testing.T) (*mesh, *publisher, []site.Member) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}})
	post, p := m.nodes[0], m.publisher('a')
	all := post.identity.Roster
	post.identity.Roster = all[:3]
	m.start(0, 1, 2)
	post.ledger.TellRoster(m.now, nil)
	p.publish(10)
	m.start(3, 4)
	m.run(5 * time.Second)
	return m, p, all
}

func TestLateTabletsAreNoWitnessesUntilAnEarlierOneKnowsOfThem(t *testing.T) {
	for name, endWait := range map[string]func(*mesh){
		"one returns": func(m *mesh) { m.start(2) },
		"promote":     func(m *mesh) { m.promote(0) },
		"all revoked": func(m *mesh) { m.revokeAt(0, 1); m.revokeAt(0, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			m, p, all := beforeLateTablets(t)
			m.crash(1, 2)
			m.nodes[0].ledger.SetRoster(m.now, all, nil)
			m.run(30 * time.Second)
			m.expectWait(0, 1)
			endWait(m)
			m.run(5 * time.Second)
			m.crash(2)
			p.publish(10)
		})
	}
}

func TestARebuiltPostKnowsOfEveryTabletThatHasBeenAWitness(t *testing.T) {
	for stay := time.Duration(0); stay < 200*time.Millisecond; stay += 10 * time.Millisecond {
		m, _, all := beforeLateTablets(t)
		m.nodes[0].ledger.SetRoster(m.now, all, nil)
		m.run(stay)
		m.powerLoss(1)
		m.powerLoss(2)
		m.run(10 * time.Second)
		witnessed := m.status(0).State == StateAccepting
		m.wipe(0)
		m.crash(3, 4)
		m.start(0, 1, 2)
		if m.run(time.Minute); witnessed && m.status(0).State == StateAccepting {
			t.Fatalf("after %v it went on with the late tablets, and then without them\n%s", stay, m)
		}
		if !witnessed && stay >= 150*time.Millisecond {
			t.Errorf("the late tablets are no witnesses after %v", stay)
		}
	}
}

// An earlier release counted late tablets with no welcome. A fact with a low count, which comes only now, leaves the site as that did.
func TestAnUpgradedPostGoesOnWithTheLateTabletsThatWereItsWitnesses(t *testing.T) {
	for _, hadPanel := range []bool{true, false} {
		m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}, {0, 5}, {0, 6}, {5, 6}})
		m.start(0, 3, 4)
		p := m.publisher('a')
		p.publish(10)
		m.run(5 * time.Second)
		post := m.nodes[0].ledger
		post.election.Resign(m.now)
		for _, highest := range []site.ID{2, 6} {
			post.learn(m.now, nil, post.keys.Sign(message.Muster{Highest: highest}, post.keys.Appointment))
		}
		if m.run(time.Second); !hadPanel {
			post.state.Panel = nil
		}
		for _, id := range []int{0, 3, 4} {
			(&unattended{mesh: m}).downgrade(id)
		}
		m.start(0, 5, 6)
		if m.run(time.Minute); hadPanel && m.status(0).State == StateAccepting {
			t.Fatalf("it counts tablets that nobody else has heard of\n%s", m)
		}
		m.crash(0, 5, 6)
		m.start(0, 3, 4)
		m.awaitState(0, StateAccepting)
		p.publish(10)
	}
}

func TestRevokingThePostThatToldTheFirstCountWelcomesNobody(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}, {0, 5}, {3, 5}, {4, 5}})
	first, _ := testSite(t, 3)
	m.nodes[0].identity.Roster, m.nodes[5].identity = m.nodes[0].identity.Roster[:3], m.nodes[5].identity.AsSpare(m.nodes[0].identity)
	all := m.nodes[5].identity.Roster
	m.start(0, 1, 2)
	m.nodes[0].ledger.TellRoster(m.now, first.Census())
	m.awaitState(0, StateAccepting)
	m.crash(1, 2)
	m.start(3, 4, 5)
	m.nodes[5].ledger.SetRoster(m.now, all, nil)
	m.run(5 * time.Second)
	m.revokeAt(5, 0)
	if m.run(5 * time.Second); m.nodes[5].ledger.keys.IsWelcome(3) {
		t.Error("a late tablet may be a witness, though no earlier one knows of it")
	}
}

func TestASpareThatHadTheRosterFirstCountsTheLateTablets(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {1, 3}, {1, 4}, {3, 4}})
	post, all := m.nodes[0], m.nodes[0].identity.Roster
	post.identity.Roster = all[:3]
	m.start(0, 1, 2)
	m.makeSpare(1)
	post.ledger.TellRoster(m.now, nil)
	m.publisher('a').publish(10)
	for _, id := range []int{1, 0} {
		m.nodes[id].ledger.SetRoster(m.now, all, nil)
		m.nodes[id].step()
		m.run(10 * time.Second)
	}
	m.start(3, 4)
	m.run(10 * time.Second)
	m.takeover, m.nodes[1].identity.Roster = true, all
	m.crash(2)
	m.restart(1)
	m.run(20 * time.Second)
	m.crash(0)
	m.awaitState(1, StateAccepting)
}
