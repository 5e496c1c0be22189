package cases

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// The log's documented format.
const (
	block, segment, slot = 64, 16384, 1156
	// longLog is just over three segments, so a tablet with the least quota keeps none of the first two.
	longLog = 52000
	// perHole is the most updates that one lost packet may cost: its block, and one that straddles its edge.
	perHole = block + 1
)

var holeCases = []Case{
	{"rot-at-the-post", rotAtThePost},
	{"emptied-post", emptiedPost},
	{"rot-beyond-quotas", rotBeyondQuotas},
	{"lost-segments", lostSegments},
	{"shared-history", sharedHistory},
	{"late-small-tablet", lateSmallTablet},
	{"small-witness", smallWitness},
	{"rot-everywhere", rotEverywhere},
	{"holder-returns", holderReturns},
	{"hole-at-the-head", holeAtTheHead},
	{"holes-in-long-updates", holesInLongUpdates},
}

func (s *site) log(i int) string { return filepath.Join(s.nodes[i].folder, "log") }

func segmentOf(folder string, packet int) string {
	return filepath.Join(folder, fmt.Sprintf("%012d.seg", packet/segment*segment))
}

// twoBits is the least damage that no node mends by itself.
const twoBits = 3

// flipDepth is how far into a packet's slot the damage lies.
const flipDepth = 200

// rot damages each of these packets, which must be full.
func (s *site) rot(folder string, packets ...int) { s.flip(folder, twoBits, packets...) }

// firstLong is the first packet from this one on that rot can damage. One that ends a batch of text may be too short.
func firstLong(folder string, packet int) int {
	data := must(os.ReadFile(segmentOf(folder, packet)))
	for binary.LittleEndian.Uint16(data[packet%segment*slot+4:]) <= flipDepth {
		packet++
	}
	return packet
}

func (s *site) flip(folder string, bits byte, packets ...int) {
	s.note("rot in packets %v of %s", packets, folder)
	for _, packet := range packets {
		file := must(os.OpenFile(segmentOf(folder, packet), os.O_RDWR, 0))
		start, at := make([]byte, flipDepth), int64(packet%segment*slot)
		must(file.ReadAt(start, at))
		expect(int(binary.LittleEndian.Uint16(start[4:])) > len(start), "packet %d of %s is not where the manual says", packet, folder)
		start[len(start)-1] ^= bits
		must(file.WriteAt(start[len(start)-1:], at+int64(len(start)-1)))
		check(file.Close())
	}
}

// rotUpdate damages every copy of an update, which must not shrink, in a stopped node's folder.
func (s *site) rotUpdate(i int, label string) {
	copies := 0
	check(filepath.WalkDir(s.log(i), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data := must(os.ReadFile(path))
		// The end of a packet may split one of the two.
		body := []byte(bodyOf(label))
		at := max(bytes.Index(data, body[16:32]), bytes.Index(data, body[32:48]))
		if at < 0 {
			return nil
		}
		s.note("rot in %s of %s", label, path)
		copies++
		data[at] ^= twoBits
		return os.WriteFile(path, data, 0o600)
	}))
	expect(copies > 0, "node %d has no copy of %s", i, label)
}

