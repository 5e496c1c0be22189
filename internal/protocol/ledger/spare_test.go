package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/backlog"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// unattended is a site whose spares take over by themselves, and whose publisher turns to whichever node accepts.
type unattended struct {
	*mesh
	*publisher
	changes int
	ending  bool // there is nothing more to publish
	// marked has how far each term's post has marked.
	marked map[TermID]uint64
}

func newUnattended(t *testing.T, seed uint64, spares ...int) *unattended {
	m := newMesh(t, seed, ladder)
	m.takeover = true
	for _, id := range spares {
		m.nodes[id].identity = m.nodes[id].identity.AsSpare(m.nodes[0].identity)
	}
	m.startAll()
	m.awaitPanel(0, 1, 2, 3, 4)
	u := &unattended{mesh: m, publisher: m.publisher('a'), marked: map[TermID]uint64{}}
	u.work(time.Second)
	return u
}

// work publishes for a while.
func (u *unattended) work(span time.Duration) {
	accepts := func(id int) bool { return u.nodes[id].ledger != nil && u.nodes[id].ledger.Confirmed(u.now) }
	for end := u.now + span; u.now < end; u.run(100 * time.Millisecond) {
		if !u.ending {
			u.total = min(u.total+1, uint64(len(u.accepted))+20)
		}
		for id, n := range u.nodes {
			if accepts(id) && !accepts(u.post) {
				u.post, u.changes = id, u.changes+1
			}
			if l := n.ledger; l != nil {
				u.marked[l.mark.Term] = max(u.marked[l.mark.Term], l.mark.Packets)
			}
		}
	}
}

// longestPause is the longest time with no acceptance in some work.
func (u *unattended) longestPause(span time.Duration) (longest time.Duration) {
	last := u.now
	u.onAccept = func(uint64, Outcome) { longest, last = max(longest, u.now-last), u.now }
	u.work(span)
	u.onAccept(0, Outcome{})
	u.onAccept = nil
	return longest
}

func (u *unattended) notices() (count int) {
	for _, n := range u.nodes {
		count += n.reader.notices
	}
	return count
}

// expect checks who the post is and how often that has changed, and that every reader has the stream with no notice.
func (u *unattended) expect(post, changes int) {
	u.t.Helper()
	if u.settle(u.publisher); u.post != post || u.changes != changes || u.notices() > 0 {
		u.t.Fatalf("the post is %d after %d changes, with %d notices\n%s", u.post, u.changes, u.notices(), u.mesh)
	}
}

func TestASpareTakesOverAndHandsBack(t *testing.T) {
	for name, lose := range map[string]func(*unattended){
		"power cut":             func(u *unattended) { u.powerLoss(0) },
		"with a member's":       func(u *unattended) { u.powerLoss(0, 3) },
		"disk lost":             func(u *unattended) { u.wipe(0) },
		"cut off":               func(u *unattended) { u.partition(0) },
		"cut off with a tablet": func(u *unattended) { u.partition(0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnattended(t, 1, 2, 9)
			if lose(u); u.longestPause(8*time.Second) > 4*time.Second {
				t.Errorf("the takeover was late")
			}
			if s := u.status(2); !s.Sure || !s.StandIn || len(s.Unanswered) > 0 || u.post != 2 {
				t.Fatalf("%+v\n%s", s, u.mesh)
			}
			u.partition()
			u.startAll()
			u.work(2 * time.Second)
			if o := u.offer(0, 'b', 1, nil); o.Verdict != Unknown || o.RetryAfter == 0 {
				t.Errorf("a publisher at the first post is told %+v", o)
			}
			if pause := u.longestPause(12 * time.Second); pause > time.Second {
				t.Errorf("handing back took %v", pause)
			}
			u.expect(0, 2)
			u.awaitSureTerm(0)
			u.expectState(2, StateFollowing)
			for number := range u.total {
				if _, err := u.nodes[7].ledger.ReadPastNumber(new(Progress), number, Cursor{Seq: number}, int(u.total)); err != nil {
					t.Fatalf("after the bare number %d: %v", number, err)
				}
			}
		})
	}
}

