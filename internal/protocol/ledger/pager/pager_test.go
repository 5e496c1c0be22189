package pager

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fold"
	"tidecast/internal/protocol/ledger/table"
	"tidecast/internal/testkit/longtest"
)

func (s *site) feed(updates, subjects, size int) {
	for i := range updates {
		s.publish(packet.Label{Subject: fmt.Sprint("s", i%subjects)}, size)
	}
}

func TestEveryExactTableIsTheFoldOfTheLog(t *testing.T) {
	for seed := range longtest.Seeds(uint64(12)) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSite(t)
		subjects, follower, seldom := []int{5, 80, 900}[seed%3], s.newNode(), s.newNode()
		var stranded []packet.Record
		for step := range 40 {
			s.early = seed%2 == 0 && step < 20+10*int(seed%3)
			switch random.IntN(8) {
			case 0:
				fork := len(s.log) - random.IntN(min(len(s.log), 400)+1)
				stranded = append(stranded, slices.Concat(s.ends[fork:]...)...)
				s.open(fork)
			case 1: // in any order, as from several branches
				random.Shuffle(len(stranded), func(a, b int) { stranded[a], stranded[b] = stranded[b], stranded[a] })
				for ; len(stranded) > 0 && random.IntN(100) > 0; stranded = stranded[1:] {
					stranded[0].Recovered, stranded[0].Superseded = true, !s.early && s.hasLater(stranded[0])
					s.add(stranded[0])
				}
			case 2:
				s.wall = s.wall.Add(time.Duration(random.IntN(60)-30) * time.Second)
			case 3:
				s.idle(time.Duration(random.IntN(20)) * time.Second)
			default:
				s.waitingSince = []time.Duration{0, control.Never}[random.IntN(2)]
				for range random.IntN(400) {
					label := packet.Label{Subject: fmt.Sprint(random.IntN(subjects)), Removes: random.IntN(4) == 0, Expires: time.Duration(random.IntN(2)*random.IntN(20)) * time.Second}
					s.publish(label, random.IntN(1500))
				}
			}
			follower.expectFold()
			if random.IntN(8) == 0 {
				seldom.expectFold()
				s.newNode().expectFold()
			}
		}
	}
}

func TestWhatANewTabletFetchesDoesNotGrowWithTheHistory(t *testing.T) {
	s := newSite(t)
	for _, updates := range []int{4000, 36_000} {
		s.feed(updates, 1000, 100)
		tablet := s.newNode()
		if tablet.expectFold(); len(tablet.got) > 4*packet.PageGap {
			t.Errorf("it fetched %d of %d packets", len(tablet.got), len(s.log))
		}
	}
	if pages := s.pagePackets(0); pages > len(s.log)/16 {
		t.Errorf("%d of a busy site's %d packets are pages", pages, len(s.log))
	}
}

func TestALullAfterABurstGetsOneSweep(t *testing.T) {
	s := newSite(t)
	s.feed(8000, 400, 900)
	s.idle(time.Minute)
	tablet, made := s.newNode(), len(s.log)
	if tablet.expectFold(); len(tablet.got) > 600 {
		t.Errorf("it fetched %d packets", len(tablet.got))
	}
	if s.idle(time.Minute); len(s.log) > made {
		t.Errorf("an idle post made %d more packets", len(s.log)-made)
	}
}

func TestLittleFollowsTheLastPageOfASmallState(t *testing.T) {
	for _, c := range []struct {
		subjects int
		idle     time.Duration
	}{{3, 0}, {40, 10 * time.Second}} {
		s := newSite(t)
		s.feed(packet.PageGap, c.subjects, 900)
		for range 12 {
			s.feed(230, c.subjects, 900)
			s.idle(c.idle)
			tablet := s.newNode()
			if tablet.expectFold(); len(tablet.got) > 2*packet.PageSlot {
				t.Errorf("%+v: it fetched %d packets", c, len(tablet.got))
			}
		}
		if pages := s.pagePackets(0); c.idle == 0 && pages > len(s.log)/16 || len(s.log) > 2*(packet.PageGap+12*230) {
			t.Errorf("%+v: %d of %d packets are pages", c, pages, len(s.log))
		}
	}
}

func TestATabletThatIsReadingOnTakesTheSweepOfALull(t *testing.T) {
	s := newSite(t)
	s.feed(2*packet.PageGap-80, 40, 900)
	tablet := &slowNode{node: s.newNode()}
	keeper := fold.New(tablet)
	for range 100 {
		keeper.Advance(nil)
		s.idle(100 * time.Millisecond)
	}
	if keeper.At < 2*packet.PageGap-packet.BlockSize {
		t.Errorf("it is at packet %d of %d", keeper.At, len(s.log))
	}
}

