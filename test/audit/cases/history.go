package cases

import (
	"encoding/json"
	"fmt"
	"strconv"
	"syscall"
	"time"
)

var historyCases = []Case{
	{"gap-behind-a-live-reader", gapBehindALiveReader},
	{"gap-that-a-neighbour-shed", gapThatANeighbourShed},
	{"cut-off-after-a-jump", cutOffAfterAJump},
	{"slow-reader-at-a-small-tablet", slowReaderAtASmallTablet},
	{"shed-history-without-the-post", shedHistoryWithoutThePost},
	{"many-places-in-shed-history", manyPlacesInShedHistory},
	{"stick-on-a-small-tablet", stickOnASmallTablet},
	{"reader-on-a-read-only-card", readerOnAReadOnlyCard},
	{"newest-first", newestFirst},
}

// spur leaves tablet 3 one link, to tablet 2, which is then the site's cut.
func (s *site) spur(framesPerSecond int) {
	s.split([]int{post, 1, 2}, []int{2, 3})
	s.slowTo(framesPerSecond)
}

// feed publishes so many updates a second until the case ends. They are judged by their numbers alone.
func (s *site) feed(perSecond int) {
	cmd := s.command(s.ctx, "publish", s.at(post))
	input := must(cmd.StdinPipe())
	check(cmd.Start())
	s.clients.Go(func() {
		defer func() { _ = cmd.Wait() }() // it ends with the case
		for n, began := 0, time.Now(); ; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(perSecond))))
			if _, err := fmt.Fprintln(input, bodyOf(fmt.Sprint("feed-", n))); err != nil {
				return
			}
		}
	})
}

// reached is the number of the last update that a reader has, which must have met no gap.
func (r *reader) reached() int {
	v := r.now()
	expect(len(v.gaps) == 0, "the reader at node %d has %v", r.node, v)
	return numberOf(v.cursor)
}

// noteProgress tells the diary how far a reader has got, every few seconds, since a status shows only the end.
func (r *reader) noteProgress() {
	s := r.site
	s.clients.Go(func() {
		for ; s.ctx.Err() == nil; time.Sleep(3 * time.Second) {
			r.mu.Lock()
			s.note("the reader at node %d is at %d", r.node, numberOf(r.view.cursor))
			r.mu.Unlock()
		}
	})
}

// gapBehindALiveReader has a tablet return after 27 s to a full cut, and jump to the live stream as it does for a bridge.
func gapBehindALiveReader(s *site) {
	const cut, span = 300, 20
	s.open(3)
	s.spur(cut)
	s.feed(cut)
	r := s.follow(3, "1")
	s.sleep(15 * time.Second)
	s.stop(3)
	s.sleep(27 * time.Second)
	s.start(3)
	live := s.follow(3, "latest")
	s.sleep(patience + 5*time.Second)
	from := s.status(post).Delivered
	for range span {
		head := s.status(post).Delivered
		expect(min(r.reached(), live.reached()) > head-5*cut, "the readers are at %d and %d of %d", r.reached(), live.reached(), head)
		s.sleep(time.Second)
	}
	accepted := (s.status(post).Delivered - from) / span
	expect(accepted >= cut*85/100, "the post accepted %d a second, on a cut of %d", accepted, cut)
}

// gapThatANeighbourShed has too long a backlog to clear in a minute, so it is due the rate alone.
func gapThatANeighbourShed(s *site) {
	const cut, span = 300, 20
	s.enrol(3)
	s.limit("40MB", 2)
	s.start(post, 1, 2)
	s.fill(1, 2)
	s.awaitShedding(2)
	s.spur(cut)
	s.feed(cut)
	s.start(3)
	r := s.follow(3, "1")
	r.noteProgress()
	s.sleep(patience)
	read, accepted := r.reached(), s.status(post).Delivered
	var leads trend
	leads.watch(r, span*time.Second)
	read, accepted = (r.reached()-read)/span, (s.status(post).Delivered-accepted)/span
	s.note("the reader got %d a second, and the post accepted %d", read, accepted)
	expect(min(read, accepted) >= cut*85/100, "the reader got %d a second and the post accepted %d, on a cut of %d", read, accepted, cut)
	leads.watch(r, 2*span*time.Second)
	s.note("the reader gained %.1f a second", leads.slope())
	expect(leads.slope() >= 1, "the reader gained %.1f a second on the post", leads.slope())
}

// trend fits a line to how far a reader is ahead of the post. History comes in lumps, and one can be as large as 20 s of gain.
type trend struct{ n, t, lead, tt, tLead float64 }

func (f *trend) watch(r *reader, span time.Duration) {
	const gap = 250 * time.Millisecond
	s := r.site
	for end := time.Now().Add(span); time.Now().Before(end); s.sleep(min(gap, time.Until(end))) {
		f.add(time.Since(s.began).Seconds(), float64(r.reached()-s.status(post).Delivered))
	}
}