func TestTheSecondSpareTakesOverFromTheFirst(t *testing.T) {
	u := newUnattended(t, 1, 2, 9)
	for _, post := range []int{0, 2} {
		u.powerLoss(post)
		u.work(6 * time.Second)
	}
	u.expect(9, 2)
}

// Spare 9 is cut off as soon as it has the panel's answers, and accepts updates in a term that the panel never hears of.
func TestNobodyOverlooksASpareThatThePanelHasAnswered(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.hops = 100
	u.work(time.Second)
	u.settle(u.publisher)
	u.wipe(0)
	u.await("the answers", time.Minute, func() bool { return !u.nodes[9].ledger.election.Opening().IsZero() })
	u.partition(7, 8, 9)
	u.powerLoss(1, 2, 3, 4)
	u.startAll()
	u.work(20 * time.Second)
	u.expectState(9, StateAccepting)
	if u.nodes[0].ledger.Leads() {
		t.Errorf("the old post has opened a term\n%s", u.mesh)
	}
	u.partition()
	u.work(15 * time.Second)
	if u.settle(u.publisher); u.notices() > 0 {
		t.Errorf("there was a branch\n%s", u.mesh)
	}
}

func TestAQuickRestartMovesNothing(t *testing.T) {
	u := newUnattended(t, 1, 2, 9)
	for range 3 {
		u.crash(0)
		u.work(2 * time.Second)
		u.start(0)
		u.work(time.Second)
	}
	u.expect(0, 0)
}

func TestTheRoleDoesNotFollowAPostThatFlaps(t *testing.T) {
	longtest.Only(t)
	for up, changes := range map[time.Duration]int{8 * time.Second: 1, 15 * time.Second: 3} {
		for _, down := range []func(*mesh, ...int){(*mesh).powerLoss, (*mesh).partition} {
			u := newUnattended(t, 1, 2)
			for range 8 {
				down(u.mesh, 0)
				u.work(5 * time.Second)
				u.partition()
				u.start(0)
				u.work(up)
			}
			u.expect(2, changes)
			u.work(20 * time.Second)
			u.expect(0, changes+1)
		}
	}
}

func TestASpareThatIsCutOffDisturbsNoPost(t *testing.T) {
	for _, side := range [][]int{{9}, {3, 4, 6, 8, 9}} { // alone, and with half of the panel
		u := newUnattended(t, 1, 9)
		u.partition(side...)
		u.work(20 * time.Second)
		u.partition()
		if u.expect(0, 0); u.nodes[9].ledger.promise().Count != 1 {
			t.Error("it has bid")
		}
	}
}

func TestASpareThatCouldAcceptNothingDoesNotBid(t *testing.T) {
	m := newMesh(t, 1, twoCamps)
	m.takeover = true
	m.startAll()
	m.makeSpare(1)
	m.run(10 * time.Second)
	m.awaitPanel(0, 0, 1, 2)
	m.partition(1, 2)
	if m.run(20 * time.Second); m.nodes[1].ledger.promise().Count != 1 {
		t.Error("it has")
	}
}

func TestASpareSaysWhenOnlyAPromotionCanHelp(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.powerLoss(0, 1, 3)
	if u.work(15 * time.Second); !strings.Contains(u.nodes[9].ledger.WhyNoTakeover(u.now), "panel") {
		t.Fatalf("it does not say\n%s", u.mesh)
	}
	u.start(3)
	u.work(8 * time.Second)
	if u.expect(9, 1); u.nodes[9].ledger.WhyNoTakeover(u.now) != "" {
		t.Error("it still says so")
	}
}

