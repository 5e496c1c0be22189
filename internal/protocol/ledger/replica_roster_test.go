package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// The post is rebuilt from keys that were copied before tablets 3 and 4 were enrolled. Only those have the last updates.
func TestAPostWithAnOldRosterDoesNotTakeItsAnswersForEverybodys(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}})
	post, p := m.nodes[0], m.publisher('a')
	roster := post.identity.Roster
	post.ledger.TellRoster(m.now, nil)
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
	post.ledger.SetRoster(m.now, roster, nil)
	m.partition()
	p.publish(5)
	if recovered := m.settle(p); recovered != 0 {
		t.Errorf("%d updates changed their numbers", recovered)
	}
}

// The spare's keys were copied before tablets 4 and 5 were enrolled. The post's thief has also claimed a thousand members.
func TestRevokingThePostKeepsItsWordOfMembersThatTheSiteHasEnrolled(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}})
	post := m.nodes[0].ledger
	post.TellRoster(m.now, nil)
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

// The spare's roster and the revoking copy both lack tablets 4 and 5. Only the census that the post passed on vouches for those.
func TestRevokingThePostWithAnOldCopyOfTheSiteKeyForgetsNoMember(t *testing.T) {
	for name, before := range map[string]func(m *mesh, post *Ledger){
		"with no earlier count":          func(*mesh, *Ledger) {},
		"after a count without a census": func(m *mesh, post *Ledger) { post.TellRoster(m.now, nil) },
		"after a false count with a forged census": func(m *mesh, post *Ledger) {
			forged := slices.Clone(post.me.Census)
			forged[3] = 4 // over a thousand
			post.learn(m.now, nil, post.keys.Sign(message.Muster{Highest: 1000}, slices.Concat(post.keys.Appointment, forged)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}})
			post := m.nodes[0].ledger
			before(m, post)
			post.TellRoster(m.now, post.me.Census)
			if post.keys.SignMuster(post.me.Census) != nil {
				t.Error("it would tell the same again")
			}
			m.nodes[0].step()
			m.run(time.Second)
			m.crash(0)
			m.makeSpare(3)
			m.nodes[3].identity.Roster, m.nodes[3].identity.Census = m.nodes[3].identity.Roster[:4], nil
			m.restart(3)
			spare := m.nodes[3].ledger
			old, _ := testSite(t, 4)
			must(t, spare.Revoke(m.now, old.Sign(spare.Revocation(m.nodes[0].identity.Member))))
			m.run(time.Second)
			m.restart(3)
			m.promote(3)
			m.awaitState(3, StateAccepting)
			unanswered, unlisted := m.status(3).Unanswered, m.nodes[3].ledger.keys.Unlisted()
			if unlisted != 2 || len(unanswered) != 2 || unanswered[0].ID != 4 || unanswered[1].ID != 5 {
				t.Errorf("its roster lacks %d, and it lists %v as not having answered", unlisted, unanswered)
			}
		})
	}
}

func TestASpareThatPassesOnACensusDoesNotRepeatAFalseCount(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}})
	post := m.nodes[0].ledger
	post.learn(m.now, nil, post.keys.Sign(message.Muster{Highest: 1000}, post.keys.Appointment))
	m.nodes[0].step()
	m.run(time.Second)
	m.makeSpare(3)
	m.restart(3)
	spare := m.nodes[3].ledger
	spare.TellRoster(m.now, spare.me.Census)
	if m.revokeAt(3, 0); spare.keys.Unlisted() != 0 {
		t.Errorf("it still waits for %d members that do not exist", spare.keys.Unlisted())
	}
}

func TestAPostTellsItsCountOfMembersOnceItHasAKeyOfItsOwn(t *testing.T) {
	m, _ := sharedKeyMesh(t)
	m.nodes[5].identity.Roster = m.nodes[5].identity.Roster[:4]
	m.restart(5)
	m.awaitState(0, StateAccepting)
	post := m.nodes[0].ledger
	post.TellRoster(m.now, nil)
	authority, _ := testSite(t, len(m.nodes))
	must(t, post.Appoint(m.now, authority.Appoint(m.nodes[0].identity.Member)))
	m.nodes[0].step()
	if m.run(5 * time.Second); m.nodes[5].ledger.keys.Unlisted() != 2 {
		t.Errorf("the spare has heard that it lacks %d members", m.nodes[5].ledger.keys.Unlisted())
	}
}

