package bridges

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
)

// These have one bridge, whose folder outlives the post.

// nearAndFar runs a story with the broker on the bridge's machine, and on another.
func nearAndFar(t *testing.T, start func(*testing.T) mqttSite, story func(*testing.T, mqttSite)) {
	for name, isRemote := range map[string]bool{"near": false, "far": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			s.brokerIsRemote = isRemote
			story(t, s)
			if strings.Contains(s.stream.String(), "may_repeat") {
				t.Error("a reading was marked")
			}
		})
	}
}

// split is a story at a site whose halves have lost each other. The second half has a spare, which is node 3.
func split(t *testing.T, story func(t *testing.T, s mqttSite, mend func())) {
	longtest.Only(t)
	begin(t)
	var middles sync.Map
	nearAndFar(t, func(t *testing.T) mqttSite {
		s, middle := startSplittableSite(t)
		middle.stop(syscall.SIGKILL)
		s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
		middles.Store(t, middle)
		return s
	}, func(t *testing.T, s mqttSite) {
		story(t, s, func() {
			run(t, s.program, "publish", "--node", s.post, "the old side's last")
			middle, _ := middles.Load(t)
			middle.(*process).again()
			s.awaitCount("the old side's last", 1)
		})
	})
}

func TestOneBridgeGivesEveryReadingOnceAndInOrderThroughATakeoverAndTheHandBack(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, c := range map[string]struct {
		signal syscall.Signal
		// withBridge fails the bridge at the same moment, until the spare has taken over.
		withBridge, withSecond bool
	}{
		"the node dies":                      {signal: syscall.SIGKILL},
		"the node freezes":                   {signal: syscall.SIGSTOP},
		"both die":                           {signal: syscall.SIGKILL, withBridge: true},
		"both freeze":                        {signal: syscall.SIGSTOP, withBridge: true},
		"the node dies, and a second waits":  {signal: syscall.SIGKILL, withSecond: true},
		"the node freezes, and a second too": {signal: syscall.SIGSTOP, withSecond: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nearAndFar(t, startPanelSite, func(t *testing.T, s mqttSite) {
				const flags = "--topic g/# --urgent-topic g/orders"
				if c.withSecond {
					s.bridge("mqtt", strings.Fields(flags+" --broker "+s.broker.address+" --node "+s.http[1]+" --state "+t.TempDir())...).await("standing by")
				}
				bridge := s.with(flags + " --node " + s.post + "," + s.http[1])
				topics, sent := []string{"g/1", "g/2", "g/orders"}, 0
				senseUntil := func(post int, keepsUp bool) {
					eventually(t, "readings to be accepted at that post", func() bool {
						for _, topic := range topics {
							s.broker.send(topic, sent+1, sent+2)
						}
						sent += 2
						status, err := client.New(s.http[post], "").Status(t.Context())
						return err == nil && status.Accepting && sent > 20 && (!keepsUp || len(s.readings("g/1")) >= sent-4)
					})
				}
				revive := func(p *process) {
					if p.signal(syscall.SIGCONT); c.signal == syscall.SIGKILL {
						p.again()
					}
				}
				senseUntil(0, true)
				if s.nodes[0].signal(c.signal); c.withBridge {
					bridge.signal(c.signal)
					senseUntil(1, false)
					revive(bridge)
				}
				senseUntil(1, true)
				revive(s.nodes[0])
				s.await(0, "the post to hear of the takeover", func(s tidecast.Status) bool { return s.Term > 1000 })
				senseUntil(0, true)
				for _, topic := range topics {
					s.expectOnce(topic, sent)
				}
			})
		})
	}
}

func TestTheBridgeTurnsToASpareThatIsPromoted(t *testing.T) {
	longtest.Only(t)
	begin(t)
	nearAndFar(t, func(t *testing.T) mqttSite {
		broker, r := startBroker(t), newRow(t)
		run(t, r.program, "site", "spare", "--dir", r.site, "tablet-2")
		return mqttSite{r, broker, r.start(nil).follow()}
	}, func(t *testing.T, s mqttSite) {
		s.subscribe("--topic", "#", "--node", s.post+","+s.http[2])
		s.expectOnce("gauges/4", 0)
		back := s.without(1)
		s.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
		s.broker.send("gauges/4", 2, 100)
		s.awaitWaiting()
		s.nodes[0].signal(syscall.SIGSTOP)
		back()
		run(t, s.program, "promote", "--node", s.http[2])
		s.expectOnce("gauges/4", 100)
		s.nodes[0].signal(syscall.SIGCONT)
		s.await(0, "the old post to give way", func(s tidecast.Status) bool { return s.Delivered >= 101 })
		if s.expectOnce("gauges/4", 101); s.broker.takings() != 1 {
			t.Errorf("the session was taken %d times", s.broker.takings())
		}
	})
}

