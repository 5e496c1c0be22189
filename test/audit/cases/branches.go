package cases

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var branchCases = []Case{
	{"branch-beyond-quotas", branchBeyondQuotas},
	{"branch-that-just-fits", branchThatJustFits},
	{"rot-in-a-kept-branch", rotInAKeptBranch},
	{"holder-loses-its-mark", holderLosesItsMark},
	{"branch-on-slow-links", branchOnSlowLinks},
	{"rolled-back-post", rolledBackPost},
	{"two-copies-of-the-post", twoCopiesOfThePost},
	{"promotion-ends-the-wait", promotionEndsTheWait},
	{"three-islands", threeIslands},
	{"recovered-twice", recoveredTwice},
	{"rotten-branch", rottenBranch},
	{"two-rotten-copies", twoRottenCopies},
	{"last-copy-at-the-post", lastCopyAtThePost},
	{"recovery-is-lost", recoveryIsLost},
	{"old-cursors", oldCursors},
}

// The islands of a site with spares 3 and 6.
const spare, secondSpare = 3, 6

var west, east, south = []int{post, 1, 2}, []int{spare, 4, 5}, []int{secondSpare, 7, 8}

// fork opens a site of six, and promotes the spare out of the post's reach.
func (s *site) fork() {
	s.open(5, spare)
	s.split(west, east)
	s.promote(spare)
}

// awaitRecovery waits until a node delivers an update, under whatever number.
func (s *site) awaitRecovery(label string, nodes ...int) {
	for _, i := range nodes {
		r := s.follow(i, "1")
		r.awaitUpdate(label)
		r.stop()
	}
}

func threeIslands(s *site) {
	const carrier = 9
	s.open(9, spare, secondSpare)
	s.split(append(west, carrier), east, south)
	s.publish(post, "x")
	s.reaches("x", carrier)
	s.promote(spare)
	s.split(west, append(east, carrier), south)
	s.awaitRecovery("x", east...)
	s.sleep(3 * time.Second)
	s.promoteAbove(post, spare)
	s.split(slices.Concat(west, east, []int{carrier}), south)
	s.sleep(12 * time.Second)
	s.promoteAbove(secondSpare, post)
	s.heal()
	s.whole(s.all()...)
}

// recoveredTwice strands the term that recovered a branch, and then leaves its updates on one disk.
func recoveredTwice(s *site) {
	s.open(8, spare, secondSpare)
	s.split(west, east, south)
	s.publish(post, series("west", 100)...)
	s.promote(spare)
	s.publish(spare, series("east", 70)...)
	s.promoteAbove(secondSpare, spare)
	s.publish(secondSpare, series("south", 30)...)
	s.split(slices.Concat(west, east), south)
	s.awaitRecovery("west-100", 1, spare)
	s.awaitRecovery("east-70", 1)
	s.sleep(5 * time.Second)
	s.wipe(post, 2, spare, 4, 5)
	s.heal()
	s.whole(secondSpare, 1)
	s.start(post, 2, spare, 4, 5)
	s.whole(s.all()...)
}

// strandOn leaves a branch of 1,000 updates on the given tablets of the west alone, which are stopped.
func (s *site) strandOn(holders ...int) {
	s.fork()
	s.publish(post, series("west", 1000)...)
	s.reaches("west-1000", west...)
	s.publish(spare, "east")
	s.stop(west...)
	s.wipe(slices.DeleteFunc(slices.Clone(west), func(i int) bool { return slices.Contains(holders, i) })...)
}

func rottenBranch(s *site) {
	s.strandOn(1)
	s.rot(s.log(1), 150)
	s.heal()
	s.start(west...)
	for _, i := range s.all() {
		s.allBut(perHole, i)
	}
}

// twoRottenCopies brings the holders back one after the other, so the first is settled with a hole that the second can fill.
func twoRottenCopies(s *site) {
	s.strandOn(1, 2)
	s.rot(s.log(1), 150, 999)
	s.rot(s.log(2), 3, 600)
	s.heal()
	s.start(1)
	s.allBut(2*perHole, spare)
	s.sleep(5 * time.Second)
	s.start(post, 2)
	s.whole(s.all()...)
}

