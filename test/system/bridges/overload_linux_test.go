package bridges

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
)

var overloadTime = flag.Duration("overload", 0, "measure the bridges for this long, at twice what the mesh can carry")

const (
	cut        = 60 // datagrams a second
	photoBytes = 500_000
	photoGap   = 15 * time.Second
	orderGap   = 1700 * time.Millisecond // so that orders meet every part of a photo
	// Each small message fills a packet however it is compressed. With the photos they make twice the cut.
	smallBytes, smallGap = 1000, time.Second / 90
	fleet                = 100
)

func noise(size int) string {
	random := make([]byte, size)
	_, _ = rand.Read(random)
	return base64.StdEncoding.EncodeToString(random)
}

func stamp(kind string) string { return fmt.Sprintf("%s@%d", kind, time.Now().UnixMilli()) }

var stampPattern = regexp.MustCompile(`([a-z]+\d*)@(\d{13})`)

// arrivals is when things that were stamped came to the far end.
type arrivals struct {
	mu     sync.Mutex
	delays map[string][]time.Duration
	newest map[string]time.Time
}

func (a *arrivals) note(body []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if found := stampPattern.FindSubmatch(body[:min(len(body), 1000)]); found != nil {
		kind := string(found[1])
		milliseconds, _ := strconv.ParseInt(string(found[2]), 10, 64)
		a.newest[kind] = time.UnixMilli(milliseconds)
		a.delays[kind] = append(a.delays[kind], time.Since(a.newest[kind]).Round(10*time.Millisecond))
	}
}

// judge fails unless all of a kind came, each within the limit.
func (a *arrivals) judge(t *testing.T, kind string, sent int, limit time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delays := slices.Sorted(slices.Values(a.delays[kind]))
	if len(delays) == 0 {
		t.Fatalf("no %s came", kind)
	}
	t.Logf("%s: %d of %d came; median %v, worst %v", kind, len(delays), sent, delays[len(delays)/2], slices.Max(delays))
	if len(delays) != sent || slices.Max(delays) > limit {
		t.Errorf("each %s must come within %v; in turn they took %v", kind, limit, a.delays[kind])
	}
}

// overload is a row with one slow link in its middle.
type overload struct {
	*row
	arrivals
	ctx     context.Context
	senders sync.WaitGroup
}

func startOverload(t *testing.T) *overload {
	if *overloadTime == 0 {
		t.Skip("run it with -overload 2m")
	}
	begin(t)
	o := &overload{row: newRow(t), arrivals: arrivals{delays: map[string][]time.Duration{}, newest: map[string]time.Time{}}}
	o.start(func(node int, address string) string {
		if node != 1 {
			return address
		}
		slowed := newAddress()
		start(t, o.program, "throttle", slowed, address, "--rate", fmt.Sprint(cut))
		return slowed
	})
	ctx, cancel := context.WithCancel(t.Context())
	o.ctx = ctx
	t.Cleanup(func() { cancel(); o.senders.Wait() })
	return o
}

// every calls send at a steady rate, until the test ends.
func (o *overload) every(gap time.Duration, send func(n int)) {
	o.senders.Go(func() {
		for began, n := time.Now(), 0; o.ctx.Err() == nil; n++ {
			send(n)
			select {
			case <-o.ctx.Done():
			case <-time.After(time.Until(began.Add(time.Duration(n+1) * gap))):
			}
		}
	})
}

// probe calls send for the time of the measurement, and gives the last a while to come.
func (o *overload) probe(send func()) (sent int) {
	for began := time.Now(); time.Since(began) < *overloadTime; time.Sleep(orderGap) {
		send()
		sent++
	}
	time.Sleep(15 * time.Second)
	return sent
}

func TestOverloadedMQTT(t *testing.T) {
	o := startOverload(t)
	broker := startBroker(t)
	o.bridge("mqtt", "--broker", broker.address, "--topic", "#", "--urgent-topic", "orders/#").await(`subscribed(,| in)`)
	o.senders.Go(func() {
		_ = client.New(o.far, "").Subscribe(o.ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error { // what is missing fails the test
			for _, u := range updates {
				o.note(u.Body)
			}
			return nil
		})
	})
	sensor := func(topic string) func(string) {
		cmd := broker.publisher(topic)
		lines, err := cmd.StdinPipe()
		if err != nil {
			t.Fatal(err)
		}
		launch(t, cmd)
		return func(line string) { fmt.Fprintln(lines, line) }
	}
	camera, busy, quiet, orders := sensor("camera"), sensor("gauges/busy"), sensor("gauges/quiet"), sensor("orders/all")
	o.every(photoGap, func(int) { camera(stamp("photo") + " " + noise(photoBytes)) })
	o.every(smallGap, func(int) { busy(stamp("busy") + " " + noise(smallBytes)) })
	sent := o.probe(func() { orders(stamp("order")); quiet(stamp("quiet")) })
	o.judge(t, "order", sent, 5*time.Second)
	o.judge(t, "quiet", sent, 15*time.Second)
	o.await(3, "the wait in the far tablet's status", func(s tidecast.Status) bool {
		t.Logf("post_wait_s at the far tablet: %.0f", s.PostWait)
		return s.PostWait > 5
	})
}

func TestOverloadedCoT(t *testing.T) {
	o := startOverload(t)
	_, in := o.cotIn()
	_, out := o.cotOut()
	sender, tak := dial(t, "tcp", in), dial(t, "tcp", out)
	go func() {
		for e, err := range cot.Read(tak) {
			if err == nil {
				o.note([]byte(e.Remarks))
			}
		}
	}()
	photos := make(chan []byte, 1000)
	o.senders.Go(func() { _ = client.New(o.post, "").Publish(o.ctx, client.Stream{Bodies: photos}) }) // it ends with the test
	o.every(photoGap, func(int) { photos <- []byte(noise(photoBytes)) })
	remarks := func(text string) string { return "<remarks>" + text + "</remarks>" }
	o.every(smallGap, func(n int) {
		unit := fmt.Sprint("unit", n%fleet)
		fmt.Fprint(sender, event(unit, "a-f-G", 2*time.Minute, remarks(stamp(unit)+" "+noise(smallBytes))))
	})
	began, oldestBySecond := time.Now(), []time.Duration{}
	o.every(time.Second/10, func(int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		second := int(time.Since(began).Seconds())
		for len(oldestBySecond) <= second {
			oldestBySecond = append(oldestBySecond, 0)
		}
		for unit := range fleet {
			age := min(time.Since(began), time.Since(o.newest[fmt.Sprint("unit", unit)]))
			oldestBySecond[second] = max(oldestBySecond[second], age.Round(time.Second/10))
		}
	})
	sent := o.probe(func() {
		write(t, sender, event("GeoChat."+rand.Text(), "b-t-f", time.Hour, `<__chat id="All Chat Rooms"/>`+remarks(stamp("chat"))),
			event("boat-9-1-1", "b-a-o-tbl", 10*time.Second, `<emergency type="911 Alert"/>`+remarks(stamp("alarm"))))
	})
	o.judge(t, "chat", sent, 5*time.Second)
	o.judge(t, "alarm", sent, 5*time.Second)
	o.mu.Lock()
	defer o.mu.Unlock()
	if t.Logf("the oldest that any unit's position was: %v", slices.Max(oldestBySecond)); slices.Max(oldestBySecond) >= 15*time.Second {
		t.Errorf("positions must be under 15 s old; second by second they were %v", oldestBySecond)
	}
}
