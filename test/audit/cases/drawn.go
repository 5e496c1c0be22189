package cases

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

var drawnCases = []Case{
	{"upheaval", func(s *site) { upheaval(s, 0) }},
	{"upheaval-with-bad-disks", func(s *site) { upheaval(s, 2) }},
	{"upheaval-on-small-disks", upheavalOnSmallDisks},
}

var posts = []int{post, spare, secondSpare}

// upheaval draws islands, promotions and crashes, with publishers at every post that share their keys. Links are slow, so
// that most moves come in the middle of a recovery. Each accepted update was on three disks, so two may fail.
func upheaval(s *site, badDisks int) {
	const rounds = 8
	s.open(8, spare, secondSpare)
	var readers []*reader
	for _, i := range s.all() {
		readers = append(readers, s.follow(i, "1"))
	}
	bad, backups := s.random.Perm(len(s.nodes))[:badDisks], map[int]string{}
	for round := range rounds {
		s.slowTo(100 << s.random.IntN(4))
		s.drawIslands()
		s.sleep(time.Duration(s.random.IntN(3000)) * time.Millisecond)
		s.try("", "promote", s.at(posts[s.random.IntN(len(posts))]), "--wait", "6s")
		s.offerEverywhere(round, func() {
			s.sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
			s.restart(s.random.IntN(len(s.nodes)))
			for _, i := range bad {
				if s.random.IntN(2) == 0 {
					s.harm(i, backups)
				}
			}
		})
	}
	s.slowTo(100000)
	s.heal()
	s.sleep(8 * time.Second)
	s.promote(spare)
	s.publish(spare, "last")
	stream := s.whole(s.all()...)
	for _, r := range readers {
		// The only good copy of a damaged packet may have been on another island when this reader came to it.
		gaps := r.awaitUpdate("last").gaps
		expect(badDisks > 0 || len(gaps) == 0, "with no bad disk, the reader at node %d has %v", r.node, r.now())
		r.awaitStream(slices.DeleteFunc(slices.Clone(stream.updates), func(u event) bool {
			return slices.ContainsFunc(gaps, func(gap event) bool { return gap.Seq <= u.Seq && u.Seq < gap.First })
		}))
	}
}

// upheavalOnSmallDisks draws splits, promotions, crashes, sticks and readers from `latest` while tablets shed. No disk
// that may hold a last copy is lost, so every reader must get everything.
func upheavalOnSmallDisks(s *site) {
	const rounds = 6
	small := []int{1, 2, 4, 5}
	s.enrol(5, spare)
	s.limit("40MB", small...)
	s.start(s.all()...)
	s.publish(post, series("old", 2*segment)...)
	readers := []*reader{s.follow(1, "1"), s.follow(4, "1")}
	for round := range rounds {
		s.random.Shuffle(len(small), func(a, b int) { small[a], small[b] = small[b], small[a] })
		if s.heal(); s.random.IntN(3) > 0 {
			s.split([]int{post, small[0], small[1]}, []int{spare, small[2], small[3]})
		}
		at := []int{post, spare}[s.random.IntN(2)]
		s.try("", "promote", s.at(at), "--wait", "15s")
		labels := series(fmt.Sprint("round", round), s.random.IntN(segment)+1)
		done := make(chan result, 1)
		s.clients.Go(func() { done <- s.try(lines(labels), "publish", s.at(at), "--patience", "5s") })
		s.sleep(time.Duration(s.random.IntN(2000)) * time.Millisecond)
		victim := small[s.random.IntN(len(small))]
		s.kill(victim)
		if s.random.IntN(3) == 0 {
			stick := fmt.Sprint("stick", round)
			s.export(s.random.IntN(len(s.nodes)), stick)
			s.try("", "import", s.nodes[victim].folder, s.stick(stick), "--quota", "40MB")
			check(os.RemoveAll(s.stick(stick)))
		}
		s.start(victim)
		readers = append(readers, s.follow(small[s.random.IntN(len(small))], "latest"))
		s.told(<-done, labels...)
	}
	s.heal()
	s.sleep(8 * time.Second)
	s.promote(spare)
	s.publish(spare, "last")
	stream := s.whole(spare, post, small[0])
	s.publish(spare, "very-last")
	for _, r := range readers {
		v := r.awaitUpdate("very-last")
		from := v.updates[0].Seq - 1
		expect(len(v.gaps) == 0 && slices.Equal(v.updates[:len(v.updates)-1], stream.updates[from:]), "the reader at node %d has %v, and a new one %v", r.node, v, stream)
	}
}

// drawIslands gives each possible post two tablets, and joins some of those groups.
func (s *site) drawIslands() {
	tablets := []int{1, 2, 4, 5, 7, 8}
	s.random.Shuffle(len(tablets), func(a, b int) { tablets[a], tablets[b] = tablets[b], tablets[a] })
	islands := make([][]int, len(posts))
	for n, p := range posts {
		to := []int{n, n, s.random.IntN(len(posts))}[s.random.IntN(3)]
		islands[to] = append(islands[to], p, tablets[2*n], tablets[2*n+1])
	}
	s.split(islands...)
}

// offerEverywhere publishes at each post that will have it. Two rounds share a named input's start, and all share one key.
func (s *site) offerEverywhere(round int, meanwhile func()) {
	var publishers sync.WaitGroup
	var record []func()
	for _, p := range posts {
		if !s.status(p).Accepting {
			continue
		}
		name := fmt.Sprint(mixed, "input", round/2)
		labels := append(series(name, 20), series(fmt.Sprint(mixed, "round", round, "at", p), s.random.IntN(150))...)
		var r result
		publishers.Go(func() { r = s.try(lines(labels), "publish", s.at(p), "--key", name, "--patience", "2s") })
		record = append(record, func() { s.told(r, labels...) })
		for _, label := range []string{fmt.Sprint("same-", round/3), fmt.Sprint("other-", round, "-", p)} {
			var a answer
			publishers.Go(func() { a = s.request(p, "POST", "/v1/updates", "one key", bodyOf(label)) })
			record = append(record, func() {
				if a.seq() > 0 {
					s.accepted[label] = append(s.accepted[label], a.seq())
				} else {
					s.doubtful[label] = true
				}
			})
		}
	}
	meanwhile()
	publishers.Wait()
	for _, note := range record {
		note()
	}
}

// harm restarts a node on a disk that is empty, damaged, or as it was when it was last harmed.
func (s *site) harm(i int, backups map[int]string) {
	s.kill(i)
	backup := s.keep(i)
	switch draw := s.random.IntN(3); {
	case draw == 0:
		s.wipe(i)
	case draw == 1 && backups[i] != "":
		s.note("old disk at %d", i)
		s.nodes[i].folder = backups[i]
	default:
		if data, err := os.ReadFile(segmentOf(s.log(i), 0)); err == nil && len(data) > 0 {
			s.note("rot at %d", i)
			for range 4 {
				data[s.random.IntN(len(data))] ^= 1
			}
			check(os.WriteFile(segmentOf(s.log(i), 0), data, 0o600))
		}
	}
	backups[i] = backup
	s.start(i)
}