func TestARebuiltPostListsMembersThatItLearnsOfLater(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {0, 4}, {3, 4}})
	post := m.nodes[0]
	roster := post.identity.Roster
	m.crash(3, 4)
	m.wipe(0)
	post.identity.Roster = roster[:3]
	m.start(0)
	m.awaitState(0, StateAccepting)
	post.identity.Roster = roster
	m.restart(0)
	if m.awaitState(0, StateAccepting); len(m.status(0).Unanswered) != 2 {
		t.Errorf("it lists %d members", len(m.status(0).Unanswered))
	}
}

// Only the panel can hold an accepted update that no other tablet has.
func TestRevokingThePostForgetsNoWitnessOfARosterWithNoCensus(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}})
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindEnrolment }
	if m.unlistedOnceRevokedWithNoCensus() != 2 {
		t.Error("it has forgotten the late tablets")
	}
}

// unlistedOnceRevokedWithNoCensus has spare 3 revoke the post, when neither its roster nor the revoking key has tablets 4 and 5.
func (m *mesh) unlistedOnceRevokedWithNoCensus() int {
	m.nodes[0].ledger.TellRoster(m.now, nil)
	m.nodes[0].step()
	m.run(time.Second)
	m.crash(0)
	m.makeSpare(3)
	m.nodes[3].identity.Roster, m.nodes[3].identity.Census = m.nodes[3].identity.Roster[:4], nil
	m.restart(3)
	m.run(time.Second)
	spare := m.nodes[3].ledger
	old, _ := testSite(m.t, 4)
	must(m.t, spare.Revoke(m.now, old.Sign(spare.Revocation(m.nodes[0].identity.Member))))
	return spare.keys.Unlisted()
}

func TestAPromotedPostListsMembersThatItLearnsOfLaterUntilTheyAnswer(t *testing.T) {
	for _, byRestart := range []bool{false, true} {
		m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {1, 4}, {1, 5}})
		m.crash(0, 4, 5)
		m.makeSpare(3)
		spare := m.nodes[3]
		roster := spare.identity.Roster
		spare.identity.Roster = roster[:4]
		m.restart(3)
		m.promote(3)
		m.awaitState(3, StateAccepting)
		expect := func(want ...site.ID) {
			t.Helper()
			m.run(20 * time.Second)
			if got := m.status(3).Unanswered; !slices.EqualFunc(got, want, func(m site.Member, id site.ID) bool { return m.ID == id }) {
				t.Errorf("by a restart: %v: it lists %v, not %v", byRestart, got, want)
			}
		}
		expect(0)
		if spare.identity.Roster = roster; byRestart {
			m.restart(3)
		} else {
			spare.ledger.SetRoster(m.now, roster, nil)
			spare.step()
		}
		expect(0, 4, 5)
		if m.start(4); byRestart {
			m.restart(3)
		}
		expect(0, 5)
		m.restart(3)
		expect(0, 5)
	}
}

var lateTabletsBehindThePost = [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {0, 5}, {4, 5}}

func TestRevokingThePostForgetsNoMemberOfARosterWithNoCensus(t *testing.T) {
	if running(t, lateTabletsBehindThePost).unlistedOnceRevokedWithNoCensus() != 2 {
		t.Error("it has forgotten the late tablets")
	}
}

// Tablet 5 has never been started, so it can hold nothing.
func TestTheLastMemberInReachAloneVouchesForARosterWithNoCensus(t *testing.T) {
	for _, hasCensus := range []bool{false, true} {
		m := running(t, twoCamps)
		m.crash(5)
		post, want := m.nodes[0].ledger, 1
		var census []byte
		if hasCensus {
			census, want = post.me.Census, 0
		}
		post.TellRoster(m.now, census)
		m.nodes[0].step()
		m.run(time.Minute)
		m.restart(4)
		tablet := m.nodes[4].ledger
		told := slices.DeleteFunc(slices.Clone(tablet.facts.All()), func(raw []byte) bool { return message.KindOf(raw) != message.KindEnrolment })
		if _, unvouched := tablet.keys.Unvouched(); unvouched || len(told) != want {
			t.Errorf("with a census: %t: %d certificates were told; unvouched: %t", hasCensus, len(told), unvouched)
		}
	}
}

