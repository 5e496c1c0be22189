package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

// seek is work for a publisher that also tells some spares that it has no post.
func (u *unattended) seek(span time.Duration, spares ...int) {
	for end := u.now + span; u.now < end; u.work(time.Second) {
		for _, id := range spares {
			u.nodes[id].ledger.PublisherWaits(u.now)
		}
	}
}

func (u *unattended) hasBid(id int) bool { return u.nodes[id].ledger.state.Ballot != nil }

type keptReports struct{ allowed, urgent bool }

func (r keptReports) Allowed() bool          { return r.allowed }
func (r keptReports) Keeps(urgent bool) bool { return urgent == r.urgent }

func TestMostOfTheSiteStandsInForAPanelThatDiedWithThePost(t *testing.T) {
	for name, dead := range map[string][]int{"two members": {0, 1, 3}, "all four": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnattended(t, 1, 8, 9)
			u.powerLoss(dead...)
			if u.seek(20*time.Second, 8, 9); u.post != 8 || u.status(8).Forced != 1 || u.hasBid(9) {
				t.Fatalf("the post is %d\n%s", u.post, u.mesh)
			}
			u.startAll()
			u.work(20 * time.Second)
			u.expect(0, 2)
			u.awaitSureTerm(0)
		})
	}
}

func TestASpareGoesOnIfThePanelDiesOnceItHasConsented(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.powerLoss(0)
	u.await("its bid", time.Minute, func() bool { return u.hasBid(9) })
	u.powerLoss(1, 3)
	u.work(20 * time.Second)
	u.expect(9, 1)
}

func TestASplitMovesNothingUnlessMostOfTheSiteHasLongWantedAPost(t *testing.T) {
	longtest.Only(t)
	for name, split := range map[string]func(*unattended){
		"nothing waits": func(u *unattended) {
			u.partition(0, 1, 3)
			u.work(80 * time.Second)
		},
		"the publisher has gone away": func(u *unattended) {
			u.partition(0, 1, 3)
			u.seek(5*time.Second, 9)
			u.work(20 * time.Second)
		},
		"each split is short": func(u *unattended) {
			for range 3 {
				u.partition(0, 1, 3)
				u.seek(14*time.Second, 9)
				u.partition()
				u.seek(time.Second, 9)
			}
		},
		"it has four of nine": func(u *unattended) {
			u.partition(6, 7, 8, 9)
			u.seek(30*time.Second, 9)
		},
		"it takes no reports": func(u *unattended) {
			u.nodes[9].ledger.SetReports(keptReports{urgent: true})
			u.partition(0, 1, 3)
			u.work(80 * time.Second)
		},
		"it is revoked, and has not heard": func(u *unattended) {
			u.unheard = func(to int, kind message.Kind) bool { return to == 9 && kind == message.KindRevocation }
			u.revokeAt(0, 9)
			u.work(time.Second)
			u.partition(0, 1, 3)
			u.seek(30*time.Second, 9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnattended(t, 1, 9)
			if split(u); u.hasBid(9) {
				t.Errorf("it has bid\n%s", u.mesh)
			}
		})
	}
}

func TestReportsThatWaitGetAPostTheUrgentOnesSooner(t *testing.T) {
	longtest.Only(t)
	for urgent, wait := range map[bool]time.Duration{true: time.Minute, false: 5 * time.Minute} {
		u := newUnattended(t, 1, 9)
		u.nodes[9].ledger.SetReports(keptReports{allowed: true})
		u.nodes[5].ledger.SetReports(keptReports{urgent: urgent})
		u.powerLoss(0, 1, 3)
		if u.work(wait - 2*time.Second); u.hasBid(9) {
			t.Errorf("it did not wait for %v", wait)
		}
		u.work(8 * time.Second)
		u.expect(9, 1)
	}
}

func TestAPublisherThatOnlyStandsByGetsAPostAfterAMinute(t *testing.T) {
	longtest.Only(t)
	u := newUnattended(t, 1, 9)
	u.powerLoss(0, 1, 3)
	for second := range 66 {
		if u.nodes[9].ledger.PublisherStandsBy(u.now); second < 60 && u.hasBid(9) {
			t.Fatalf("it has bid after %d s", second)
		}
		u.work(time.Second)
	}
	u.expect(9, 1)
}

func TestWhatAnOutvotedPostAcceptedComesBack(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.ending = true
	u.settle(u.publisher)
	s := &story{mesh: u.mesh, owed: map[string]bool{}}
	u.partition(0, 1, 3)
	u.seek(20*time.Second, 9)
	s.publishAt(0, 20)
	s.publishAt(9, 10)
	u.run(time.Second)
	u.partition()
	u.await("every update, and the role back", time.Minute, func() bool { return s.accepting(0) && s.lacking(1)+s.lacking(7) == 0 })
	if u.nodes[1].reader.notices != 1 || u.nodes[7].reader.notices != 0 {
		t.Errorf("only the old post's side is to be told\n%s", u.mesh)
	}
}