func TestWhatOneBridgeOffersOnBothSidesOfASplitComesOnce(t *testing.T) {
	for _, broker := range []string{"as advised", "allows no notes", "hears no confirmation"} {
		t.Run(broker, func(t *testing.T) {
			split(t, func(t *testing.T, s mqttSite, mend func()) {
				if broker == "allows no notes" {
					s.broker, _ = startBrokerWithNoNotes(t)
				}
				way, deaf := withoutAcknowledgements(t, s.broker.address)
				old := s.with("--topic g/# --broker " + way + " --node " + withoutAnswers(t, s.post))
				if broker == "hears no confirmation" {
					eventually(t, "the sentry", func() bool { return strings.Count(s.broker.printed.String(), "-sentry disconnected") == 2 })
					deaf.Store(true)
				}
				s.broker.send("g/1", 1, 5)
				s.await(2, "the old post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
				old.stop(syscall.SIGKILL)
				deaf.Store(false)
				run(t, s.program, "promote", "--node", s.http[3])
				s.with("--topic g/# --broker " + way + " --node " + s.http[3])
				s.repeats("g/1", 5)
				mend()
				s.expectOnce("g/1", 5)
			})
		})
	}
}

func TestWhatACutOffPostHadYetToAcceptComesOnceAcrossASplit(t *testing.T) {
	split(t, func(t *testing.T, s mqttSite, mend func()) {
		bridge := s.with("--topic g/# --node " + s.post + "," + s.http[3])
		s.nodes[1].signal(syscall.SIGSTOP)
		s.broker.send("g/1", 1, 60) // more than it offers at once
		s.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
		run(t, s.program, "promote", "--node", s.http[3])
		bridge.await("tablet-3 is now the post") // what the old post accepted before that would rightly wait for the split to heal
		s.nodes[1].signal(syscall.SIGCONT)
		s.repeats("g/1", 60)
		mend()
		s.expectOnce("g/1", 60)
	})
}

func TestTheBridgeLeavesAReplacedPostThatStillAcceptsAndComesBackToIt(t *testing.T) {
	split(t, func(t *testing.T, s mqttSite, mend func()) {
		bridge := s.with("--topic gauges/# --topic pumps/# --node " + s.post + "," + s.http[3])
		run(t, s.program, "promote", "--node", s.http[3])
		bridge.await("tablet-3 is now the post")
		s.broker.send("pumps/1", 1, 50)
		s.expectOnce("pumps/1", 50)
		s.expectOnce("gauges/4", 0)
		mend()
		s.await(0, "the old post to catch up", func(s tidecast.Status) bool { return s.Delivered >= 53 })
		run(t, s.program, "promote", "--node", s.post)
		s.expectOnce("gauges/4", 1)
	})
}

func TestASecondBridgeLeavesTheSessionAloneUntilItsPostAccepts(t *testing.T) {
	split(t, func(t *testing.T, s mqttSite, _ func()) {
		s.with("--topic g/#")
		s.nodes[4].signal(syscall.SIGSTOP) // so that the spare has no witnesses
		takings := s.broker.takings()
		spare := s.bridge("mqtt", "--topic", "g/#", "--broker", s.broker.address, "--node", s.http[3], "--state", t.TempDir())
		spare.await("standing by.*run only one")
		start(t, s.program, "promote", "--node", s.http[3])
		s.await(3, "the spare to bid", func(s tidecast.Status) bool { return s.Role == "post" })
		if time.Sleep(apiwire.LeaseTime + time.Second); s.broker.takings() > takings {
			t.Error("it took the session")
		}
		s.nodes[4].signal(syscall.SIGCONT)
		spare.await("(?s)now takes session.*WARNING.*subscribed")
	})
}

func TestAKillRepeatsNothingThatWasOnItsWay(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, c := range map[string]struct {
		before, setting    string
		waited, besideQoS0 bool
	}{
		"the first after a change of topics":   {before: "--topic g/# --topic z"},
		"while a removed topic is drained":     {before: "--topic g/# --topic z", waited: true},
		"at a broker that takes small packets": {setting: "max_packet_size 400"},
		"at a broker that retains nothing":     {setting: "retain_available false"},
		"at a broker that names its clients":   {setting: "use_username_as_clientid true"},
		"at a broker that forbids $ topics":    {},
		"at a broker that allows no notes":     {},
		"on a topic that also has QoS 0":       {besideQoS0: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
				user, sensor := " --user post", []string{"-u", "gauge"}
				if s.broker = startBroker(t, c.setting); strings.HasSuffix(name, "no notes") {
					s.broker, _ = startBrokerWithNoNotes(t)
					user, sensor = "", nil
				}
				const publish = 0x30
				way := user + " --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
					if kind&0xf1 == publish|1 || len(body) > 400 && strings.Contains(name, "small packets") {
						t.Errorf("it sent a packet of kind %#x and %d bytes", kind, len(body))
					}
					return strings.HasSuffix(name, "$ topics") && kind&0xf0 == publish && body[2] == '$'
				})
				send := func(first, last int) {
					for n := first; n <= last; n++ {
						s.broker.sendLines("g/1", "tip\n", sensor...)
					}
				}
				if c.before != "" {
					s.with(c.before + way).stop(syscall.SIGTERM)
				}
				if c.waited {
					s.broker.sendLines("z", strings.Repeat("x", tidecast.MaxUpdate+1)+"\n") // which is left out, and so confirmed
					send(1, 5)
				}
				first := s.with("--topic g/# --node " + withoutAnswers(t, s.post) + way)
				if !c.waited {
					send(1, 5)
				}
				if s.awaitCount(`"tip"`, 5); c.besideQoS0 {
					s.broker.sendLines("g/1", "unkept\n", "-q", "0")
					first.await("is sent at QoS 0")
				}
				first.stop(syscall.SIGKILL)
				s.with("--topic g/#" + way)
				s.broker.sendLines("g/1", "tip\nend\n", sensor...)
				if s.awaitCount(`"end"`, 1); strings.Count(s.stream.String(), `"tip"`) != 6 {
					t.Errorf("6 equal readings came as:\n%s", s.stream)
				}
			})
		})
	}
}

func TestAKillBehindASlowLinkRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
		flags := []string{"--topic", "g/#", "--broker", newLink(t, s.broker.address, 100_000).address}
		s.subscribe(flags...).stop(syscall.SIGTERM)
		s.broker.send("g/1", 1, 1500)
		first := s.bridge("mqtt", flags...)
		s.awaitCount(`"g/1"`, 800)
		first.stop(syscall.SIGKILL)
		first.again()
		s.expectOnce("g/1", 1500)
	})
}

func TestTheNextRunTellsEqualReadingsFromThoseWhoseConfirmationsWereLost(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, earlier := range []int{0, 3} {
		t.Run(fmt.Sprint(earlier, " equal readings were confirmed before"), func(t *testing.T) {
			t.Parallel()
			nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
				way, deaf := withoutAcknowledgements(t, s.broker.address)
				send := func(count, total int) {
					s.broker.sendLines("level", strings.Repeat("3.2\n", count))
					s.awaitCount(`"3.2"`, total)
				}
				first := s.with("--topic # --broker " + way)
				if earlier > 0 {
					send(earlier, earlier)
					first.stop(syscall.SIGTERM)
					first = s.with("--topic # --broker " + way)
				}
				deaf.Store(true)
				send(2, earlier+2)
				s.nodes[0].signal(syscall.SIGSTOP)
				s.broker.sendLines("level", "3.2\n") // which no post ever has
				first.stop(syscall.SIGKILL)
				s.nodes[0].stop(syscall.SIGKILL)
				s.nodes[0].again()
				s.with("--topic #")
				s.broker.sendLines("level", "end\n")
				if s.awaitCount(`"end"`, 1); strings.Count(s.stream.String(), `"3.2"`) != earlier+3 {
					t.Errorf("%d readings came as:\n%s", earlier+3, s.stream)
				}
			})
		})
	}
}

func TestTheNextRunTakesNoReadingForAnEqualOneAtQoS0(t *testing.T) {
	longtest.Only(t)
	begin(t)
	nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
		first := s.with("--topic #")
		s.broker.send("level", 1, 1, "-q", "0")
		s.repeats("level", 1)
		s.nodes[0].signal(syscall.SIGSTOP)
		s.broker.send("level", 1, 1)
		first.stop(syscall.SIGKILL)
		s.nodes[0].stop(syscall.SIGKILL)
		s.nodes[0].again()
		first.again()
		s.broker.send("level", 2, 2)
		if equal := s.repeats("level", 2); equal != 1 {
			t.Errorf("two equal readings came as %d", equal+1)
		}
	})
}

