package speed

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/programtest"
)

var (
	orderTime   = flag.Duration("order-time", time.Minute, "how long BenchmarkOrders sends orders")
	orderRivals = flag.Int("order-rivals", 1, "among how many publishers BenchmarkOrders divides its load")
)

const (
	orderCut           = 60 // packets a second
	photoSize          = 500_000
	photoGap, orderGap = 15 * time.Second, 1700 * time.Millisecond
	warmUp             = 20 * time.Second
)

// BenchmarkOrders offers twice what the one link to a far tablet carries, and a photo every 15 s besides. It
// reports how long orders take to reach that tablet by each route, and the readings of a gauge that is not urgent.
func BenchmarkOrders(b *testing.B) {
	m := startFarTablet(b, orderCut, 0)
	post, ctx := m.embedded[0], b.Context()
	var work sync.WaitGroup
	b.Cleanup(work.Wait)
	for range *orderRivals {
		bodies := noiseEvery(ctx, time.Duration(*orderRivals)*time.Second/(2*orderCut), 1024)
		work.Go(func() { _ = m.client(0).Publish(ctx, tidecast.Stream{Bodies: bodies}) }) // it ends with ctx
	}
	work.Go(func() { _ = m.client(0).Publish(ctx, tidecast.Stream{Bodies: noiseEvery(ctx, photoGap, photoSize)}) })
	routes := map[string]func(text string) error{
		"command": func(text string) error { return m.command(0, "publish", "--urgent", text).Run() },
		"http":    func(text string) error { return postOnce(post.HTTP, "?urgent=true", text) },
		"go": func(text string) error {
			_, err := post.PublishUrgent(ctx, "", []byte(text))
			return err
		},
		"gauge": func(text string) error { return m.command(0, "publish", text).Run() },
	}
	time.Sleep(warmUp)

	began, each := time.Now(), int(*orderTime/orderGap)
	for route, send := range routes {
		for i := range each {
			work.Go(func() {
				time.Sleep(time.Duration(i) * orderGap)
				if err := send(fmt.Sprint("order ", route, " ", int64(time.Since(began)))); err != nil && ctx.Err() == nil {
					b.Errorf("%s %d: %v", route, i, err)
				}
			})
		}
	}
	delays, left, photos := map[string][]time.Duration{}, each*len(routes), 0
	reading, cancel := context.WithTimeout(ctx, *orderTime+time.Minute)
	defer cancel()
	_ = m.client(len(m.processes)-1).Subscribe(reading, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		for _, u := range updates {
			if len(u.Body) == photoSize {
				photos++
			} else if words := strings.Fields(string(u.Body)); bytes.HasPrefix(u.Body, []byte("order ")) {
				sent, _ := strconv.ParseInt(words[2], 10, 64)
				delays[words[1]], left = append(delays[words[1]], time.Since(began)-time.Duration(sent)), left-1
			}
		}
		if left == 0 {
			return io.EOF
		}
		return nil
	})
	if left > 0 {
		b.Errorf("%d orders never arrived", left)
	}
	for route, all := range delays {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds(), route+"-median-s")
		b.ReportMetric(all[len(all)-1].Seconds(), route+"-worst-s")
	}
	status, err := m.client(len(m.processes) - 1).Status(ctx)
	if err != nil || len(status.Links) != 1 {
		b.Fatalf("the far tablet's status is %+v, %v", status, err)
	}
	b.ReportMetric(float64(photos), "photos")
	b.ReportMetric(float64(status.Packets)/status.Uptime, "packets/s")
	b.ReportMetric(status.PostWait, "post-wait-s")
}

// BenchmarkLeftBehind reports how long an order takes to reach a reader of urgent updates behind 40 packets a second, under a stream of 300.
func BenchmarkLeftBehind(b *testing.B) {
	const stream, gap = 300, 2 * time.Second
	m, ctx := startFarTablet(b, 40, stream), b.Context()
	var work sync.WaitGroup
	b.Cleanup(work.Wait)
	work.Go(func() {
		_ = m.client(0).Publish(ctx, tidecast.Stream{Bodies: noiseEvery(ctx, time.Second/stream, 1024)})
	}) // it ends with ctx
	began, orders := time.Now(), tidecast.Stream{Publisher: tidecast.Publisher{Urgent: true}, Bodies: noiseEvery(ctx, gap, 100)}
	work.Go(func() { _ = m.client(0).Publish(ctx, orders) })
	var delays []time.Duration
	reading, cancel := context.WithTimeout(ctx, *orderTime+time.Minute)
	defer cancel()
	err := m.client(3).SubscribeUrgent(reading, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		for range updates {
			delays = append(delays, time.Since(began)-time.Duration(len(delays))*gap)
		}
		if len(delays) >= int(*orderTime/gap) {
			return io.EOF
		}
		return nil
	})
	far, statusErr := m.client(3).Status(ctx)
	if !errors.Is(err, io.EOF) || statusErr != nil {
		b.Fatal(err, statusErr)
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds(), "median-s")
	b.ReportMetric(slices.Max(delays).Seconds(), "worst-s")
	b.ReportMetric(float64(far.Delivered)/stream/time.Since(began).Seconds(), "share-of-stream")
}

// startFarTablet runs a post in this process, and three tablets in their own. The last has only a slow link to the one before.
func startFarTablet(b *testing.B, cut int, minRate float64) *mesh {
	m, folders := &mesh{binary: programtest.Build(b)}, meshtest.New(b, 4)
	post := folders.Nodes[0]
	post.Config.MinRate = minRate
	folders.StartNode(0)
	m.embedded, m.processes = folders.Nodes[:1], []process{{UDP: post.Config.Listen, HTTP: post.HTTP}}
	for _, node := range folders.Nodes[1:3] {
		m.processes = append(m.processes, m.startProcess(b, node.Config.Dir))
	}
	relay := m.processes[2].UDP
	_, port, _ := net.SplitHostPort(relay)
	slow := net.JoinHostPort("127.0.0.99", port)
	throttle := exec.CommandContext(b.Context(), m.binary, "throttle", slow, relay, "--rate", fmt.Sprint(cut))
	if err := throttle.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = throttle.Wait() }) // it is killed
	beyond := &mesh{binary: m.binary, processes: []process{{UDP: slow}}}
	m.processes = append(m.processes, beyond.startProcess(b, folders.Nodes[3].Config.Dir))
	post.Await("every tablet", func(s tidecast.Status) bool {
		far, err := m.client(3).Status(b.Context())
		return s.Accepting && err == nil && len(far.Links) == 1
	})
	return m
}

// noiseEvery yields updates that do not shrink, the first at once.
func noiseEvery(ctx context.Context, gap time.Duration, size int) <-chan []byte {
	bodies := make(chan []byte)
	go func() {
		for due := time.Now(); ; due = due.Add(gap) {
			body := make([]byte, size)
			_, _ = rand.Read(body) // never fails
			time.Sleep(time.Until(due))
			select {
			case bodies <- body:
			case <-ctx.Done():
				return
			}
		}
	}()
	return bodies
}

func postOnce(address, query, text string) error {
	answer, err := http.Post("http://"+address+"/v1/updates"+query, "text/plain", strings.NewReader(text))
	if err != nil {
		return err
	}
	defer func() { _ = answer.Body.Close() }()
	if said, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", answer.Status, said)
	}
	return nil
}