func TestSomeSparesNeverTakeOver(t *testing.T) {
	for name, bar := range map[string]func(*unattended){
		"opted out": func(u *unattended) {
			u.takeover = false
			u.restart(9)
		},
		"revoked": func(u *unattended) { u.revokeAt(0, 9) },
		"revoked, and has not heard": func(u *unattended) {
			u.unheard = func(to int, kind message.Kind) bool { return to == 9 && kind == message.KindRevocation }
			u.revokeAt(0, 9)
		},
	} {
		u := newUnattended(t, 1, 9)
		bar(u)
		u.work(time.Second)
		u.powerLoss(0)
		if u.work(20 * time.Second); u.nodes[9].ledger.promise().Count != 1 {
			t.Errorf("one that is %s has bid", name)
		}
	}
}

func TestAPromotedSpareKeepsTheRoleAndTheOldPostStandsInForIt(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.powerLoss(0)
	u.work(5 * time.Second)
	u.promote(9)
	u.start(0)
	u.work(20 * time.Second)
	u.expect(9, 1)
	u.powerLoss(9)
	u.work(5 * time.Second)
	u.expect(0, 2)
	u.start(9)
	u.work(15 * time.Second)
	u.expect(9, 3)
}

func TestASpareTakesOverOnTheWordOfMembersThatItsRosterLacks(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 4}, {0, 5}, {0, 6}, {4, 1}, {5, 2}, {6, 3}, {1, 2}, {1, 3}})
	m.takeover = true
	spare := m.nodes[1]
	spare.identity = spare.identity.AsSpare(m.nodes[0].identity)
	spare.identity.Roster = spare.identity.Roster[:4]
	m.startAll()
	m.publisher('a').publish(10)
	m.awaitPanel(0, 4, 5, 6)
	m.powerLoss(0)
	m.awaitSureTerm(1)
}

// Nobody promotes. Whatever a post has marked is in the history of every later term.
func TestStormsWithNoOperatorStrandNothing(t *testing.T) {
	longtest.Middling(t)
	for seed := range uint64(longtest.Seeds(*seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			u := newUnattended(t, seed, 2, 9)
			u.loss = []float64{0, 0.02, 0.2}[seed%3]
			u.hops = seed % 2 * 100
			u.storm()
			u.partition()
			u.startAll()
			u.await("a post", 2*time.Minute, func() bool { return u.longestPause(5*time.Second) < 2*time.Second })
			u.ending = true
			u.work(15 * time.Second)
			u.settle(u.publisher)
			terms := u.nodes[u.post].ledger.terms
			forced := slices.ContainsFunc(u.nodes[u.post].ledger.facts.All(), func(fact []byte) bool {
				opening, _, ok := message.DecodeOpening(fact)
				return ok && !opening.Sure && opening.Term.Count > 1
			})
			if forced {
				t.Error("a term was forced")
			}
			for term, packets := range u.marked {
				if packets > lineage.Share(terms.Find(term), terms.Newest()).Packets || u.notices() > 0 {
					t.Errorf("term %v marked %d packets, and readers had %d notices", term, packets, u.notices())
				}
			}
		})
	}
}

func (u *unattended) storm() {
	some := func(odds int) (ids []int) {
		for id := range u.nodes {
			if u.random.IntN(odds) == 0 {
				ids = append(ids, id)
			}
		}
		return ids
	}
	unreliable := u.random.IntN(5)
	for range 12 {
		switch u.random.IntN(9) {
		case 0:
			u.powerLoss(some(5)...)
		case 1, 2:
			u.powerLoss(u.post)
		case 3, 4:
			u.startAll()
		case 5, 6:
			u.partition(some(2)...)
		case 7:
			u.partition()
		case 8:
			u.wipe(unreliable)
			u.start(unreliable)
		}
		u.work(time.Duration(u.random.Float64() * float64([]time.Duration{time.Second, 8 * time.Second, 25 * time.Second}[u.random.IntN(3)])))
	}
}

