package ledger

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/ledger/takeover"
	"tidecast/internal/protocol/store"
)

// withOtherWitnesses is an unattended site whose panel is 1 to 4, and whose post has links to 7 and 8 too.
func withOtherWitnesses(t *testing.T, spares ...int) *unattended {
	u := newUnattended(t, 1, spares...)
	u.pairs = append(slices.Clone(ladder), [2]int{0, 7}, [2]int{0, 8}, [2]int{2, 3})
	u.relink()
	u.work(time.Second)
	u.awaitPanel(0, 1, 2, 3, 4)
	return u
}

func (u *unattended) hasBid(id int) bool { return u.nodes[id].ledger.state.Ballot != nil }

// expectWait checks that a node tells its operator and its publishers whom it waits for, and of promote.
func (m *mesh) expectWait(id, awaited int) {
	m.t.Helper()
	s, name := m.status(id), m.nodes[awaited].identity.Name
	listed := slices.ContainsFunc(s.Awaited, func(member site.Member) bool { return member.Name == name })
	for _, reason := range []string{s.Reason, m.offer(id, 'w', 1, nil).Reason} {
		if !listed || !strings.Contains(reason, name) || !strings.Contains(reason, PromoteAdvice) {
			m.t.Fatalf("node %d does not say that it waits for %s: %q\n%s", id, name, reason, m)
		}
	}
}

func TestAPostThatNoSpareCanReplaceGoesOnWithAnyTwoTablets(t *testing.T) {
	for name, prepare := range map[string]func(*unattended){
		"in reach": func(*unattended) {},
		"switched off": func(u *unattended) {
			u.crash(9)
			u.work(takeover.StandbyLife + time.Second)
		},
		"unable to write": func(u *unattended) {
			u.nodes[9].disk.SetFault(func(vfs.Op, string) error { return syscall.EIO })
			u.work(takeover.StandbyLife + 5*time.Second)
		},
		"revoked": func(u *unattended) {
			u.crash(9)
			u.revokeAt(0, 9)
			u.run(reviewGap)
		},
	} {
		for _, restarts := range []bool{false, true} {
			u := withOtherWitnesses(t, 9)
			prepare(u)
			if u.crash(1, 2, 3, 4); restarts {
				u.restart(0)
				u.awaitSureTerm(0)
			} else if pause := u.longestPause(3 * time.Second); pause > time.Second {
				t.Errorf("with its spare %s, it paused for %v", name, pause)
			}
			u.work(time.Second)
			u.nodes[9].disk.SetFault(nil)
			u.startAll()
			u.expect(0, 0)
		}
	}
}

func TestAPostThatLosesItsPanelAndASpareWaitsForEither(t *testing.T) {
	for _, back := range [][]int{{9}, {1, 2}} {
		for _, restarts := range []bool{false, true} {
			u := withOtherWitnesses(t, 9)
			if u.crash(1, 2, 3, 9); restarts {
				u.restart(0)
			}
			for _, span := range []time.Duration{3 * time.Second, 40 * time.Second} {
				u.run(span)
				u.expectWait(0, 9)
			}
			u.start(back...)
			u.awaitState(0, StateAccepting)
			u.startAll()
			u.expect(0, 0)
		}
	}
}

func TestNoSplitHasAPostOnEachSide(t *testing.T) {
	for _, c := range []struct {
		side         []int
		post, waiter int
	}{{[]int{0, 1, 3}, 0, 9}, {[]int{0, 7, 8}, 9, 0}} {
		u := withOtherWitnesses(t, 9)
		u.partition(c.side...)
		for u.work(6 * time.Second); u.now < 40*time.Second; u.work(time.Second) {
			u.expectWait(c.waiter, c.post)
		}
		u.expectState(c.post, StateAccepting)
		u.partition()
		if u.settle(u.publisher); u.notices() > 0 {
			t.Errorf("there was a branch\n%s", u.mesh)
		}
	}
}

