package paths

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	channelRate    = flag.String("channel-rate", "10mbit", "of BenchmarkSharedChannel, as tc takes it")
	channelQueue   = flag.Int("channel-queue", 100, "in packets")
	channelTablets = flag.Int("channel-tablets", 8, "beside the post")
	downRate       = flag.String("down-rate", "3mbit", "of BenchmarkUnevenLinks, away from the post")
	upRate         = flag.String("up-rate", "100kbit", "and towards it")
	offered        = flag.Int("offered", 0, "updates of 1 KB a second in those two, or 0 for all that the post takes")
)

// BenchmarkSharedChannel sends all the site's UDP through one queue.
func BenchmarkSharedChannel(b *testing.B) {
	s := newPost(b, *channelTablets)
	air := s.newHost("air")
	air.sh(`ip link add air type bridge; ip link set air up; ip link add queue type ifb; ip link set queue up
		tc qdisc add dev queue root handle 1: tbf rate %s burst 3000 limit 1; tc qdisc add dev queue parent 1:1 pfifo limit %d`, *channelRate, *channelQueue)
	hosts := []*host{s.post}
	for i := range *channelTablets {
		hosts = append(hosts, s.newHost(fmt.Sprintf("tablet-%0*d", len(fmt.Sprint(*channelTablets)), i+1)))
	}
	for i, h := range hosts {
		card := fmt.Sprint("card", i)
		cable(h, air, card, fmt.Sprintf("10.0.0.%d/24", i+1), "")
		h.sh("ip link set %s gso_max_segs 1", card) // or a burst would count as one packet
		air.sh(`ip link set %s master air; tc qdisc add dev %[1]s ingress
			tc filter add dev %[1]s ingress protocol ip u32 match ip protocol 17 0xff action mirred egress redirect dev queue`, card)
	}
	s.measure(b, hosts, func() (sent, dropped float64) { return air.queued("queue") })
}

// BenchmarkUnevenLinks gives the post a line to each of two tablets, with little room for their answers.
func BenchmarkUnevenLinks(b *testing.B) {
	s := newPost(b, 2)
	hosts := []*host{s.post, s.newHost("tablet-1"), s.newHost("tablet-2")}
	for i, h := range hosts[1:] {
		card := fmt.Sprint("card", i)
		cable(s.post, h, card, fmt.Sprintf("10.0.%d.1/24", i), fmt.Sprintf("10.0.%d.2/24", i))
		s.post.limit(card, *downRate)
		h.limit(card, *upRate)
	}
	s.measure(b, hosts, func() (sent, dropped float64) { return s.post.queued("card0") })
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
			noise[len(noise)-1] = '\n'
			if _, err := lines.Write(noise); err != nil {
				return
			}
		}
	}()
}