func TestPagesThatLagBehindABurstAreNotAllFetchedAndAreMadeGoodInTheLull(t *testing.T) {
	s := newSite(t)
	s.feed(packet.PageGap+100, 20, 900)
	for s.unmarkedFrom = len(s.log); len(s.log) < 6*packet.PageGap+50; {
		s.feed(1, 20, 900)
	}
	s.unmarkedFrom = 0
	tablet := slowNode{s.newNode()}
	keeper := fold.New(tablet)
	for range 20 {
		keeper.Advance(nil)
	}
	if tablet.got[2*packet.PageGap+10] {
		t.Error("it fetched a page that could be no newer than the last")
	}
	s.idle(10 * time.Second)
	late := s.newNode()
	if late.expectFold(); len(late.got) > packet.PageSlot {
		t.Errorf("after the lull a tablet fetched %d packets", len(late.got))
	}
}

func TestNoSweepIsWrittenWhileTheMarkIsTooFarBehindForItToHelp(t *testing.T) {
	s := newSite(t)
	s.feed(packet.PageGap+100, 20, 900)
	for s.unmarkedFrom = len(s.log); len(s.log) < 3*packet.PageGap; {
		s.feed(1, 20, 900)
	}
	before := len(s.log)
	if s.idle(30 * time.Second); len(s.log) > before+2*packet.PageSlot {
		t.Errorf("it has made %d packets", len(s.log)-before)
	}
}

// slowNode gets only pages.
type slowNode struct{ *node }

func (slowNode) Await(uint64) bool { return false }

func TestPagesGiveWayToUpdatesThatWait(t *testing.T) {
	s := newSite(t)
	s.feed(1000, 1000, 900)
	for _, c := range []struct {
		since  time.Duration
		urgent bool
		want   int
	}{{control.Never, false, mostPackets}, {0, false, leastPackets}, {control.Never, true, 5}} {
		s.waitingSince, s.urgent = c.since, c.urgent
		from := len(s.log)
		for len(s.log) < from+packet.PageGap {
			s.publish(packet.Label{}, 900)
		}
		if got := s.pagePackets(from); got != c.want {
			t.Errorf("%+v: the page has %d packets", c, got)
		}
	}
}

func TestTheLongestValuesDoNotStopASweep(t *testing.T) {
	s := newSite(t)
	s.waitingSince = 0
	for _, letter := range []string{"a", "b"} {
		s.publish(packet.Label{Subject: strings.Repeat(letter, packet.MaxSubject)}, packet.MaxValue)
	}
	s.feed(6000, 1, 900)
	tablet := s.newNode()
	if tablet.expectFold(); tablet.got[1] {
		t.Error("it needed the start of the log")
	}
}

func TestThereAreNoPagesWhileNoSubjectHasAValue(t *testing.T) {
	s := newSite(t)
	for range 2 {
		from := len(s.log)
		for i := range 3000 {
			if s.publish(packet.Label{Sender: "boat"}, 10); i == 1500 {
				s.open(len(s.log))
			}
		}
		tablet := s.newNode()
		if tablet.expectFold(); s.pagePackets(from) > 0 || len(tablet.got) > packet.PageGap+20 || s.pager.Review(s.now) != control.Never {
			t.Errorf("%d packets are pages, and a tablet fetched %d", s.pagePackets(from), len(tablet.got))
		}
		s.publish(packet.Label{Subject: "a"}, 10)
		s.publish(packet.Label{Subject: "b", Expires: time.Second}, 10)
		s.publish(packet.Label{Subject: "a", Removes: true}, 0)
		if s.idle(3 * time.Second); s.post.keeper.Table.Weight != 0 {
			t.Errorf("a removal and an expiry have left %d bytes", s.post.keeper.Table.Weight)
		}
	}
}

func TestATableIsPartialUntilItsHoleIsMendedOrPagedOver(t *testing.T) {
	s := newSite(t)
	s.feed(100, 100, 10)
	mended, paged := s.newNode(), s.newNode()
	for _, tablet := range []*node{mended, paged} {
		if tablet.lost = map[uint64]bool{50: true}; !tablet.read() || len(tablet.values) != 99 {
			t.Fatalf("it has %d values, and may not be partial", len(tablet.values))
		}
	}
	mended.lost = nil
	mended.expectFold()
	s.feed(1200, 1, 10)
	paged.expectFold()
}

