package paths

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

var (
	channelRate    = flag.String("channel-rate", "10mbit", "of BenchmarkSharedChannel, as tc takes it")
	channelQueue   = flag.Int("channel-queue", 100, "in packets")
	channelTablets = flag.Int("channel-tablets", 8, "beside the post")
	channelRivals  = flag.Int("channel-rivals", 0, "endless TCP uploads through the same queue")
	downRate       = flag.String("down-rate", "3mbit", "of BenchmarkUnevenLinks, away from the post")
	upRate         = flag.String("up-rate", "100kbit", "and towards it")
	shaper         = flag.String("shaper", "burst 3000 latency 200ms", "the rest of their tbf")
	offered        = flag.Int("offered", 0, "updates of 1 KB a second in those two, or 0 for all that the post takes")
)

// BenchmarkSharedChannel sends all the site's traffic through one queue.
func BenchmarkSharedChannel(b *testing.B) {
	s, hosts := newHosts(b, *channelTablets)
	hub := s.hub(hosts)
	hub.sh(`ip link add queue type ifb; ip link set queue up; tc qdisc add dev queue root handle 1: tbf rate %s burst 3000 limit 1
		tc qdisc add dev queue parent 1:1 pfifo limit %d`, *channelRate, *channelQueue)
	for i := range hosts {
		hub.sh(`tc qdisc add dev %s ingress
			tc filter add dev %[1]s ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev queue`, card(i))
	}
	for i := range *channelRivals {
		hosts[1].upload(s.post, fmt.Sprint("10.0.0.1:", 9000+i))
	}
	s.measure(b, hosts, func() (sent, dropped float64) { return hub.queued("queue") })
}

// upload keeps a TCP connection to another host's address full, until the test ends.
func (h *host) upload(to *host, address string) {
	h.sh("echo reno >/proc/sys/net/ipv4/tcp_congestion_control") // which does not back off for delay
	var listener net.Listener
	var out, in net.Conn
	err := to.do(func() (err error) { listener, err = net.Listen("tcp", address); return err })
	if err == nil {
		defer func() { _ = listener.Close() }()
		err = h.do(func() (err error) { out, err = net.Dial("tcp", address); return err })
	}
	if err == nil {
		in, err = listener.Accept()
	}
	if err != nil {
		h.Fatal(err)
	}
	h.Cleanup(func() { _, _ = out.Close(), in.Close() })
	go func() { _, _ = io.Copy(out, rand.Reader) }()
	go func() { _, _ = io.Copy(io.Discard, in) }()
}

// BenchmarkUnevenLinks leaves tablets little room for their answers.
func BenchmarkUnevenLinks(b *testing.B) {
	shape := func(down, up *host, card string) {
		for h, rate := range map[*host]string{down: *downRate, up: *upRate} {
			h.sh("tc qdisc replace dev %s root tbf rate %s %s", card, rate, *shaper)
		}
	}
	line := func(down, up *host, i int) {
		cable(down, up, card(i), fmt.Sprintf("10.0.%d.1/24", i), fmt.Sprintf("10.0.%d.2/24", i))
		shape(down, up, card(i))
	}
	for name, layOut := range map[string]func(s *site, hosts []*host){
		"star":  func(_ *site, h []*host) { line(h[0], h[1], 1); line(h[0], h[2], 2) },
		"chain": func(_ *site, h []*host) { line(h[0], h[1], 1); line(h[1], h[2], 2) },
		"hub": func(s *site, h []*host) {
			hub := s.hub(h)
			shape(hub, h[1], card(1))
			shape(hub, h[2], card(2))
		},
	} {
		b.Run(name, func(b *testing.B) {
			s, hosts := newHosts(b, 2)
			layOut(s, hosts)
			s.measure(b, hosts, func() (sent, dropped float64) { return hosts[2].queued(card(2)) })
		})
	}
}

// newHosts returns the post's host, and then those of that many tablets.
func newHosts(b *testing.B, tablets int) (*site, []*host) {
	s := newPost(b, tablets)
	hosts := []*host{s.post}
	for i := range tablets {
		hosts = append(hosts, s.newHost(fmt.Sprint("tablet-", i+1)))
	}
	return s, hosts
}

func card(host int) string { return fmt.Sprint("card", host) }

// hub joins the hosts by a switch.
func (s *site) hub(hosts []*host) *host {
	hub := s.newHost("hub")
	hub.sh("ip link add hub type bridge; ip link set hub up")
	for i, h := range hosts {
		cable(h, hub, card(i), fmt.Sprintf("10.0.0.%d/24", i+1), "")
		h.sh("ip link set %s gso_max_segs 1", card(i)) // or a burst would count as one packet
		hub.sh("ip link set %s master hub", card(i))
	}
	return hub
}

// queued counts the packets that a card's queue has sent and dropped.
func (h *host) queued(card string) (sent, dropped float64) {
	var queues []struct{ Packets, Drops float64 }
	if err := json.Unmarshal(h.run(nil, "tc", "-json", "-statistics", "qdisc", "show", "dev", card, "root"), &queues); err != nil || len(queues) == 0 {
		h.Fatal("no queue on", card, err)
	}
	return queues[0].Packets, queues[0].Drops
}

// measure starts the hosts, of which the post is the first, and reports on 40 s from 20 s after the load begins.
func (s *site) measure(b *testing.B, hosts []*host, count func() (sent, dropped float64)) {
	for _, h := range hosts {
		h.start()
	}
	s.offerNoise(*offered)
	time.Sleep(20 * time.Second)
	delivered := func(h *host) uint64 { return h.answer().Delivered }
	slowest := func() uint64 {
		least := delivered(hosts[1])
		for _, h := range hosts[2:] {
			least = min(least, delivered(h))
		}
		return least
	}
	type reading struct {
		at   time.Time
		head uint64
	}
	var heads []reading
	var behind time.Duration
	start, first := time.Now(), slowest()
	sent, dropped := count()
	for b.Loop() {
		for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			now := time.Now()
			heads = append(heads, reading{now, delivered(s.post)})
			for least := slowest(); len(heads) > 0 && heads[0].head <= least; {
				heads = heads[1:]
			}
			if len(heads) > 0 {
				behind = max(behind, now.Sub(heads[0].at))
			}
		}
	}
	took, last := time.Since(start), slowest()
	sentAfter, droppedAfter := count()
	sent, dropped = sentAfter-sent, droppedAfter-dropped
	b.ReportMetric(float64(last-first)/took.Seconds(), "updates/s")
	b.ReportMetric(100*dropped/(sent+dropped), "%dropped")
	b.ReportMetric(behind.Seconds(), "s-behind")
}

// offerNoise publishes updates that cannot be compressed, without a pause if perSecond is 0.
func (s *site) offerNoise(perSecond int) {
	lines := s.publisher()
	go func() {
		for start, i := time.Now(), 0; ; i++ {
			if perSecond > 0 {
				time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
			}
			noise := make([]byte, 1001)
			_, _ = rand.Read(noise) // it never fails
			noise = bytes.ReplaceAll(bytes.ReplaceAll(noise, []byte("\n"), []byte{0}), []byte("\r"), []byte{1})
			noise[0], noise[len(noise)-1] = 'x', '\n' // publish takes a zero after a line end for UTF-16, and refuses it
			if _, err := lines.Write(noise); err != nil {
				return
			}
		}
	}()
}