func lastCopyAtThePost(s *site) {
	s.fork()
	s.publish(spare, "east")
	s.put(post, "k", "x")
	s.kill(west...)
	s.wipe(1, 2)
	s.heal()
	s.start(west...)
	s.whole(s.all()...)
}

// recoveryIsLost destroys the only island that has published a branch again. Its carrier's word must delete nothing.
func recoveryIsLost(s *site) {
	s.open(8, spare, secondSpare)
	s.split(west, east, south)
	s.publish(post, series("west", 200)...)
	s.reaches("west-200", west...)
	s.promote(spare)
	s.split(append(east, 1), south)
	s.awaitRecovery("west-200", spare, 1)
	s.sleep(3 * time.Second)
	s.promoteAbove(secondSpare, spare)
	// Tablet 2 hears of the recovery, over a link too slow to bring much of it.
	s.slowTo(20)
	s.split(append(east, 1), []int{1, 2}, south)
	s.sleep(4 * time.Second)
	s.wipe(post, 1, spare, 4, 5)
	s.restart(2)
	s.slowTo(100000)
	s.heal()
	s.start(post, 1, spare, 4, 5)
	s.whole(s.all()...)
}

// oldCursors follows a recovered update through each way of reading.
func oldCursors(s *site) {
	s.fork()
	stranded := s.follow(1, "1")
	s.publish(post, "open")
	old := stranded.awaitUpdate("open").cursor
	file := filepath.Join(s.dir, "saved.cursor")
	s.run("subscribe", s.at(1), "--cursor", file, "--count", "2")
	s.publish(spare, "closed")
	s.heal()
	stream := s.whole(s.all()...)
	last := stream.updates[2]
	expect(last.Recovered && last.Origin == old, "the update accepted as %s came again as %+v", old, last)
	v := stranded.awaitStream(stream.updates)
	expect(v.branches == 1, "the stranded reader got %d notices", v.branches)

	r := s.run("subscribe", s.at(4), "--from", "3", "--count", "1")
	expect(strings.Contains(r.notices, "recovered"), "subscribe did not say that an update was recovered: %v", r)
	r = s.run("subscribe", s.at(4), "--from", "3", "--count", "1", "--json")
	expect(strings.Contains(r.out, `"origin":"`+old+`"`), "subscribe --json lacks the old cursor %s: %v", old, r)
	a := s.request(4, "GET", "/v1/updates?from=3&count=1&format=framed3", "", "")
	expect(len(a.body) == 1+16+20+20+8+4+1024 && a.body[0] == 1|2|8 && strings.HasSuffix(old, fmt.Sprintf(".%x", binary.BigEndian.Uint64(a.body[41:49]))) && a.body[56] == 2,
		"the framed update lacks the old cursor %s: %.70x", old, a.body)
	r = s.try("", "subscribe", s.at(4), "--cursor", file, "--count", "1")
	expect(r.err != nil && r.out == "", "subscribe crossed a branch unasked: %v", r)
	r = s.run("subscribe", s.at(4), "--cursor", file, "--count", "2", "--cross-branch")
	expect(r.out == lines([]string{"closed", "open"}), "subscribe crossed the branch with %v", r)
}

// branchBeyondQuotas strands more than its tablets have room for, so that only the old post has all of it.
func branchBeyondQuotas(s *site) {
	s.enrol(5, spare)
	s.limit("40MB", 1, 2, 4, 5)
	s.start(post, 1, 2, 4, 5)
	s.goesOn(post, 1, 2, 4, 5)
	s.split(west, east)
	s.start(spare) // tablets that knew of it would keep a second copy
	s.promote(spare)
	s.publish(spare, "east")
	s.fill(1, 2)
	s.awaitShedding(1, 2)
	s.kill(post)
	s.heal()
	s.allBut(2*segment, spare)
	s.start(post)
	s.whole(spare, post)
}

