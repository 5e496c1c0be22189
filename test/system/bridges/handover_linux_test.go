package bridges

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

// withoutAnswers is a way to a post on which publishing streams get no answers.
func withoutAnswers(t *testing.T, post string) (address string) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: post})
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/stream") {
			_ = http.NewResponseController(w).EnableFullDuplex() // or else nothing is published
			w = muted{w}
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

type muted struct{ http.ResponseWriter }

func (m muted) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (muted) Write(data []byte) (int, error) { return len(data), nil }

func TestATakeoverRepeatsNothingThatWasOnItsWay(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, c := range map[string]struct {
		before, setting    string
		waited, besideQoS0 bool
	}{
		"the first after a change of topics":   {before: "--topic g/# --topic z"},
		"while a removed topic is drained":     {before: "--topic g/# --topic z", waited: true},
		"at a broker that takes small packets": {setting: "max_packet_size 2048"},
		"on a topic that also has QoS 0":       {besideQoS0: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			if c.setting != "" {
				s.broker = startBroker(t, c.setting)
			}
			if c.before != "" {
				s.with(c.before).stop(syscall.SIGTERM)
			}
			if c.waited {
				s.broker.sendLines("z", strings.Repeat("x", tidecast.MaxUpdate+1)+"\n") // which is left out, and so confirmed
				s.broker.send("g/1", 1, 5)
			}
			first := s.with("--topic g/# --node " + withoutAnswers(t, s.post))
			if !c.waited {
				s.broker.send("g/1", 1, 5)
			}
			s.repeats("g/1", 5)
			if c.besideQoS0 {
				s.broker.sendLines("g/1", "unkept\n", "-q", "0")
				first.await("is sent at QoS 0")
			}
			first.stop(syscall.SIGKILL)
			s.with("--topic g/# --state " + t.TempDir())
			s.expectOnce("g/1", 5)
		})
	}
}

func TestATakeoverBehindASlowLinkRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	flags := []string{"--topic", "g/#", "--broker", newLink(t, s.broker.address, 100_000).address}
	s.subscribe(flags...).stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 1500)
	first := s.bridge("mqtt", flags...)
	s.awaitCount(`"g/1"`, 800)
	first.stop(syscall.SIGKILL)
	s.bridge("mqtt", append(flags, "--state", t.TempDir())...)
	s.expectOnce("g/1", 1500)
}

func TestAReadingThatBothSidesOfASplitPublishComesOnce(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	publishOnBothSides(t, s, middle)
}

func publishOnBothSides(t *testing.T, s mqttSite, middle *process) {
	middle.stop(syscall.SIGKILL)
	s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
	old := s.with("--topic g/# --node " + withoutAnswers(t, s.post))
	s.broker.send("g/1", 1, 5)
	s.await(2, "the old post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
	old.stop(syscall.SIGKILL)
	run(t, s.program, "publish", "--node", s.post, "the old side's last")
	run(t, s.program, "promote", "--node", s.http[3])
	s.with("--topic g/# --node " + s.http[3] + " --state " + t.TempDir())
	s.repeats("g/1", 5)
	middle.again()
	s.awaitCount("the old side's last", 1)
	s.expectOnce("g/1", 5)
}

func TestABridgeThatHasLostItsSessionAcrossASplitOffersNoMore(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	middle.stop(syscall.SIGKILL)
	s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
	old := s.with("--topic g/#")
	s.nodes[1].signal(syscall.SIGSTOP)
	s.broker.send("g/1", 1, 60) // more than it offers at once
	s.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
	run(t, s.program, "promote", "--node", s.http[3])
	s.with("--topic g/# --node " + s.http[3] + " --state " + t.TempDir())
	s.nodes[1].signal(syscall.SIGCONT)
	s.repeats("g/1", 60)
	old.await("standing by")
	run(t, s.program, "publish", "--node", s.post, "the old side's last")
	middle.again()
	s.awaitCount("the old side's last", 1)
	s.expectOnce("g/1", 60)
}

func TestASparesBridgeLeavesTheSessionAloneUntilItsPostAccepts(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	s.with("--topic g/#")
	middle.stop(syscall.SIGKILL)
	s.nodes[4].signal(syscall.SIGSTOP) // so that the spare has no witnesses
	takings := s.broker.takings()
	spare := s.bridge("mqtt", "--topic", "g/#", "--broker", s.broker.address, "--node", s.http[3], "--state", t.TempDir())
	start(t, s.program, "promote", "--node", s.http[3])
	if spare.await("once this post accepts|subscribed"); s.broker.takings() > takings {
		t.Error("it took the session")
	}
	s.nodes[4].signal(syscall.SIGCONT)
	spare.await("subscribed")
}

func TestAnEventThatBothSidesOfASplitHeardComesOnce(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	middle.stop(syscall.SIGKILL)
	s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
	run(t, s.program, "promote", "--node", s.http[3])
	both := marker(1) + event("sos", "b-a-o-tbl", time.Hour, "")
	time.Sleep(2 * time.Second) // so each bridge gives the alarm, too, a stamp of its own
	for _, post := range []int{0, 3} {
		_, address := s.cotIn("--node", s.http[post], "--state", t.TempDir())
		write(t, dial(t, "tcp", address), both)
		s.await(post+2, "each side to have them", func(s tidecast.Status) bool { return s.Delivered == 2 })
		write(t, dial(t, "udp", address), marker(10+post))
		s.await(post+2, "one that only this side hears", func(s tidecast.Status) bool { return s.Delivered == 3 })
	}
	middle.again()
	s.awaitCount(`uid="marker-10"`, 1)
	expectMarkersOnce(t, s.stream, 3)
	if alarms := strings.Count(s.stream.String(), `uid="sos"`); alarms != 1 {
		t.Errorf("the alarm came %d times", alarms)
	}
}

func TestWhatABridgePublishesWithoutItsBrokerComesOnceAcrossASplit(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, pagesHeard := range map[string]int32{"the broker has no offer": 0, "only its answer is lost": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, middle := startSplittableSite(t)
			middle.stop(syscall.SIGKILL)
			s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
			var pages atomic.Int32
			old := s.with("--topic g/# --broker " + strictWay(t, s.broker.address, func(_ byte, body []byte) bool {
				isPage := bytes.Contains(body, []byte("/p0"))
				if isPage && pages.Add(1) > pagesHeard || !isPage && pages.Load() > 0 {
					<-t.Context().Done()
				}
				return false
			}))
			s.broker.send("g/1", 1, 5)
			s.await(2, "the old post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
			old.stop(syscall.SIGKILL)
			run(t, s.program, "publish", "--node", s.post, "the old side's last")
			run(t, s.program, "promote", "--node", s.http[3])
			s.with("--topic g/# --node " + s.http[3] + " --state " + t.TempDir())
			s.await(4, "the new post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
			middle.again()
			s.awaitCount("the old side's last", 1)
			s.broker.send("g/1", 6, 6)
			if s.awaitCount(`{"reading":6,`, 1); strings.Count(s.stream.String(), `"topic":"g/1"`) != 6 {
				t.Errorf("6 readings came as:\n%s", s.stream)
			}
		})
	}
}
