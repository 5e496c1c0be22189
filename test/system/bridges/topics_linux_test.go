package bridges

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestEachChangeOfTopicsIsExactInAFloodOfEqualReadings(t *testing.T) {
	longtest.Only(t)
	begin(t)
	nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
		s.broker = startBroker(t, "retain_available false")
		bridge, sent := s.with("--topic g/1 --topic g/rain"), 0
		flood := func(work func()) {
			ctx, stop := context.WithCancel(t.Context())
			var sensors sync.WaitGroup
			sensors.Go(func() {
				for ; ctx.Err() == nil; sent += 20 {
					s.broker.sendLines("g/rain", strings.Repeat("tip\n", 20))
					s.broker.send("g/1", sent+1, sent+20)
				}
			})
			defer sensors.Wait()
			defer stop()
			work()
		}
		for _, flags := range []string{
			"--topic g/1 --urgent-topic g/rain", "--topic g/+", "--topic g/# --urgent-topic +/rain", "--topic g/1 --topic +/rain",
			"--topic # --urgent-topic g/1", "--topic g/1 --topic g/rain",
		} {
			flood(func() {
				s.awaitCount(`"tip"`, strings.Count(s.stream.String(), `"tip"`)+100)
				bridge.stop(syscall.SIGKILL)
				bridge = s.with(flags)
				s.awaitCount(`"tip"`, strings.Count(s.stream.String(), `"tip"`)+100)
				bridge.stop(syscall.SIGTERM)
			})
			s.broker.restart()
			flood(func() { bridge = s.with(flags) })
			s.expectOnce("g/1", sent)
			s.broker.sendLines("g/rain", "tip\n")
			sent++
		}
		s.broker.sendLines("g/rain", "end\n")
		if s.awaitCount(`"end"`, 1); strings.Count(s.stream.String(), `"tip"`) != sent {
			t.Errorf("%d equal readings came as %d", sent, strings.Count(s.stream.String(), `"tip"`))
		}
	})
}

// The bridge is cut off at each of its requests in turn. A reading comes just then, and more before and after the broker restarts.
func TestAChangeThatIsLeftHalfMadeRepeatsAndLosesNothingThoughTheBrokerRestarts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const subscribe, unsubscribe = 0x82, 0xa2
	for name, c := range map[string]struct {
		before, after string
		requests      int64
	}{
		"wider":            {"--topic g/+", "--topic g/#", 10},
		"narrower":         {"--topic g/+", "--topic g/1", 5},
		"urgent":           {"--topic g/+", "--topic g/+ --urgent-topic g/1", 8},
		"no longer urgent": {"--topic g/+ --urgent-topic g/1", "--topic g/+", 10},
	} {
		t.Run(name, func(t *testing.T) {
			begin(t)
			s := startMQTTSite(t)
			for cutAt := range c.requests {
				s.broker, s.state = startBroker(t), t.TempDir()
				var isArmed atomic.Bool
				var seen atomic.Int64
				way := " --session s --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
					if isArmed.Load() && (kind == subscribe || kind == unsubscribe) && bytes.Contains(body, []byte("\x03g/")) && seen.Add(1) > cutAt {
						<-t.Context().Done()
					}
					return false
				})
				s.with(c.before + way).stop(syscall.SIGTERM)
				isArmed.Store(true)
				bridge, sent := s.bridge("mqtt", strings.Fields(c.after+way)...), int(cutAt)*16
				eventually(t, "the change to be cut short", func() bool { return seen.Load() > cutAt })
				s.broker.send("g/1", sent+1, sent+1)
				bridge.stop(syscall.SIGKILL)
				s.broker.send("g/1", sent+2, sent+5)
				s.broker.restart()
				s.broker.send("g/1", sent+6, sent+10)
				isArmed.Store(false)
				bridge = s.with(c.after + way)
				s.broker.send("g/1", sent+11, sent+15)
				s.expectOnce("g/1", sent+15)
				bridge.stop(syscall.SIGTERM)
			}
		})
	}
}

func TestAReadingAtEachStepOfAChangeComesOnce(t *testing.T) {
	longtest.Only(t)
	begin(t)
	const subscribe, unsubscribe = 0x82, 0xa2
	s, sent := startMQTTSite(t), atomic.Int64{}
	var isArmed atomic.Bool
	way := " --session s --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
		if (kind == subscribe || kind == unsubscribe) && bytes.Contains(body, []byte("\x03g/")) && isArmed.Load() {
			n := int(sent.Add(1))
			s.broker.send("g/1", n, n)
		}
		return false
	})
	s.with("--topic g/+" + way).stop(syscall.SIGTERM)
	for _, flags := range []string{"--topic g/#", "--topic g/# --urgent-topic g/1", "--topic g/1"} {
		isArmed.Store(true)
		bridge := s.with(flags + way)
		isArmed.Store(false)
		bridge.stop(syscall.SIGTERM)
		s.with(flags + way).stop(syscall.SIGTERM) // with no reading in its way
	}
	s.with("--topic g/1" + way)
	s.expectOnce("g/1", int(sent.Load()))
}

