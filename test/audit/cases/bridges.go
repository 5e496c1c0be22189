package cases

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

var bridgeCases = []Case{{"spooled-events", spooledEvents}}

// spooledEvents has cot-in read events that no post can accept, through a stop, a kill and a change of post.
func spooledEvents(s *site) {
	const perRound = 500
	s.open(5, spare)
	listen := s.newAddress().String()
	var bridge *exec.Cmd
	start := func() {
		bridge = s.command(s.ctx, "bridge", "cot-in", s.at(post), "--spare", s.nodes[spare].http.String(), "--listen", listen, "--state", filepath.Join(s.dir, "spool"))
		bridge.Stderr = s.Diary
		check(bridge.Start())
	}
	end := func(signal syscall.Signal) error {
		check(bridge.Process.Signal(signal))
		return bridge.Wait()
	}
	sent := 0
	send := func() {
		var connection net.Conn
		s.await(patience, func() string {
			var err error
			connection, err = net.Dial("tcp", listen)
			return unless(err == nil, "cot-in does not listen: %v", err)
		})
		for range perRound {
			sent++
			must(fmt.Fprintf(connection, `<event uid="marker-%d" type="b-m-p-s-m" stale="2100-01-01T00:00:00Z"><point lat="51.5" lon="-2.6"/></event>`, sent))
		}
		// The bridge hangs up once it has read them all.
		check(connection.(*net.TCPConn).CloseWrite())
		check(connection.SetReadDeadline(time.Now().Add(patience)))
		must(io.ReadAll(connection))
		check(connection.Close())
	}
	start()
	send()
	s.split([]int{post}, []int{1, 2, spare, 4, 5})
	send()
	check(end(syscall.SIGTERM))
	start()
	send()
	s.sleep(2 * time.Second)
	_ = end(syscall.SIGKILL) // it says that it was killed
	start()
	s.promote(spare)
	send()
	s.heal()

	r := s.follow(4, "2")
	r.await(func(v view) string { return unless(len(v.updates) >= sent, "lacks some of %d events", sent) })
	s.sleep(10 * time.Second)
	check(end(syscall.SIGTERM))
	seen, uid := map[string]bool{}, regexp.MustCompile(`marker-\d+`)
	for _, u := range r.now().updates {
		name := uid.FindString(u.Text)
		expect(name != "" && !seen[name], "number %d is a repeat, or no event: %s", u.Seq, u.Text)
		seen[name] = true
	}
}