func (f *trend) add(t, lead float64) {
	*f = trend{f.n + 1, f.t + t, f.lead + lead, f.tt + t*t, f.tLead + t*lead}
}

func (f *trend) slope() float64 { return (f.n*f.tLead - f.t*f.lead) / (f.n*f.tt - f.t*f.t) }

// jump has tablet 3 come late behind a slow link, and go to the live stream.
func (s *site) jump(backlog int) {
	s.open(3)
	s.stop(3)
	s.publish(post, series("old", backlog)...)
	s.spur(400)
	s.start(3)
	live := s.follow(3, "latest")
	for n := 0; len(live.now().updates) == 0; n++ {
		expect(n < 30, "a reader from latest has nothing after %d new updates", n)
		s.publish(post, fmt.Sprint("new-", n))
		s.sleep(time.Second)
	}
}

func cutOffAfterAJump(s *site) {
	s.jump(12000)
	r := s.follow(3, "1")
	s.split([]int{post, 1, 2})
	s.sleep(25 * time.Second)
	var got struct {
		Wait struct {
			First      int
			OutOfReach bool `json:"out_of_reach"`
		} `json:"waiting_for"`
	}
	check(json.Unmarshal(s.request(3, "GET", "/v1/status", "", "").body, &got))
	expect(got.Wait.First == r.reached()+1 && got.Wait.OutOfReach, "its reader is at %d, and its status says that it waits for %+v", r.reached(), got.Wait)
	s.heal()
	s.slowTo(100000)
	r.awaitUpdate("new-0")
	expect(r.reached() > 12000, "the reader has %v", r.now())
}

func newestFirst(s *site) {
	const backlog = 20000
	s.jump(backlog)
	s.sleep(10 * time.Second)
	s.split([]int{post, 1, 2})
	s.follow(3, strconv.Itoa(backlog-1000)).awaitUpdate(fmt.Sprint("old-", backlog))
}

// readsAllWithinQuota needs a reader at tablet 3 to get the long log, and the tablet not to keep it.
func (s *site) readsAllWithinQuota(r *reader) {
	v := r.awaitUpdate(fmt.Sprint("old-", longLog))
	expect(len(v.updates) == longLog && len(v.gaps) == 0, "a reader of shed history has %v", v)
	s.judge(3, v)
	s.awaitShedding(3)
}

// slowReaderAtASmallTablet has a reader stall, still connected, until its tablet has shed what comes next.
func slowReaderAtASmallTablet(s *site) {
	s.enrol(3)
	s.limit("40MB", 3)
	s.start(post, 1, 2)
	s.fill(1, 2)
	r := s.follow(3, "1")
	r.mu.Lock()
	func() {
		defer r.mu.Unlock()
		s.start(3)
		s.reaches(fmt.Sprint("old-", longLog), 3)
		s.awaitShedding(3)
	}()
	s.readsAllWithinQuota(r)
}

// shedHistoryWithoutThePost leaves the old segments on one tablet, two hops from the reader's.
func shedHistoryWithoutThePost(s *site) {
	s.enrol(3)
	s.limit("40MB", 2, 3)
	s.start(s.all()...)
	s.fill(1, 2, 3)
	s.awaitShedding(2, 3)
	s.kill(post)
	s.split([]int{1, 2}, []int{2, 3})
	s.readsAllWithinQuota(s.follow(3, "1"))
}

// manyPlacesInShedHistory has more readers than a node serves at once, each in a block of its own, and all stay connected.
func manyPlacesInShedHistory(s *site) {
	const count, apart = 100, 300
	s.smallTablets()
	s.slowTo(2000)
	var readers []*reader
	for n := range count {
		readers = append(readers, s.follow(1, strconv.Itoa(1+n*apart)))
	}
	for n, r := range readers {
		s.judge(1, r.awaitUpdate(fmt.Sprint("old-", n*apart+block)))
	}
	s.goesOn(1, 2)
}

func stickOnASmallTablet(s *site) {
	s.enrol(3)
	s.limit("40MB", 3)
	s.start(post, 1, 2)
	s.fill(1, 2)
	s.sleep(3 * time.Second)
	s.mustExport(post, "stick")
	s.run("import", s.nodes[3].folder, s.stick("stick"), "--quota", "40MB")
	s.start(3)
	s.readsAllWithinQuota(s.follow(3, "1"))
}

func readerOnAReadOnlyCard(s *site) {
	s.enrol(3)
	card, eject := s.card(3, "200m")
	defer eject()
	s.start(s.all()...)
	s.goesOn(3)
	s.stop(3)
	check(syscall.Mount("", card, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	s.start(3)
	s.fill(3)
	s.whole(3)
}
