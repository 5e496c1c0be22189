package cases

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var branchCases = []Case{
	{"upheaval", upheaval},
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
	s.publish(post, "y")
	s.split(slices.Concat(west, east, []int{carrier}), south)
	s.awaitRecovery("y", spare, 4, 5, carrier)
	s.sleep(8 * time.Second)
	s.promoteAbove(secondSpare, post)
	s.publish(secondSpare, "z")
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
	v := stranded.await(func(v view) string { return unless(slices.Equal(v.updates, stream.updates), "differs from a new one") })
	expect(v.branches == 1, "the stranded reader got %d notices", v.branches)

	r := s.run("subscribe", s.at(4), "--from", "3", "--count", "1")
	expect(strings.Contains(r.notices, "recovered"), "subscribe did not say that an update was recovered: %v", r)
	r = s.run("subscribe", s.at(4), "--from", "3", "--count", "1", "--json")
	expect(strings.Contains(r.out, `"origin":"`+old+`"`), "subscribe --json lacks the old cursor %s: %v", old, r)
	a := s.request(4, "GET", "/v1/updates?from=3&count=1&format=framed2", "", "")
	expect(len(a.body) == 1+16+20+20+4+1024 && a.body[0] == 3 && fmt.Sprintf("%x", a.body[41:49]) == old[len(old)-16:] && a.body[56] == 2,
		"the framed update lacks the old cursor %s: %.70x", old, a.body)
	r = s.try("", "subscribe", s.at(4), "--cursor", file, "--count", "1")
	expect(r.err != nil && r.out == "", "subscribe crossed a branch unasked: %v", r)
	r = s.run("subscribe", s.at(4), "--cursor", file, "--count", "2", "--cross-branch")
	expect(r.out == lines([]string{"closed", "open"}), "subscribe crossed the branch with %v", r)
}

// upheaval draws islands, promotions, restarts and reused keys. No disk loses anything, so no update may be lost.
func upheaval(s *site) {
	s.open(8, spare, secondSpare)
	posts := []int{post, spare, secondSpare}
	var readers []*reader
	for _, i := range s.all() {
		readers = append(readers, s.follow(i, "1"))
	}
	for round := range 7 {
		tablets := []int{1, 2, 4, 5, 7, 8}
		s.random.Shuffle(len(tablets), func(a, b int) { tablets[a], tablets[b] = tablets[b], tablets[a] })
		islands := make([][]int, len(posts))
		for n, p := range posts {
			to := []int{n, n, s.random.IntN(len(posts))}[s.random.IntN(3)]
			islands[to] = append(islands[to], p, tablets[2*n], tablets[2*n+1])
		}
		s.split(islands...)
		s.restart(s.random.IntN(len(s.nodes)))
		s.sleep(time.Duration(s.random.IntN(4000)) * time.Millisecond)
		promoted := posts[s.random.IntN(len(posts))]
		s.try("", "promote", s.at(promoted), "--wait", "15s")
		for _, p := range posts {
			if s.status(p).Accepting {
				s.offer(p, series(fmt.Sprint("round", round, "at", p), 1+s.random.IntN(150)), "--patience", "5s")
				for _, label := range []string{fmt.Sprint("same-", round/2), fmt.Sprint("other-", round, "-", p)} {
					s.doubtful[label] = true
					if a := s.request(p, "POST", "/v1/updates", "one key", bodyOf(label)); a.seq() > 0 {
						s.accepted[label] = append(s.accepted[label], a.seq())
					}
				}
			}
		}
	}
	s.heal()
	s.sleep(8 * time.Second)
	s.promote(spare)
	s.publish(spare, "last")
	stream := s.whole(s.all()...)
	for _, r := range readers {
		r.await(func(v view) string { return unless(slices.Equal(v.updates, stream.updates), "differs from a new one") })
	}
}
