package cases

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"
)

var readerCases = []Case{
	{"staleness", staleness},
	{"latest-with-a-backlog", latestWithABacklog},
	{"latest-while-cut-off", latestWhileCutOff},
	{"latest-on-a-branch", latestOnABranch},
	{"frozen-tablet", frozenTablet},
	{"latest-at-a-hole", latestAtAHole},
	{"cut-short", cutShort},
}

func (s *site) stale(i int) float64 {
	stale := s.status(i).Stale
	expect(stale != nil, "node %d gives no stale_s", i)
	return *stale
}

func (s *site) awaitFresh(nodes ...int) {
	for _, i := range nodes {
		s.await(patience, func() string { return unless(s.stale(i) < 5, "node %d has been stale for %.0f s", i, s.stale(i)) })
	}
}

// staleSince needs nodes that have not heard the post since then to say so. Its last word may have been 2 s on its way.
func (s *site) staleSince(then time.Time, nodes ...int) {
	for _, i := range nodes {
		least := time.Since(then).Seconds() - 2
		got := s.status(i)
		expect(*got.Stale >= least || got.NeverCurrent, "node %d has not heard the post for %.0f s, but its stale_s is %.1f", i, least+2, *got.Stale)
	}
}

func staleness(s *site) {
	s.open(5)
	s.split(west, []int{2, 3}, east)
	s.sleep(8 * time.Second)
	s.awaitFresh(s.all()...)
	for range 10 {
		for _, i := range s.all() {
			expect(s.stale(i) < 5, "on an idle mesh, node %d has been stale for %.1f s", i, s.stale(i))
		}
		s.sleep(time.Second)
	}
	s.split(west, east)
	cut := time.Now()
	s.goesOn(1, 2)
	s.signal(syscall.SIGSTOP, 5)
	s.sleep(12 * time.Second)
	s.signal(syscall.SIGCONT, 5)
	s.staleSince(cut, 5, 4, 3)
	expect(strings.Contains(string(s.request(4, "GET", "/metrics", "", "").body), "\ntidecast_stale_seconds"), "the metrics lack staleness")
	// Neighbours' old news must not make a restarted node look fresh.
	s.restart(4)
	s.sleep(4 * time.Second)
	s.staleSince(cut, east...)
	s.heal()
	s.awaitFresh(s.all()...)
	s.kill(post)
	cut = time.Now()
	s.sleep(4 * time.Second)
	s.restart(1)
	s.sleep(6 * time.Second)
	s.staleSince(cut, s.all()[1:]...)
}

// latestWithABacklog has a tablet return with over a minute of its links to fetch.
func latestWithABacklog(s *site) {
	s.open(3)
	s.stop(3)
	s.publish(post, series("old", 12000)...)
	s.slowTo(100)
	s.split(west, []int{2, 3})
	s.start(3)
	r := s.follow(3, "latest")
	for n := 0; len(r.now().updates) < 5; n++ {
		expect(n < 30, "a reader from latest has %v after %d new updates", r.now(), n)
		s.publish(post, fmt.Sprint("new-", n))
		s.sleep(time.Second)
	}
	v := r.now()
	s.judge(3, v)
	expect(strings.HasPrefix(v.updates[0].Text, "new-") && len(v.gaps) == 0, "a reader from latest starts at %s, and has %v", v.updates[0].Text, v)
	got := s.status(3)
	expect(got.NeverCurrent || *got.Stale >= 4, "a tablet that lacks most of the stream has a stale_s of %.1f", *got.Stale)
	s.restart(3)
	s.publish(post, "after-a-crash")
	expect(len(r.awaitUpdate("after-a-crash").gaps) == 0, "a reader from latest has %v", r.now())
	s.slowTo(100000)
	s.whole(3)
}

func latestWhileCutOff(s *site) {
	s.open(3)
	current := s.follow(1, "latest")
	s.split(west)
	s.sleep(8 * time.Second)
	s.publish(post, series("missed", 3000)...)
	v := current.awaitUpdate("missed-3000")
	expect(v.updates[0].Text == "missed-1", "a reader from latest on a current tablet starts at %s", v.updates[0].Text)
	r := s.follow(3, "latest")
	s.sleep(time.Second)
	s.heal()
	s.awaitFresh(3)
	s.publish(post, "new")
	v = r.awaitUpdate("new")
	expect(len(v.updates) == 1, "a reader from latest, begun while cut off, starts at %s", v.updates[0].Text)
}

func latestOnABranch(s *site) {
	s.fork()
	readers := []*reader{s.follow(1, "latest"), s.follow(4, "latest")}
	s.sleep(3 * time.Second)
	s.publish(post, series("west", 100)...)
	s.publish(spare, series("east", 10)...)
	readers[0].awaitUpdate("west-100")
	s.heal()
	stream := s.whole(s.all()...)
	for _, r := range readers {
		r.awaitStream(stream.updates[1:])
	}
}

func cutShort(s *site) {
	s.open(2)
	for _, query := range []string{"", "&count=5", "&format=framed3"} {
		address := "http://" + s.nodes[1].http.String() + "/v1/updates?from=1" + query
		response, err := client.Do(must(http.NewRequestWithContext(s.ctx, http.MethodGet, address, nil)))
		check(err)
		s.stop(1)
		_, err = io.ReadAll(response.Body)
		_ = response.Body.Close() // it has been read to its end
		expect(err != nil, "%s ended like a whole answer when its node stopped", address)
		s.start(1)
	}
	check(s.request(1, "GET", "/v1/updates?count=1", "", "").err)
}

// frozenTablet wakes out of reach, and finds the post's old frames waiting in its socket.
func frozenTablet(s *site) {
	s.open(3)
	s.awaitFresh(3)
	s.signal(syscall.SIGSTOP, 3)
	s.publish(post, "heard-late")
	s.sleep(time.Second)
	s.split(west)
	cut := time.Now()
	s.publish(post, "unheard")
	s.sleep(15 * time.Second)
	s.signal(syscall.SIGCONT, 3)
	for range 4 {
		s.staleSince(cut, 3)
		s.sleep(500 * time.Millisecond)
	}
}

// latestAtAHole joins a tablet to a site whose early history is lost for good.
func latestAtAHole(s *site) {
	s.enrol(3)
	s.start(west...)
	s.publish(post, series("old", 1000)...)
	s.reaches("old-1000", west...)
	s.sleep(3 * time.Second)
	for _, i := range west {
		s.rot(s.log(i), 0, 300)
	}
	s.start(3)
	r := s.follow(3, "latest")
	s.sleep(10 * time.Second)
	s.publish(post, series("new", 100)...)
	v := r.awaitUpdate("new-100")
	expect(len(v.updates) == 100 && len(v.gaps) == 0, "a reader from latest has %v", v)
	s.allBut(2*perHole, 3)
}
