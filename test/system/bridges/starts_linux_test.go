package bridges

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// These have starts whose flags could be meant for a stopped bridge's session, or for a second bridge.

const sessionName = `tidecast[[:xdigit:]]{14}`

// refused wants a start to fail, and returns what it has said.
func (s mqttSite) refused(flags, pattern string) (found string) {
	s.t.Helper()
	if !strings.Contains(flags, "--broker") {
		flags += " --broker " + s.broker.address
	}
	bridge := s.bridge("mqtt", strings.Fields(flags)...)
	if bridge.await("subscribed(,| in)|" + pattern); strings.Contains(bridge.printed.String(), "subscribed in") || strings.Contains(bridge.printed.String(), "subscribed,") || bridge.Wait() == nil {
		s.t.Fatalf("it was not refused: %s", &bridge.printed)
	}
	return bridge.await(pattern)
}

// refusal gives the flag that a refused start names, for going on with its folder's session.
func (s mqttSite) refusal(flags string) string {
	s.t.Helper()
	return " " + s.refused(flags, `give (--session \S+)\. To run a second bridge`)
}

func TestAStartThatMayBeASecondBridgeEndsNoTopicAndEitherWayOnLosesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, next string }{
		"no topic in common":        {"--topic a --topic b", "--topic c"},
		"one topic, and a new name": {"--topic a --topic b", "--topic b --topic c --session second"},
		"the name is left out":      {"--topic a --topic b --session first", "--topic b --topic c"},
	} {
		for _, way := range []string{"it goes on", "it is a second"} {
			t.Run(name+", and "+way, func(t *testing.T) {
				begin(t)
				s := startMQTTSite(t)
				first := s.with(c.first)
				first.stop(syscall.SIGTERM)
				s.broker.send("a", 1, 5)
				session := s.refusal(c.next)
				if s.broker.send("a", 6, 10); way == "it goes on" {
					s.with(strings.TrimSuffix(c.next, " --session second") + session)
					if repeats := s.repeats("a", 10); repeats > 0 {
						t.Errorf("%d readings came twice", repeats)
					}
				} else {
					s.with(strings.TrimSuffix(c.next, " --session second") + " --session second --state " + t.TempDir())
					s.broker.send("a", 11, 15)
					first.again()
					s.expectOnce("a", 15)
				}
				s.expectOnce("c", 0)
			})
		}
	}
}

func TestANewFolderWithOtherTopicsLeavesNoSessionBehindUnasked(t *testing.T) {
	t.Parallel()
	for _, broker := range []string{"open", "lets the bridge write nothing"} {
		t.Run(broker, func(t *testing.T) {
			begin(t)
			s := startMQTTSite(t)
			if broker != "open" {
				s.broker, _ = startBrokerWithNoNotes(t)
			}
			first := s.with("--topic g/1")
			first.stop(syscall.SIGTERM)
			s.broker.send("g/1", 1, 10)
			flags := "--topic g/# --state " + t.TempDir()
			for range 2 { // as a service is started again
				s.refused(flags, "already has a session at that broker.*--state.*--session")
			}
			s.broker.send("g/1", 11, 20)
			s.with("--session " + first.await(sessionName) + " " + flags).awaitNoStrays()
			s.expectOnce("g/1", 20)
		})
	}
}

func TestABridgeWhoseSessionHasBeenEndedStartsAfresh(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic #").stop(syscall.SIGTERM)
	s.endSession()
	s.with("--topic a").await("kept no earlier")
	s.expectOnce("a", 0)
}

func TestWhatWaitedOnATopicThatHasMovedComesAgainOnlyMarked(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]string{"it keeps another": "--topic z", "it gets new ones": "--topic pumps/#"} {
		t.Run(name, func(t *testing.T) {
			begin(t)
			s := startMQTTSite(t)
			first := s.with("--topic gauges/# --topic z")
			s.with("--topic gauges/# --session weir --state " + t.TempDir())
			first.stop(syscall.SIGTERM)
			s.broker.send("gauges/4", 1, 20)
			if s.repeats("gauges/4", 20); name == "it gets new ones" {
				next += s.refusal(next)
			}
			s.with(next)
			s.awaitCount(`"gauges/4"`, 40)
			s.expectRepeatsMarked("gauges/4")
		})
	}
}

// The second began while the first ran, so neither has a name.
func TestTwoBridgesInOneFolderEachFindTheirSessionInEitherOrder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	gauges, orders := s.with("--topic gauges/# --urgent-topic orders/#"), (*process)(nil)
	gauges.stop(syscall.SIGTERM)
	gauges = s.with("--topic gauges/#")
	orders = s.with("--urgent-topic orders/#")
	for round, pair := range [][2]**process{{&orders, &gauges}, {&gauges, &orders}} {
		gauges.stop(syscall.SIGTERM)
		orders.stop(syscall.SIGTERM)
		for _, bridge := range pair {
			*bridge = (*bridge).again()
			(*bridge).await("resumed session")
			for _, topic := range []string{"gauges/4", "orders/1"} {
				sent := 11*round + 5*map[bool]int{true: 1}[bridge == pair[1]]
				s.broker.send(topic, sent+1, sent+5)
			}
		}
		s.expectOnce("gauges/4", 11*round+10)
		s.expectOnce("orders/1", 11*round+10)
	}
}

func TestATopicThatIsAddedWhileThePostIsDownLosesNoReading(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.subscribe("--topic", "gauges/#").stop(syscall.SIGTERM)
	back := s.without(0)
	s.subscribe("--topic", "gauges/#", "--topic", "rain/#")
	s.broker.send("rain/1", 1, 20)
	back()
	s.expectOnce("rain/1", 20)
}

func TestABridgeThatNoPostAnswersTakesNoSessionFromAnotherFolder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, other := startMQTTSite(t), t.TempDir()
	s.subscribe("--topic", "#", "--state", other).stop(syscall.SIGTERM)
	s.subscribe("--topic", "#").stop(syscall.SIGTERM)
	s.bridge("mqtt", "--broker", s.broker.address, "--topic", "#", "--state", other, "--node", newAddress()).await("until the post answers")
	s.broker.send("gauges/4", 1, 20)
	s.subscribe("--topic", "#")
	if s.expectOnce("gauges/4", 20); strings.Contains(s.stream.String(), "may_repeat") {
		t.Error("a reading was marked")
	}
}

func TestABridgeOnACopiedFolderStandsBy(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, copied := startMQTTSite(t), t.TempDir()
	s.subscribe("--topic", "#").stop(syscall.SIGTERM)
	if err := os.CopyFS(copied, os.DirFS(s.state)); err != nil {
		t.Fatal(err)
	}
	s.subscribe("--topic", "#")
	s.bridge("mqtt", "--broker", s.broker.address, "--topic", "#", "--state", copied).await("another bridge is using this session; standing by")
	s.expectOnce("gauges/4", 0)
}

func TestASharedSubscriptionIsRefusedWithItsCure(t *testing.T) {
	begin(t)
	startMQTTSite(t).refused("--topic z --urgent-topic $share/rescue/gauges/#", `shared subscription, which loses readings.* Give "gauges/#" in its place`)
}
