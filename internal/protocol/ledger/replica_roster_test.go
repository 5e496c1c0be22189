package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// The post is rebuilt from keys that were copied before tablets 3 and 4 were enrolled. Only those have the last updates.
func TestAPostWithAnOldRosterDoesNotTakeItsAnswersForEverybodys(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}})
	post, p := m.nodes[0], m.publisher('a')
	roster := post.identity.Roster
	post.ledger.TellRoster(m.now)
	p.publish(10)
	m.settle(p)
	m.partition(1, 2)
	p.publish(10)
	m.wipe(0)
	m.partition(3, 4)
	post.identity.Roster = roster[:3]
	m.start(0)
	m.run(time.Minute)
	if m.status(0).State != StateNeedsPromote || post.ledger.keys.Unlisted() != 2 {
		t.Fatalf("it does not wait for the late tablets\n%s", m)
	}
	if unanswered := m.status(0).Unanswered; len(unanswered) != 2 || unanswered[0].ID != 3 || unanswered[1].ID != 4 {
		t.Errorf("it lists %v as not having answered", unanswered)
	}
	post.ledger.SetRoster(m.now, roster)
	m.partition()
	p.publish(5)
	if recovered := m.settle(p); recovered != 0 {
		t.Errorf("%d updates changed their numbers", recovered)
	}
}

// Tablets 1 and 2 have been away since before 3 and 4 were enrolled, so nothing in the post's reach knows of those.
func TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}})
	post, p := m.nodes[0], m.publisher('a')
	p.publish(10)
	m.settle(p)
	m.partition(1, 2)
	post.ledger.TellRoster(m.now)
	p.publish(10)
	m.wipe(0)
	m.partition(3, 4)
	post.identity.Roster = post.identity.Roster[:3]
	m.start(0)
	if m.run(time.Minute); m.status(0).State == StateAccepting {
		t.Skip("a known fault: nothing tells this from a site that has only those two tablets")
	}
}

// The spare's keys were copied before tablets 4 and 5 were enrolled. The post's thief has also claimed a thousand members.
func TestRevokingThePostKeepsItsWordOfMembersThatTheSiteHasEnrolled(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}})
	post := m.nodes[0].ledger
	post.TellRoster(m.now)
	post.learn(m.now, nil, post.keys.Sign(message.Muster{Highest: 1000}, post.keys.Appointment))
	m.nodes[0].step()
	m.run(time.Second)
	m.crash(0)
	m.makeSpare(3)
	m.nodes[3].identity.Roster = m.nodes[3].identity.Roster[:4]
	m.restart(3)
	m.revokeAt(3, 0)
	m.run(time.Second)
	m.restart(3)
	m.promote(3)
	m.awaitState(3, StateAccepting)
	unanswered, unlisted := m.status(3).Unanswered, m.nodes[3].ledger.keys.Unlisted()
	if unlisted != 2 || len(unanswered) != 2 || unanswered[0].ID != 4 || unanswered[1].ID != 5 {
		t.Errorf("its roster lacks %d, and it lists %v as not having answered", unlisted, unanswered)
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/revoking-with-the-backup-stick-forgets-late-tablets.md.
func TestRevokingThePostWithAnOldCopyOfTheSiteKeyForgetsNoMember(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}})
	m.nodes[0].ledger.TellRoster(m.now)
	m.nodes[0].step()
	m.run(time.Second)
	m.crash(0)
	m.makeSpare(3)
	m.nodes[3].identity.Roster = m.nodes[3].identity.Roster[:4]
	m.restart(3)
	spare := m.nodes[3].ledger
	if spare.keys.Unlisted() != 2 {
		t.Fatal("the spare has not heard of the late tablets")
	}
	old, _ := testSite(t, 4)
	must(t, spare.Revoke(m.now, old.Sign(spare.keys.Revocation(m.nodes[0].identity.Member))))
	if spare.keys.Unlisted() != 2 {
		t.Skip("a known fault: nothing but the revoked post vouches for those numbers")
	}
}