// branchThatJustFits gives the new post a disk with room for the whole stream and half as much again.
func branchThatJustFits(s *site) {
	s.enrol(5, spare)
	_, eject := s.card(spare, fmt.Sprint(longLog*slot*3/2))
	defer eject()
	s.start(s.all()...)
	s.goesOn(s.all()...)
	s.split(west, east)
	s.promote(spare)
	s.fill(1, 2)
	s.heal()
	s.whole(spare, 4)
	s.publish(spare, "last")
}

// rotInAKeptBranch damages a branch that its holders have put aside while the new post is down.
func rotInAKeptBranch(s *site) {
	s.strandOn(1, 2)
	s.kill(spare)
	s.heal()
	s.start(1, 2)
	s.reaches("east", 1, 2)
	s.sleep(3 * time.Second)
	s.stop(1, 2)
	for _, i := range []int{1, 2} {
		s.rotUpdate(i, fmt.Sprint("west-", 300*i))
	}
	s.start(post, 1, 2, spare)
	s.whole(s.all()...)
}

// keep copies a node's folder, as a backup of a stopped node would.
func (s *site) keep(i int) (copied string) {
	copied = must(os.MkdirTemp(s.dir, "copy-"))
	check(os.CopyFS(copied, os.DirFS(s.nodes[i].folder)))
	return copied
}

// image is keep, as cloning the whole disk would do it. The empty files by which a post knows its folder keep their times of birth.
func (s *site) image(i int) (copied string) {
	copied = s.keep(i)
	for _, anchor := range must(filepath.Glob(filepath.Join(s.log(i), "anchor-*"))) {
		twin := filepath.Join(copied, "log", filepath.Base(anchor))
		check(os.Remove(twin))
		check(os.Link(anchor, twin))
	}
	return copied
}

// rolledBackPost has the post restored from a backup while every newer copy is away.
func rolledBackPost(s *site) {
	s.open(4)
	s.stop(post)
	backup := s.keep(post)
	s.start(post)
	s.goesOn(s.all()...)
	s.split(west, []int{3, 4})
	s.publishAs("gauges", post, append([]string{"both"}, series("before", 100)...)...)
	s.kill(post)
	s.nodes[post].folder = backup
	s.split([]int{post, 3, 4}, []int{1, 2})
	s.start(post)
	s.promote(post)
	s.publishAs("gauges", post, append([]string{"both"}, series("after", 70)...)...)
	s.heal()
	s.whole(s.all()...)
}

func twoCopiesOfThePost(s *site) {
	s.open(4)
	s.stop(post)
	twin := s.place("site", "post")
	s.nodes[twin].folder = s.image(post)
	s.split(west, []int{twin, 3, 4})
	s.start(post, twin)
	s.publish(post, series("west", 100)...)
	s.promote(twin)
	s.publish(twin, series("east", 70)...)
	s.heal()
	s.whole(1, 2, 3, 4)
}

// promotionEndsTheWait holds `promote` to its 3 s at a post with a whole log, which has lost its last neighbours.
func promotionEndsTheWait(s *site) {
	s.open(4)
	s.sleep(5 * time.Second)
	s.goesOn(s.all()...)
	s.kill(post, 3, 4)
	s.start(post)
	s.run("promote", s.at(post), "--wait", "15s")
	s.goesOn(1, 2)
}

// holderLosesItsMark leaves a branch on one tablet, which has lost the record that it was accepted.
func holderLosesItsMark(s *site) {
	s.strandOn(1)
	check(os.Remove(filepath.Join(s.log(1), "ledger.state")))
	s.heal()
	s.start(west...)
	s.whole(s.all()...)
}

// branchOnSlowLinks crashes the only holder and the new post by turns while a branch is on its way, and then changes the post.
func branchOnSlowLinks(s *site) {
	s.strandOn(1)
	s.slowTo(100)
	s.split(east, []int{1, 4}, west)
	s.start(west...)
	for range 4 {
		s.sleep(time.Duration(1000+s.random.IntN(2000)) * time.Millisecond)
		s.restart([]int{1, spare, 4}[s.random.IntN(3)])
	}
	s.wipe(spare)
	s.slowTo(100000)
	s.heal()
	s.promote(post)
	s.start(spare)
	s.whole(s.all()...)
}