func TestASpareCannotTakeOverOnAPanelThatThePostHasLeft(t *testing.T) {
	for name, forget := range map[string]func(u *unattended, leave func()){
		"it was off": func(u *unattended, leave func()) {
			u.crash(9)
			u.work(takeover.StandbyLife + time.Second)
			leave()
		},
		"it has lost its disk": func(u *unattended, leave func()) {
			leave()
			u.wipe(9)
		},
		"it is put back from a copy": func(u *unattended, leave func()) {
			backup := u.nodes[9].disk.Snapshot()
			leave()
			u.crash(9)
			u.nodes[9].disk.RestoreCopy(backup)
		},
	} {
		u := withOtherWitnesses(t, 9)
		forget(u, func() {
			u.crash(1, 2, 3, 4)
			u.work(20 * time.Second)
		})
		u.partition(1, 2, 3, 4, 9)
		u.startAll()
		if u.work(20 * time.Second); u.hasBid(9) {
			t.Fatalf("%s, and has bid\n%s", name, u.mesh)
		}
		u.expectWait(9, 0)
		u.partition()
		u.expect(0, 0)
	}
}

func TestAPostThatComesBackWithItsPanelHasNotBeenReplaced(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.powerLoss(0, 1, 2, 3, 4)
	for u.run(6 * time.Second); u.now < 40*time.Second; u.run(time.Second) {
		u.expectWait(9, 0)
	}
	u.startAll()
	u.expect(0, 0)
}

func TestAPostThatHasForgottenAnythingDoesNotTrustAPanel(t *testing.T) {
	for _, disk := range []string{"empty", "copied"} {
		u := withOtherWitnesses(t)
		backup := u.nodes[0].disk.Snapshot()
		u.crash(1, 2, 3)
		u.work(5 * time.Second)
		if u.wipe(0); disk == "copied" {
			u.nodes[0].disk.RestoreCopy(backup)
		}
		u.partition(0, 1, 2, 3)
		u.startAll()
		u.run(40 * time.Second)
		u.expectWait(0, 7)
		u.partition()
		u.awaitSureTerm(0)
		u.expect(0, 0)
	}
}

func TestAPostGoesOnOnceEveryMemberShowsThatItsRivalsDiskIsGone(t *testing.T) {
	u := withOtherWitnesses(t, 9)
	u.wipe(1, 2, 3, 9)
	u.crash(6)
	u.start(1, 2, 3, 9)
	u.run(20 * time.Second)
	u.expectWait(0, 6)
	u.start(6)
	u.awaitSureTerm(0)
	u.expect(0, 0)
}

// rsynced is a folder whose state has been put back with its old times, and whose lock has been left alone.
type rsynced struct{ *vfs.Sim }

func (rsynced) Ages(name string) (vfs.Ages, bool) {
	if name == store.ValueFile(stateName) {
		return vfs.Ages{Written: -time.Minute}, true
	}
	return vfs.Ages{}, true
}

func TestATabletThatRsyncPutBackDoesNotVoteForWhatItForgot(t *testing.T) {
	u := withOtherWitnesses(t, 1)
	backup := u.nodes[3].disk.Snapshot()
	u.partition(1, 2)
	u.work(3 * time.Second)
	u.crash(3)
	u.nodes[3].disk, u.nodes[3].folder = backup, rsynced{backup}
	u.partition(1, 2, 3)
	u.start(3)
	if u.work(20 * time.Second); u.hasBid(1) {
		t.Fatalf("the spare has bid\n%s", u.mesh)
	}
	u.partition()
	u.expect(0, 0)
}

func TestNoTakeoverUndoesAPromotionThatIsStillFetching(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.crash(9)
	u.publish(400)
	began := u.now
	u.tamper = func(_, to int, n uint64, raw []byte) []byte {
		if to == 9 && time.Duration(n)*60*time.Millisecond > u.now-began {
			return nil
		}
		return raw
	}
	u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	u.start(9)
	u.promote(9)
	u.run(time.Second)
	promotion := u.nodes[9].ledger.keys.Ballot.Term
	if u.awaitState(9, StateAccepting); u.status(9).Term != promotion || u.now < began+15*time.Second {
		t.Errorf("it was outbid, or had nothing to fetch\n%s", u.mesh)
	}
}

