package cotout

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

func TestANewMemberSendsAndHearsNothingOfTheLastOnes(t *testing.T) {
	t.Parallel()
	ctx, mesh := meshtest.Context(t), meshtest.Start(t, 3)
	for next, want := range map[int]int{1: 1, 2: 0} {
		disk := bridgetest.NewSimDisk(1)
		runAt := func(node int) *courier {
			c := newCourier(&bridge.Bridge{Disk: disk, Notice: func(string) {}}, client.New(mesh.Nodes[node].HTTP, ""), func([]byte) {})
			c.load("cot-out")
			return c
		}
		stolen := runAt(1)
		stolen.identify(ctx)
		stolen.add(&errand{What: "Your emergency alert", Emergency: true, Report: tidecast.Report{Body: []byte(sosText()), Urgent: true}})
		stolen.refuse(&errand{What: "What you shared"}, "it is a file")
		stolen.save()
		c := runAt(next)
		c.handOver(ctx, &c.waiting.alarms)
		c.save()
		if sent, c := len(c.waiting.all()), runAt(next); sent != want || len(c.daysNotices(false)) != want {
			t.Errorf("node %d has been given %d reports, and its crew would hear %v", next, sent, c.notices)
		} else if news := c.newsForSender(); len(news) != 1-want || want == 0 && !bytes.Contains(news[0], []byte("Your emergency alert was NOT SENT")) {
			t.Errorf("an ATAK that was away from node %d is told %s", next, news)
		}
	}
}

func TestABridgeThatRunsOnServesANewMemberAfresh(t *testing.T) {
	t.Parallel()
	ctx, mesh := meshtest.Context(t), meshtest.Start(t, 3)
	var node atomic.Int32
	node.Store(1)
	tablet := httptest.NewServer(&httputil.ReverseProxy{FlushInterval: -1, ErrorHandler: func(http.ResponseWriter, *http.Request, error) {}, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", mesh.Nodes[node.Load()].HTTP, ""
	}})
	defer tablet.Close()
	b, p := &bridge.Bridge{Node: client.New(tablet.Listener.Addr().String(), ""), Notice: func(string) {}}, bareScreen()
	c, atak := newCourier(b, b.Node, p.tellAll), p.watch(func() {})
	p.greet(atak, "A-1")
	defer bridge.InBackground(ctx, func(ctx context.Context) { _ = follow(ctx, b, p, c, picture.New) })()
	if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte("go")); err != nil {
		t.Fatal(err)
	}
	awaitOrder := func(crew string) {
		for !slices.Contains(remarksOf(t, p.take(atak)...), "go") {
			if !sleep.For(ctx, time.Millisecond) {
				t.Fatalf("the %s crew was not given the order", crew)
			}
		}
	}
	awaitOrder("first")
	p.with(func() { p.picture.Acknowledge(atak.unread[0].word.Key()) })
	sos, _ := cot.Parse([]byte(sosText()))
	c.repeatsAlarm(sos.Label(), sos)
	node.Store(2)
	tablet.CloseClientConnections()
	awaitOrder("new")
	newClient(p, c, atak, "").hear(sos)
	c.handOver(ctx, &c.waiting.alarms)
	if taken := c.due(time.Now(), &c.waiting.alarms, true); len(taken) != 1 || !taken[0].Report.Urgent {
		t.Errorf("of the new crew's SOS, its node has %v", taken)
	}
}