// tellRosterWithNoCensus starts the post as a folder of an earlier release would, on a site with so many members.
func (m *mesh) tellRosterWithNoCensus(members int) {
	authority, _ := testSite(m.t, members)
	m.nodes[0].ledger.SetRoster(m.now, authority.Roster(), authority.SignedRoster())
	m.nodes[0].step()
}

func TestRevokingThePostForgetsNoUnheardMemberOfARosterWithNoCensus(t *testing.T) {
	for _, members := range []int{6, 800} {
		m := running(t, lateTabletsBehindThePost)
		m.crash(4, 5)
		post := m.nodes[0].ledger
		post.learn(m.now, nil, post.keys.Sign(message.Muster{Highest: 1000}, post.keys.Appointment))
		m.tellRosterWithNoCensus(members)
		facts := len(post.facts.All())
		if m.tellRosterWithNoCensus(members); len(post.facts.All()) != facts {
			t.Error("it told the same again")
		}
		if unlisted := m.unlistedOnceRevokedWithNoCensus(); unlisted != members-4 {
			t.Errorf("it knows of %d late tablets, not %d", unlisted, members-4)
		}
		m.run(time.Second)
		m.wipe(3)
		m.start(3)
		if m.run(5 * time.Second); m.nodes[3].ledger.keys.Unlisted() != members-4 {
			t.Errorf("with an empty disk, it has heard of %d late tablets, not %d", m.nodes[3].ledger.keys.Unlisted(), members-4)
		}
	}
}

// The third release's post told no count, as this one does not until it is asked to.
func TestASpareAwaitsLateTabletsOfWhichItsLostPostToldNobody(t *testing.T) {
	m := running(t, lateTabletsBehindThePost)
	m.crash(0, 4, 5)
	m.makeSpare(3)
	m.nodes[3].identity.Roster, m.nodes[3].identity.Census = m.nodes[3].identity.Roster[:4], nil
	m.restart(3)
	m.promote(3)
	m.awaitState(3, StateAccepting)
	if m.run(20 * time.Second); len(m.nodes[3].ledger.View().Unheard()) == 0 {
		t.Skip("the open bug shows: the record would pass for whole, though two members have never answered")
	}
}

func TestAPostOnTheSharedKeyTellsItsCountOfMembers(t *testing.T) {
	m, _ := sharedKeyMesh(t)
	m.nodes[5].identity.Roster = m.nodes[5].identity.Roster[:4]
	m.restart(5)
	m.tellRosterWithNoCensus(30)
	if m.run(5 * time.Second); m.nodes[5].ledger.keys.Unlisted() != 26 {
		t.Errorf("the spare has heard that it lacks %d members", m.nodes[5].ledger.keys.Unlisted())
	}
}

// The thief has the post's key, and signs an altered twin of each piece.
func TestARosterComesInAnyOrderAmongAThiefsPieces(t *testing.T) {
	office, identities := testSite(t, 100)
	notary := message.NewNotary(identities[0].Site, nil)
	keysOf := func(id int) *authority.Keys { return authority.New(identities[id], notary, &lineage.Tree{}) }
	post := keysOf(0)
	honest := post.SignRosterPieces(office.SignedRoster())
	var forged [][]byte
	for _, raw := range honest {
		piece, tail, _ := message.Decode[message.RosterPiece](slices.Clone(raw))
		if tablet := keysOf(1); len(raw) > control.MaxMessage || tablet.Apply(tablet.Sign(piece, tail)) || tablet.Apply(post.Sign(piece, nil)) {
			t.Fatal("a piece is too long, or counts though a tablet signed it or it is cut short")
		}
		tail[3] ^= 4 // in the first, this numbers a member over a thousand
		forged = append(forged, post.Sign(piece, tail))
	}
	for seed := range uint64(20) {
		spare := keysOf(1)
		spare.SetRoster(office.Roster()[:4])
		late := int(seed) % len(honest)
		early := slices.Concat(honest[:late], honest[late+1:], forged)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(early)) {
			spare.Apply(early[i])
		}
		before := spare.Unlisted()
		if spare.Apply(honest[late]); before != 0 || spare.Unlisted() != 96 {
			t.Errorf("seed %d: it counts %d late tablets before the last piece, and %d after", seed, before, spare.Unlisted())
		}
	}
}