func TestABridgeThatIsKilledInAChangeBehindABacklogRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, way := behindABacklog(t, "--session s --topic g/+", "log_type all")
	bridge := s.bridge("mqtt", strings.Fields("--session s --topic g/#"+way)...)
	s.broker.await(" s 2 g/#")
	bridge.stop(syscall.SIGKILL)
	s.broker.send("g/2", 1, 20)
	bridge.again().await("subscribed")
	s.expectOnce("g/2", 20)
}

// The first run has changed the topics, and published nothing. So the second finds a reading in each queue, and the earlier behind a backlog.
func TestATopicThatMovesKeepsItsOrderForTheNextRun(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, way := behindABacklog(t, "--topic g/#")
	back, flags := s.without(1), "--topic g/# --urgent-topic g/gate"+way
	first := s.with(flags)
	s.broker.send("g/gate", 2, 2)
	first.stop(syscall.SIGKILL)
	back()
	first.again()
	s.expectOnce("g/gate", 2)
	s.expectOnce("g/1", 800)
}

func TestTopicsChangeFreelyAtABrokerThatLetsTheBridgeWriteNothing(t *testing.T) {
	begin(t)
	s, list := startMQTTSite(t), filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(list, []byte("topic readwrite g/#\ntopic readwrite pumps/#\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.broker = startBroker(t, "acl_file "+list, "retain_available false")
	s.with("--topic g/#").stop(syscall.SIGTERM)
	s.broker.send("g/orders", 1, 10)
	bridge := s.with("--topic g/# --topic pumps/# --urgent-topic g/orders")
	s.expectOnce("g/orders", 10)
	if s.expectOnce("pumps/1", 0); strings.Contains(bridge.printed.String(), "retrying") {
		t.Errorf("its connection broke: %s", &bridge.printed)
	}
}

func TestAnOverlappingChangeIsRefusedAtABrokerWithoutIdentifiersAndNothingIsLost(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	way := withoutIdentifiers(t, s.broker.address)
	s.with("--topic g/1 --broker " + way).stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 3)
	s.bridge("mqtt", "--topic", "g/#", "--broker", way).await("no subscription identifiers.*is not made")
	s.broker.send("g/1", 4, 5)
	way += s.refusal("--topic other --broker " + way)
	between := s.with("--topic other --broker " + way)
	s.repeats("g/1", 5)
	s.expectOnce("other", 0)
	between.stop(syscall.SIGTERM)
	s.with("--topic g/# --broker " + way)
	s.expectOnce("g/1", 5)
	s.expectOnce("g/2", 0)
}

func TestWhatWaitedIsPublishedWhateverTopicsTheFolderHasHad(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic pumps/# --topic gauges/4").stop(syscall.SIGTERM)
	s.with("--topic pumps/#").stop(syscall.SIGTERM)
	s.broker.send("pumps/1", 1, 5)
	session := s.refusal("--topic wind/#")
	s.broker.send("pumps/1", 6, 10)
	s.with("--topic wind/#" + session).stop(syscall.SIGTERM)
	s.with("--topic gauges/# --urgent-topic orders/#" + session).stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 1, 50)
	s.broker.send("orders/1", 1, 5)
	s.with("--topic levels/#" + session).await(`keeps no readings on \["gauges/#" "orders/#"\]`)
	if repeats := s.repeats("pumps/1", 10) + s.repeats("gauges/4", 50) + s.repeats("orders/1", 5); repeats > 0 {
		t.Errorf("%d readings came twice", repeats)
	}
}

func TestAnotherFoldersBridgeLeavesAStoppedOnesSessionAlone(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	gauges := s.with("--topic gauges/#")
	gauges.stop(syscall.SIGKILL)
	s.broker.send("gauges/4", 1, 10)
	s.with("--topic pumps/# --session pumps --state " + t.TempDir())
	s.broker.send("gauges/4", 11, 20)
	gauges.again().await("resumed session")
	s.expectOnce("gauges/4", 20)
	s.expectOnce("pumps/1", 0)
}