func TestAPostsHoleMakesItsPagesPartialUntilItIsMended(t *testing.T) {
	s := newSite(t)
	s.post.lost = map[uint64]bool{50: true}
	s.feed(100, 100, 10)
	s.feed(1200, 1, 10)
	tablet := s.newNode()
	if !tablet.read() {
		t.Fatal("it is not partial")
	}
	s.post.lost = nil
	s.idle(time.Minute)
	tablet.expectFold()
}

func TestABranchResetsOnlyThoseWhoReadIt(t *testing.T) {
	s := newSite(t)
	early, late := s.newNode(), s.newNode()
	s.feed(10, 10, 10)
	early.expectFold()
	s.feed(20, 20, 10)
	late.expectFold()
	s.open(10)
	early.expectFold()
	if late.expectFold(); early.resets != 0 || late.resets != 1 {
		t.Errorf("they had %d and %d resets", early.resets, late.resets)
	}
}

func TestAFullTableTakesOnlyNewsOfItsOwnSubjects(t *testing.T) {
	s := newSite(t)
	entries := s.post.keeper.Table
	s.feed(1, 1, 10)
	entries.Weight = optionalLimit
	if _, err := s.pager.Reserve(s.now, "a bridge's", 1, table.Optional); err == nil {
		t.Error("a bridge may take the last of the room")
	}
	taken := 0
	for wait, err := false, error(nil); !wait; taken += packet.MaxValue {
		if wait, err = s.pager.Reserve(s.now, "new", packet.MaxValue, table.Routine); err != nil || taken > table.Limit-optionalLimit {
			t.Fatalf("with %d bytes on their way: %v", taken, err)
		}
	}
	entries.Weight = table.Limit
	if _, err := s.pager.Reserve(s.now, "new", 1, table.Routine); err == nil || !strings.Contains(err.Error(), "64 MiB") {
		t.Errorf("a new subject gets %v", err)
	}
	if wait, err := s.pager.Reserve(s.now, "s0", 1000, table.Routine); wait || err != nil {
		t.Errorf("one that it has gets %t, %v", wait, err)
	}
}

func TestWhatAPageShowsToBeGoneIsNotShownOnTheWayToIt(t *testing.T) {
	s := newSite(t)
	s.feed(4200, 100, 900)
	gone := s.pager.after + "!"
	s.publish(packet.Label{Subject: gone}, 10)
	s.publish(packet.Label{Subject: gone, Removes: true}, 0)
	s.feed(1000, 100, 900)
	tablet := s.newNode()
	if tablet.expectFold(); tablet.ever[gone] {
		t.Error("it came back for a moment")
	}
}

func TestARecoveredUpdateSendsNoNewTabletBackToItsFork(t *testing.T) {
	s := newSite(t)
	s.publish(packet.Label{Subject: "stranded"}, 10)
	stranded := slices.Concat(s.ends...)[0]
	s.open(0)
	for range 8 * packet.PageGap {
		s.publish(packet.Label{Subject: "other"}, 10)
	}
	stranded.Recovered = true
	s.add(stranded)
	n := s.newNode()
	if n.expectFold(); len(n.got) > packet.PageGap {
		t.Errorf("it fetched %d packets for two subjects", len(n.got))
	}
}

func TestAPostThatIsStillReadingItsTableLetsLittleIn(t *testing.T) {
	s := newSite(t)
	s.feed(100, 100, 10)
	s.post.keeper = fold.New(s.post)
	s.pager = New(Config{Keeper: s.post.keeper, Queue: s, First: uint64(len(s.log)), WallClock: s.pager.WallClock})
	taken := func(size int) (count int) {
		for i := range 100 {
			if wait, full := s.pager.Reserve(s.now, fmt.Sprint("new", i), size, table.Routine); !wait && full == nil {
				count++
			}
		}
		return count
	}
	if large, short := taken(32_000), taken(500); large > 4 || short < 100 {
		t.Errorf("it takes %d large values and %d short ones", large, short)
	}
	if s.pass(0); taken(32_000) < 100 {
		t.Error("it still waits once it has read the table")
	}
}

func TestUrgentUpdatesKeepNoSweepFromPassingALongValue(t *testing.T) {
	s := newSite(t)
	for i, size := range []int{10, 32_000, 10} {
		s.publish(packet.Label{Subject: fmt.Sprint(i)}, size)
	}
	s.urgent = true
	s.fill(4 * packet.PageGap)
	tablet := s.newNode()
	if tablet.expectFold(); tablet.got[10] {
		t.Error("a new tablet needs the whole log")
	}
}