func TestAnotherMachinesBrokerKeepsEachReadingUntilTheMeshHasIt(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.brokerIsRemote = true
	s.broker.send("gauges/4", 1, 1, "--retain")
	mqtt := s.subscribe("--topic", "gauges/#")
	s.repeats("gauges/4", 1)

	mqtt.stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 2, 2)
	s.broker.restart()
	mqtt = mqtt.again()
	if s.repeats("gauges/4", 2) > 0 {
		t.Error("an orderly restart of the bridge and the broker repeated a reading")
	}

	// A post that is frozen accepts nothing, and one that is then killed has lost what it was sent.
	s.nodes[0].signal(syscall.SIGSTOP)
	s.broker.send("gauges/4", 3, 3)
	time.Sleep(300 * time.Millisecond)
	mqtt.stop(syscall.SIGKILL)
	s.nodes[0].stop(syscall.SIGKILL)
	s.nodes[0].again()
	s.subscribe("--topic", "gauges/#", "--state", t.TempDir()) // so only the broker has the reading
	s.repeats("gauges/4", 3)
}

func TestWhatALostFolderMayHavePublishedComesAgainMarked(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.brokerIsRemote = true
	first := s.with("--topic g/# --node " + withoutAnswers(t, s.post))
	s.broker.send("g/1", 1, 5)
	s.repeats("g/1", 5)
	first.stop(syscall.SIGKILL)
	s.broker.send("g/1", 6, 10)
	s.with("--topic g/# --state " + t.TempDir())
	if repeats, marks := s.repeats("g/1", 10), strings.Count(s.stream.String(), `,"may_repeat":true}`); repeats != 5 || marks != 5 {
		t.Errorf("%d readings came again, and %d were marked", repeats, marks)
	}
}

func TestThisMachinesBrokerNeedKeepNothingThroughAnOutage(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	if *remote {
		t.Skip("it is about a broker that is not")
	}
	s.broker = startBroker(t, "log_type all", "persistence false")
	bridge := s.with("--session s --topic g/#")
	back := s.without(1)
	s.broker.send("g/1", 1, 50)
	s.awaitSaved(reading(50))
	bridge.stop(syscall.SIGKILL)
	s.broker.restart()
	back()
	bridge.again().await("subscribed")
	s.expectOnce("g/1", 50)
}

func TestAnOrderPassesAHundredThousandReadingsThatWaitAtTheBroker(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, first := range map[string]string{"always urgent": " --urgent-topic g/orders", "made urgent later": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nearAndFar(t, startMQTTSite, func(t *testing.T, s mqttSite) {
				s.with("--topic g/#" + first).stop(syscall.SIGTERM)
				bridge := s.with("--topic g/# --urgent-topic g/orders")
				eventually(t, "the order's own queue", func() bool { return first != "" || strings.Contains(bridge.printed.String(), "a queue of their own") })
				bridge.stop(syscall.SIGTERM)
				for range 5 {
					s.broker.sendLines("g/1", strings.Repeat("tip\n", 20_000))
				}
				s.broker.send("g/orders", 1, 1)
				began := time.Now()
				bridge.again()
				s.repeats("g/orders", 1)
				t.Logf("the order came %v after the bridge's start", time.Since(began))
				if before, _, _ := strings.Cut(s.stream.String(), "g/orders"); strings.Count(before, "\n") > 2000 {
					t.Errorf("it came behind %d readings", strings.Count(before, "\n"))
				}
			})
		})
	}
}

func TestTheSentryFindsOutABrokerThatKeepsNothingForIt(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	// The trial message is sent astray, as if the broker had discarded it. Only the sentry's connection has a session already.
	way := newTwoWay(t, s.broker.address, pass, func(from, to net.Conn) {
		isSentry, isFirst := false, true
		_, _ = io.Copy(to, readerFunc(func(into []byte) (int, error) {
			n, err := from.Read(into)
			isSentry, isFirst = isSentry || isFirst && n > 2 && into[2] == 1, false
			for rest := into[:n]; isSentry && bytes.Contains(rest, []byte("/trial")); {
				_, rest, _ = bytes.Cut(rest, []byte("/trial"))
				rest[8] = '?'
			}
			return n, err
		}))
	})
	s.with("--session s --topic g/# --broker " + way).await(discards)
}