// awaitNoStrays is for a bridge that has taken over another folder's subscriptions, by which a reading may come twice, marked.
// It says that it has subscribed after a second, even if it has yet to end them. Its last flag is its folder.
func (p *process) awaitNoStrays() {
	p.t.Helper()
	eventually(p.t, "the other folder's subscriptions to end", func() bool {
		files, _ := filepath.Glob(filepath.Join(p.Args[len(p.Args)-1], "*.session"))
		if len(files) != 1 {
			return false
		}
		record, _ := os.ReadFile(files[0])
		return len(record) > 0 && !regexp.MustCompile(`"may_have_strays"|"ending"`).Match(record)
	})
}

func TestANewFolderWithOtherTopicsTakesASessionOverByItsName(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	first := s.with("--topic gauges/4")
	name := first.await(sessionName)
	first.stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 1, 10)
	flags := "--topic gauges/# --topic pumps/# --session " + name + " --state " + t.TempDir()
	s.with(flags).awaitNoStrays()
	s.broker.send("gauges/4", 11, 20)
	s.expectOnce("gauges/4", 20)
}

func TestASubscriptionThatTheFolderNeverKnewDoublesNothingInALaterRun(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.with("--session s --topic gauges/4").stop(syscall.SIGTERM)
	flags := "--session s --topic gauges/# --state " + t.TempDir()
	s.with(flags).stop(syscall.SIGTERM)
	s.with(flags).awaitNoStrays()
	s.broker.send("gauges/4", 1, 20)
	s.expectOnce("gauges/4", 20)
}

// endSession retires the session of a folder.
func (s mqttSite) endSession(flags ...string) {
	s.t.Helper()
	ending := s.bridge("mqtt", append([]string{"--end-session", "--broker", s.broker.address}, flags...)...)
	if ending.await("ended session"); ending.Wait() != nil {
		s.t.Errorf("it said: %s", &ending.printed)
	}
}

func TestATopicMovesToAnotherBridgeAndComesOnceWhenTheFirstsSessionIsEnded(t *testing.T) {
	begin(t)
	s, folder := startMQTTSite(t), " --state "+t.TempDir()
	s.broker = startBroker(t, "retain_available false")
	first := s.with("--topic gauges/# --urgent-topic orders")
	second := s.with("--topic gauges/# --topic z --session weir" + folder)
	first.stop(syscall.SIGTERM)
	s.broker.send("orders", 1, 3)
	s.endSession()
	s.repeats("orders", 3)
	s.broker.send("gauges/4", 1, 10)
	s.expectOnce("gauges/4", 10)
	second.stop(syscall.SIGTERM)
	s.with("--topic z --session weir" + folder)
	s.with("--topic gauges/# --urgent-topic orders --session " + first.await(sessionName)).await("subscribed in a new session.*kept no earlier")
	s.expectOnce("gauges/4", 11)
}

func TestBridgesAreSplitAndMergedThroughTheirSessions(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	both := s.with("--topic a --topic b")
	standing := s.bridge("mqtt", "--topic", "b", "--broker", s.broker.address)
	standing.await("standing by.*give this one a --session")
	standing.stop(syscall.SIGTERM)
	both.stop(syscall.SIGTERM)
	s.broker.send("b", 1, 10)
	first := s.with("--topic a")
	s.repeats("b", 10)
	second := s.with("--topic b --session second")
	s.expectOnce("b", 10)
	first.stop(syscall.SIGTERM)
	second.stop(syscall.SIGTERM)
	s.broker.send("a", 1, 10)
	s.broker.send("b", 12, 20)
	s.with("--topic a --topic b").await("session second.*--end-session")
	s.endSession("--session", "second")
	s.expectOnce("a", 10)
	s.expectOnce("b", 20)
}

func TestBridgesThatShareAFolderAndHaveASessionEachLeaveEachOthersSessionsAlone(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	gauges := s.subscribe("--topic", "gauges/#")
	gauges.stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 1, 10)
	s.subscribe("--topic", "pumps/#", "--session", "pumps")
	s.expectOnce("pumps/1", 0)
	gauges.again()
	s.expectOnce("gauges/4", 10)
}

func TestASessionOutlastsAFolderThatIsDeletedUnderItsBridge(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic a").stop(syscall.SIGTERM)
	bridge := s.with("--topic a --topic b") // whose session is not named after that
	if err := os.Rename(s.state, filepath.Join(t.TempDir(), "bin")); err != nil {
		t.Fatal(err)
	}
	bridge.stop(syscall.SIGTERM)
	s.broker.send("b", 1, 5)
	bridge.again().await("resumed session")
	s.expectOnce("b", 5)
}