func TestNoTrafficUsesUpTheRoomOfAHigherNeed(t *testing.T) {
	s := newSite(t)
	s.feed(1, 1, 10)
	entries := s.post.keeper.Table
	for _, need := range []table.Need{table.Optional, table.Routine, table.Urgent} {
		entries.Weight = limitFor(need, true)
		s.pager.room = room{}
		if wait, err := s.pager.Reserve(s.now, "new", packet.MaxValue, max(need+1, table.Urgent)); wait || err != nil {
			t.Errorf("after all that need %d may take, the next gets %t, %v", need, wait, err)
		}
	}
}

func TestStampedRemovalsTakeNoRoomFromValuesAndTheOldestGiveWay(t *testing.T) {
	s := newSite(t)
	stampOf := func(n int) packet.Stamp { return packet.StampAt(s.wall.Add(time.Duration(n-100) * time.Second)) }
	for n := range 3 {
		s.publish(packet.Label{Subject: fmt.Sprint(n), Removes: true, Stamp: stampOf(n)}, 0)
		s.pass(time.Second)
	}
	entries := s.post.keeper.Table
	if entries.Removed != entries.Weight || s.pager.MayHaveForgotten(stampOf(0)) {
		t.Fatalf("they weigh %d of %d, or one is forgotten already", entries.Removed, entries.Weight)
	}
	others := table.Limit - entries.Removed
	entries.Weight, entries.Removed = entries.Weight+others, table.Limit
	s.publish(packet.Label{Subject: "3", Removes: true, Stamp: stampOf(3)}, 0)
	if s.pass(time.Second); entries.Get("0") != "" || entries.Get("2") == "" || !s.pager.MayHaveForgotten(stampOf(0)) || s.pager.MayHaveForgotten(stampOf(101)) {
		t.Errorf("past their limit it has %d of them", entries.Len())
	}
	if wait, err := s.pager.Reserve(s.now, "new", packet.MaxValue, table.Optional); wait || err != nil {
		t.Errorf("a value gets %t, %v", wait, err)
	}
}

func TestAMembersShareGivesUpItsCallForHelpLast(t *testing.T) {
	s := newSite(t)
	for n := range uint64(20) {
		body := []string{"SOS: we are sinking", strings.Repeat("x", packet.MaxValue)}[min(n, 1)]
		label := packet.Label{Subject: fmt.Sprint("crews/b/", n), Sender: "b", Stamp: packet.Stamp{Clock: packet.Clock{Low: n + 1}, Run: 1}}
		r, _ := packet.Record{Publisher: packet.Publisher{byte(n)}, Counter: 1, Urgent: true, Body: []byte(body)}.WithLabel(label)
		e, _ := table.NewEntry(packet.Entry{Record: r}, n)
		s.post.keeper.Table.Put(e)
	}
	if surplus := s.pager.surplusOf("crews/b/"); len(surplus) == 0 || surplus[0].Subject() != "crews/b/1" {
		t.Errorf("%d go, and the call may be among them", len(surplus))
	}
}

func TestATableThatIsSlowerThanThePressSaysSoLongBeforeItLosesTrack(t *testing.T) {
	s := newSite(t)
	s.feed(1, 1, 10)
	s.unmarkedFrom = len(s.log)
	for s.pager.ahead.weight < 2*mostLag {
		s.publish(packet.Label{Subject: "position"}, 1000)
	}
	if s.pager.IsFarBehind() {
		t.Error("it only waits for the mark")
	}
	s.unmarkedFrom = 0
	if s.pager.Review(s.now); !s.pager.IsFarBehind() || !s.pager.isCurrent() {
		t.Error("it does not hold the press back")
	}
	if s.pass(0); s.pager.IsFarBehind() {
		t.Error("it has caught up")
	}
	from := len(s.log)
	s.waitingSince, s.pager.sweep.size = 0, 2*mostPackets
	if s.feed(3*packet.PageSlot, 200, 1000); s.pagePackets(from) < 2*mostPackets {
		t.Errorf("such a feed has brought only %d packets of pages", s.pagePackets(from))
	}
}

func TestANewTermWritesTheSweepThatTheLastOneOwedAndNoOther(t *testing.T) {
	s := newSite(t)
	s.feed(4200, 300, 900)
	for _, isOwed := range []bool{true, false} {
		from := len(s.log)
		s.open(from)
		s.publish(packet.Label{Subject: "road"}, 10)
		s.idle(30 * time.Second)
		if written := s.pagePackets(from); written > 100 != isOwed {
			t.Errorf("it has written %d packets of pages, and owed a sweep: %t", written, isOwed)
		}
	}
}