func TestAPostGoesByThePanelThatAnEarlierReleaseSaved(t *testing.T) {
	for _, answering := range [][]int{{1, 2, 3}, {7, 8, 9}, {7, 8}} {
		u := withOtherWitnesses(t, 9)
		post := u.nodes[0].ledger
		newest := post.clerk.Newest()
		members := panel.Panel{Members: newest.Members}.Encode()
		heirless := post.post.Sign(message.Panel{PanelID: newest.ID}, members[:len(members)-1])
		for id, n := range u.nodes {
			n.ledger.election.Resign(u.now)
			s := &n.ledger.state
			s.Version, s.Panel, s.Rivals = 2, heirless, nil
			n.ledger.saveState(nil)
			u.run(10 * syncTime)
			u.crash(id)
		}
		if u.start(append(answering, 0)...); answering[0] != 1 { // the spare may have led on another disk
			u.run(40 * time.Second)
			u.expectWait(0, 1)
		} else {
			u.awaitSureTerm(0)
		}
	}
}

// The spare waits for one last answer. Meanwhile the post leads again with two that have given theirs, and then forgets that.
func TestAnswersFromBeforeAPostLostItsDiskOpenNoTerm(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 3}, {2, 3}, {3, 4}, {3, 5}, {4, 5}})
	m.takeover = true
	m.startAll()
	m.makeSpare(3)
	m.run(10 * time.Second)
	m.crash(0)
	m.await("its bid", time.Minute, func() bool { return m.nodes[4].ledger.keys.Ballot.Holder == 3 })
	m.wipe(3)
	m.start(3)
	m.await("the answers", time.Minute, func() bool { return len(m.status(3).Unanswered) == 1 })
	m.partition(0, 1, 2)
	m.start(0)
	m.publisher('a').publish(10)
	m.wipe(0)
	m.pairs = append(m.pairs, [2]int{0, 4})
	m.partition(1, 2)
	m.start(0)
	if m.run(30 * time.Second); m.status(3).Term.Count > 1 {
		t.Errorf("the spare has opened a term\n%s", m)
	}
}

func TestTheSuccessorOfAPromotedPostListsThoseThatItWentWithout(t *testing.T) {
	u := newUnattended(t, 1, 8, 9)
	u.powerLoss(0, 1, 3)
	u.promote(9)
	u.work(10 * time.Second)
	u.powerLoss(9)
	if u.awaitSureTerm(8); !slices.ContainsFunc(u.status(8).Unanswered, func(m site.Member) bool { return m.ID == 3 }) {
		t.Errorf("it lists %v", u.status(8).Unanswered)
	}
}

func TestAPostWithAnOldRosterLeavesTheRoleWithItsStandIn(t *testing.T) {
	u := newUnattended(t, 1, 2)
	post, roster := u.nodes[0], u.nodes[0].identity.Roster
	u.powerLoss(0)
	u.nodes[2].ledger.TellRoster(u.now, nil)
	u.work(5 * time.Second)
	post.identity.Roster = roster[:5]
	u.start(0)
	u.work(20 * time.Second)
	u.expect(2, 1)
	post.ledger.SetRoster(u.now, roster, nil)
	u.work(2 * time.Second)
	u.expect(0, 2)
}

func TestASpareThatHasOptedOutNeverStopsThePost(t *testing.T) {
	m := newMesh(t, 1, append(slices.Clone(ladder), [2]int{0, 7}, [2]int{0, 8}))
	m.makeSpare(9)
	m.start(0, 1, 2, 3, 4)
	m.awaitPanel(0, 1, 2, 3, 4)
	m.startAll()
	m.crash(1, 2, 3, 9)
	m.run(5 * time.Second)
	m.expectState(0, StateAccepting)
}

func TestASpareThatReturnsIsAnHeirAgainWheneverItDoes(t *testing.T) {
	for away := takeover.StandbyLife - time.Second; away < takeover.StandbyLife+3*time.Second; away += 500 * time.Millisecond {
		u := withOtherWitnesses(t, 9)
		// The post then waits for the seats of a panel without the spare, which comes back before they do.
		u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindSeat }
		u.partition(9)
		u.work(away)
		u.partition()
		u.work(5 * time.Second)
		u.unheard = nil
		if u.work(10 * time.Second); !u.nodes[9].ledger.takeover.IsHeir() {
			t.Errorf("after %v away it is no heir\n%s", away, u.mesh)
		}
	}
}