func (s *site) logSize(i int) (size int64) {
	_ = filepath.WalkDir(s.log(i), func(_ string, entry fs.DirEntry, err error) error { // a file may go meanwhile
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// packets counts the slots in use in a node's first segment.
func (s *site) packets(i int) (count int) {
	for one := range slices.Chunk(must(os.ReadFile(segmentOf(s.log(i), 0))), slot) {
		if len(one) > 6 && binary.LittleEndian.Uint16(one[4:]) != 0 {
			count++
		}
	}
	return count
}

func (s *site) limit(quota string, nodes ...int) {
	for _, i := range nodes {
		s.nodes[i].flags = []string{"--quota", quota}
	}
}

// fill publishes a long log, and waits until the nodes have it.
func (s *site) fill(nodes ...int) {
	labels := series("old", longLog)
	s.publish(post, labels...)
	s.reaches(labels[longLog-1], nodes...)
	expect(s.logSize(post) >= longLog*slot, "%d updates take only %d bytes, so no quota would be reached", longLog, s.logSize(post))
}

func (s *site) awaitShedding(nodes ...int) {
	for _, i := range nodes {
		s.await(patience, func() string {
			return unless(s.logSize(i) <= 40<<20, "the log of node %d takes %d bytes, over its quota", i, s.logSize(i))
		})
	}
}

// smallTablets leaves the first two segments on the post alone.
func (s *site) smallTablets() {
	s.enrol(2)
	s.limit("40MB", 1, 2)
	s.start(s.all()...)
	s.fill(1, 2)
	s.awaitShedding(1, 2)
}

// goesOn needs a new update to be accepted at the post, and to reach these nodes.
func (s *site) goesOn(nodes ...int) {
	label := fmt.Sprint("new-", len(s.accepted))
	s.publish(post, label)
	s.reaches(label, nodes...)
}

func rotAtThePost(s *site) {
	s.smallTablets()
	s.rot(s.log(post), 100)
	v := s.allBut(perHole, post)
	expect(len(v.gaps) == 1 && v.gaps[0].Kind == "hole", "a reader at the post has %v, and not one hole", v)
	s.goesOn(1, 2)
	s.restart(post)
	s.promote(post)
	s.goesOn(1, 2)
	s.allBut(perHole, post)
	r := s.try("", "subscribe", s.at(post), "--count", "200")
	expect(r.err != nil, "subscribe crossed a hole unasked: %v", r)
	r = s.run("subscribe", s.at(post), "--count", "200", "--skip-gaps")
	expect(r.notices != "", "subscribe skipped a hole in silence")
}

func emptiedPost(s *site) {
	s.smallTablets()
	s.wipe(post)
	s.start(post)
	s.promote(post)
	s.goesOn(post, 1, 2)
	expect(s.accepted[fmt.Sprint("new-", longLog)][0] == longLog+1, "the emptied post did not go on after update %d", longLog)
	for _, i := range s.all() {
		s.allBut(2*segment+1, i)
	}
}

// rotBeyondQuotas has a tablet mend its log from the post, through neighbours that have shed that part.
func rotBeyondQuotas(s *site) {
	s.enrol(3)
	s.limit("40MB", 1, 2)
	s.split([]int{post, 1, 2}, []int{1, 2, 3})
	s.start(s.all()...)
	s.fill(1, 2, 3)
	s.awaitShedding(1, 2)
	s.allBut(0, 3)
	s.rot(s.log(3), 100, 20000)
	s.follow(3, "1")
	s.sleep(time.Second)
	s.goesOn(3)
	s.whole(3)
	// An emptied tablet there needs everything that way.
	s.wipe(3)
	s.start(3)
	s.goesOn(3)
	s.whole(3)
}

// lostSegments damages a stopped post in larger ways. It finds out only after it has started.
func lostSegments(s *site) {
	s.smallTablets()
	s.stop(post)
	check(os.Remove(segmentOf(s.log(post), 0)))
	check(os.Truncate(segmentOf(s.log(post), segment), 10000*slot+7))
	s.rot(s.log(post), segment+500, 2*segment+500, longLog-2)
	s.start(post)
	s.promote(post)
	s.goesOn(1, 2)
	s.allBut(2*segment-10000+3*perHole, post)
	// The post cannot look for this key's update in the part that is gone, and must not stop for that.
	s.put(post, "a new key", "keyed")
	s.restart(s.all()...)
	s.goesOn(1, 2)
}

// sharedHistory loses the post where no tablet has room for the whole stream, but together they have it twice over.
func sharedHistory(s *site) {
	s.enrol(5)
	tablets := s.all()[1:]
	s.limit("60MB", tablets...)
	s.start(s.all()...)
	s.fill(tablets...)
	s.sleep(10 * time.Second)
	s.await(patience, func() string {
		var copies [2]int
		for _, i := range tablets {
			for n := range copies {
				if info, err := os.Stat(segmentOf(s.log(i), n*segment)); err == nil && info.Size() > segment*slot {
					copies[n]++
				}
			}
		}
		return unless(min(copies[0], copies[1]) >= 2, "the two old segments are on %v tablets", copies)
	})
	s.wipe(post, s.random.IntN(len(tablets))+1)
	for _, i := range s.all() {
		if s.nodes[i].process == nil {
			s.start(i)
		}
	}
	s.goesOn(tablets...)
	s.whole(post)
}

func lateSmallTablet(s *site) {
	s.enrol(3)
	s.limit("40MB", 3)
	s.start(post, 1, 2)
	s.fill(1, 2)
	r := s.follow(3, "1")
	s.start(3)
	v := r.awaitUpdate(fmt.Sprint("old-", longLog))
	expect(len(v.updates) == longLog, "a late tablet shed what its reader was waiting for: %v", v)
	s.awaitShedding(3)
	s.whole(3)
	s.awaitShedding(3)
	// With room again it fetches that back.
	s.stop(3)
	s.nodes[3].flags = nil
	s.start(3)
	s.await(patience, func() string {
		return unless(s.logSize(3) >= longLog*slot && s.status(3).Missing == 0, "node 3 has not fetched its history back")
	})
	s.split([]int{post, 1, 2})
	s.whole(3)
}

// awaitMended gives a node its time to find a holder, and then needs all of the stream from it.
func (s *site) awaitMended(i int) {
	s.await(patience, func() string {
		r := s.follow(i, "1")
		defer r.stop()
		v := r.await(func(v view) string { return unless(len(v.gaps) > 0 || len(v.updates) >= len(s.accepted), "waits") })
		return unless(len(v.gaps) == 0, "node %d still has %v", i, v)
	})
	s.whole(i)
}

// smallWitness freezes one of only two witnesses at full speed, so that the other has more unconfirmed packets
// than its quota holds. It must not shed what acceptance still needs.
func smallWitness(s *site) {
	s.enrol(2)
	// The audit's links are too slow for the post to run that far ahead.
	s.nodes[post].peers = []string{s.nodes[1].udp.String(), s.nodes[2].udp.String()}
	s.nodes[1].peers, s.nodes[2].peers = []string{s.nodes[post].udp.String()}, []string{s.nodes[post].udp.String()}
	s.limit("40MB", 1)
	s.start(s.all()...)
	var labels [6][]string
	var results [len(labels)]result
	var publishers sync.WaitGroup
	for n := range labels {
		labels[n] = series(fmt.Sprint("from", n), 2*segment)
		publishers.Go(func() { results[n] = s.try(lines(labels[n]), "publish", s.at(post)) })
	}
	s.await(patience, func() string { return unless(s.status(post).Delivered > 3*segment, "the stream is slow to start") })
	s.signal(syscall.SIGSTOP, 2)
	s.sleep(5 * time.Second)
	s.signal(syscall.SIGCONT, 2)
	publishers.Wait()
	for n, r := range results {
		expect(s.told(r, labels[n]...).err == nil, "publisher %d did not finish: %v", n, r)
	}
	s.goesOn(1, 2)
	s.whole(post, 2)
}

// rotEverywhere damages every copy: one block in a different packet on each disk, and another in the same one.
func rotEverywhere(s *site) {
	s.open(3)
	s.publish(post, series("old", 1000)...)
	s.reaches("old-1000", s.all()...)
	s.stop(s.all()...)
	for _, i := range s.all() {
		s.rot(s.log(i), 2*block+5+i, 10*block+5)
	}
	s.start(s.all()...)
	s.promote(post)
	s.goesOn(s.all()...)
	readers := []*reader{s.follow(post, "1"), s.follow(1, "1"), s.follow(2, "1"), s.follow(3, "1")}
	for _, r := range readers {
		v := r.awaitUpdate("old-1000")
		s.judge(r.node, v)
		early := slices.ContainsFunc(v.gaps, func(gap event) bool { return gap.Seq < 10*block })
		expect(!early, "every packet of the third block has three good copies in reach, but node %d has %v", r.node, v)
		s.allBut(perHole, r.node)
	}
	s.wipe(3)
	s.start(3)
	s.goesOn(3)
	s.allBut(perHole, 3)
}

// holderReturns has the only good copy of a packet away while the rest go on without it.
func holderReturns(s *site) {
	s.open(3)
	s.publish(post, series("old", 1000)...)
	s.reaches("old-1000", s.all()...)
	s.stop(3)
	s.sleep(3 * time.Second)
	for _, i := range []int{post, 1, 2} {
		s.rot(s.log(i), 300)
	}
	v := s.allBut(perHole, 1)
	expect(len(v.gaps) == 1, "a reader at a hole has %v", v)
	s.goesOn(1, 2)
	s.start(3)
	for _, i := range s.all() {
		s.awaitMended(i)
	}
}

// holeAtTheHead has the post start a term with its last packets damaged on every disk in reach. That may make
// a branch of their block, and of no more.
func holeAtTheHead(s *site) {
	s.open(3)
	early := s.follow(1, "1")
	s.written()
	s.stop(s.all()...)
	for _, i := range west {
		s.rot(s.log(i), 990, 1000)
	}
	s.start(west...)
	s.promote(post)
	s.publish(post, "next")
	expect(s.accepted["next"][0] > 1001-block, "one bad block made the post give number %d again", s.accepted["next"][0])
	if before := s.accepted["next"][0] - 1; before <= 1001 { // what is left of the block may have been recovered first
		s.reusedNumbers = []int{before}
	}
	s.reaches("next", 1, 2)
	s.allBut(perHole, 1)
	s.start(3)
	for _, i := range s.all() {
		s.awaitMended(i)
	}
	early.awaitStream(s.whole(post).updates)
}

// holesInLongUpdates loses packets from the middle of updates, and packets that hold many. No part of one may be delivered.
func holesInLongUpdates(s *site) {
	s.open(2)
	labels := series(anySize+"old", 3000)
	s.publish(post, labels...)
	s.reaches(labels[len(labels)-1], 1, 2)
	s.stop(s.all()...)
	lost := []string{labels[s.random.IntN(1000)], labels[1000+s.random.IntN(1000)], labels[2000+s.random.IntN(900)]}
	for _, i := range s.all() {
		for _, label := range lost {
			s.rotUpdate(i, label)
		}
	}
	s.start(s.all()...)
	s.promote(post)
	s.publish(post, "next")
	s.wipe(2)
	s.start(2)
	for _, i := range s.all() {
		s.judge(i, s.follow(i, "1").awaitUpdate("next"))
		// A block of these holds about 80 updates.
		s.allBut(len(lost)*2*block, i)
	}
}