// The thief needs no promotion where the panel is on his side of a split.
func TestAPostThatWaitsForItsPanelCanStillRevokeTheSpare(t *testing.T) {
	u := newUnattended(t, 1, 5, 9)
	u.settle(u.publisher)
	u.partition(0, 1, 5)
	u.awaitState(9, StateAccepting)
	u.expectState(0, StateRefusing)
	authority, _ := testSite(t, len(u.nodes))
	tablet := u.nodes[1].ledger
	revocation := tablet.keys.Revocation(u.nodes[9].identity.Member)
	revocation.Unsure = true
	must(t, tablet.Revoke(u.now, authority.Sign(revocation)))
	u.run(time.Second)
	stolen := u.status(9).Term
	u.crash(9)
	u.partition()
	if u.run(2 * time.Second); !tablet.keys.Void(stolen) || !u.nodes[0].ledger.Leads() {
		t.Errorf("the thief's term stands\n%s", u.mesh)
	}
	u.awaitState(0, StateAccepting)
}

func TestAFarBidderThatDiesWithItsSecondStopsTheSiteUntilEitherIsBack(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.hops = 100
	u.powerLoss(0)
	u.work(5 * time.Second)
	u.start(0)
	u.await("the answers", time.Minute, func() bool { return !u.nodes[0].ledger.election.Opening().IsZero() })
	second := int(u.nodes[1].ledger.clerk.Bidder().Second.ID)
	u.powerLoss(0, second)
	u.work(30 * time.Second)
	u.expectWait(9, second)
	u.start(second)
	if pause := u.longestPause(5 * time.Second); pause > 3*time.Second || !u.status(9).Sure {
		t.Fatalf("it paused for %v\n%s", pause, u.mesh)
	}
	u.startAll()
	u.work(25 * time.Second)
	u.expect(0, 2)
}

func TestABidderThatDiesCostsNoMoreThanADeadPost(t *testing.T) {
	for name, dies := range map[string]func(*unattended) bool{
		"with its ballot out": func(u *unattended) bool { return u.nodes[9].ledger.keys.Ballot.Holder == 0 },
		"with its answers":    func(u *unattended) bool { return !u.nodes[0].ledger.election.Opening().IsZero() },
		"in its new term":     func(u *unattended) bool { return u.status(9).Post == 0 },
	} {
		for _, hops := range []uint64{1, 100} {
			t.Run(fmt.Sprint(name, ", at hop ", hops), func(t *testing.T) {
				t.Parallel()
				u := newUnattended(t, 1, 9)
				u.hops = hops
				u.powerLoss(0)
				u.work(5 * time.Second)
				u.start(0)
				u.await("its bid", time.Minute, func() bool { return dies(u) })
				u.powerLoss(0)
				if pause := u.longestPause(8 * time.Second); pause > 4*time.Second || u.status(9).Forced > 0 {
					t.Fatalf("it paused for %v\n%s", pause, u.mesh)
				}
				u.expect(9, 1)
			})
		}
	}
}

func TestAPostServesItsProbationWhileItCatchesUp(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.powerLoss(0)
	u.work(5 * time.Second)
	u.publish(2 * backlog.ShortGap)
	u.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 0 {
			return nil
		}
		return raw
	}
	u.start(0)
	u.work(12 * time.Second)
	u.expectState(9, StateAccepting)
	u.tamper = nil
	u.await("the backlog", time.Minute, func() bool { return u.status(0).Delivered == u.total })
	u.work(2 * time.Second)
	u.expect(0, 2)
}

func TestAFarSpareAcceptsOnTheSeatOfItsSecondAlone(t *testing.T) {
	u := newUnattended(t, 1, 8)
	u.hops = 100
	u.work(time.Second)
	u.unheard = func(to int, kind message.Kind) bool { return to <= 4 && kind == message.KindPanel }
	if u.powerLoss(0); u.longestPause(8*time.Second) > 4*time.Second || !u.status(8).Sure {
		t.Errorf("it has waited for the old panel\n%s", u.mesh)
	}
}
