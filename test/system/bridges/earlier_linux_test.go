package bridges

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
	"tidecast/internal/api/client"
)

var (
	earlierReleases = flag.String("earlier", "", "a pattern for earlier releases' programs, from the third on, to upgrade from")
	secondRelease   = flag.String("second", "", "the second release's program, to upgrade from")
	recordTo        = flag.String("record", "", "a folder for what each of those leaves, as the tests of the converter want it")
)

const earlierFlags = "--topic g/# --topic unkept --urgent-topic g/orders"

func (s mqttSite) of(program string) mqttSite {
	earlier := *s.row
	earlier.program, s.row = program, &earlier
	return s
}

func (s mqttSite) beginChange(flags string) {
	bridge := s.bridge("mqtt", strings.Fields(flags+" --broker "+s.broker.address)...)
	bridge.await("subscribed(,| in)|the topics have changed")
	bridge.stop(syscall.SIGTERM)
}

func forEachEarlier(t *testing.T, test func(t *testing.T, program string)) {
	programs, _ := filepath.Glob(*earlierReleases)
	if len(programs) == 0 {
		t.Skip("run it with -earlier PATTERN")
	}
	begin(t)
	for _, program := range programs {
		t.Run(filepath.Base(program), func(t *testing.T) {
			t.Parallel()
			test(t, program)
		})
	}
}

func TestWhatAnEarlierReleaseLeftIsPublishedOnceAndInOrder(t *testing.T) {
	forEachEarlier(t, func(t *testing.T, program string) {
		// Each leaves 30 readings on g/1, and gives the flags for the upgraded bridge.
		for name, leave := range map[string]func(mqttSite) string{
			"a session": func(s mqttSite) string {
				s.with(earlierFlags).stop(syscall.SIGTERM)
				s.broker.send("g/1", 1, 30)
				return earlierFlags
			},
			"spools, and the topics change": func(s mqttSite) string {
				s.stopWithSaved(s.with(earlierFlags), "g/1", 1, 30)
				return "--topic # --urgent-topic g/1"
			},
			"offers that a post has taken": func(s mqttSite) string {
				old := s.with(earlierFlags + " --node " + withoutAnswers(s.t, s.post))
				s.broker.send("g/1", 1, 30)
				s.awaitCount(`"g/1"`, 5)
				old.stop(syscall.SIGKILL)
				return earlierFlags
			},
			"a change that it had not finished": func(s mqttSite) string {
				s.with("--session s --topic g/# --topic z").stop(syscall.SIGTERM)
				defer s.without(1)()
				s.broker.send("g/1", 1, 20)
				s.beginChange("--session s " + earlierFlags)
				s.broker.send("g/1", 21, 30)
				return "--session s " + earlierFlags
			},
			"a change with no --session": func(s mqttSite) string {
				if strings.Contains(program, "da554ec") {
					s.t.Skip("the third release left the earlier session behind")
				}
				s.with("--topic g/# --topic z").stop(syscall.SIGTERM)
				defer s.without(1)()
				s.broker.send("g/1", 1, 20)
				s.beginChange(earlierFlags)
				s.broker.send("g/1", 21, 30)
				return earlierFlags
			},
			"a removed topic that it kept": func(s mqttSite) string {
				if !strings.Contains(program, "cc24e33") {
					s.t.Skip("only the fourth release kept one")
				}
				s.with("--topic g/1 --topic g/orders --topic cams").stop(syscall.SIGTERM)
				old := s.with("--topic g/orders")
				old.await("has been emptied")
				old.stop(syscall.SIGTERM)
				s.broker.send("cams", 1, 5)
				s.broker.send("g/1", 1, 30)
				return "--topic g/1 --topic g/orders"
			},
			"a shared subscription": func(s mqttSite) string {
				s.with("--topic $share/all/g/# --topic unkept").stop(syscall.SIGTERM)
				s.broker.send("g/1", 1, 30)
				return "--topic g/# --topic unkept"
			},
			"a folder that moves to the broker's machine": func(s mqttSite) string {
				s.brokerIsRemote = !strings.Contains(program, "da554ec") // whose file is known only by the address
				s.stopWithSaved(s.with(earlierFlags), "g/1", 1, 30)
				return earlierFlags
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := startMQTTSite(t)
				after := leave(s.of(program))
				s.broker.send("g/1", 31, 40)
				s.broker.send("g/orders", 1, 5)
				bridge := s.with(after)
				s.expectOnce("g/1", 40)
				if regexp.MustCompile(`"g/1".*"arrived"`).MatchString(s.stream.String()) {
					t.Error("a reading was taken for an outdated one")
				}
				s.expectOnce("g/orders", 5)
				bridge.stop(syscall.SIGTERM)
				bridge.again().await("resumed session")
				if s.expectOnce("g/1", 41); len(s.readings("cams")) > 0 {
					t.Error("a removed topic came back")
				} else if strings.HasPrefix(name, "spools") {
					s.expectOnce("unkept", 1)
				}
			})
		}
	})
}

func TestAnEarlierReleaseStopsInAConvertedFolder(t *testing.T) {
	forEachEarlier(t, func(t *testing.T, program string) {
		s := startMQTTSite(t)
		old := s.of(program).with(earlierFlags)
		upgraded := s.bridge("mqtt", strings.Fields(earlierFlags+" --broker "+s.broker.address)...)
		upgraded.await("standing by")
		old.stop(syscall.SIGTERM)
		upgraded.await("subscribed")
		upgraded.stop(syscall.SIGTERM)
		old = old.again()
		if stuck := time.AfterFunc(patience, func() { old.signal(syscall.SIGKILL) }); old.Wait() == nil || !stuck.Stop() {
			t.Errorf("it said: %s", &old.printed)
		}
		t.Log(&old.printed)
	})
}

func TestTheSecondReleasesSessionIsFoundByItsTopics(t *testing.T) {
	if *secondRelease == "" {
		t.Skip("run it with -second PROGRAM")
	}
	begin(t)
	s := startMQTTSite(t)
	old := start(t, *secondRelease, "bridge", "mqtt", "--node", s.post, "--broker", s.broker.address, "--topic", "g/#", "--topic", "z")
	old.await("subscribed")
	old.stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 30)
	s.broker.send("g/orders", 1, 5)
	s.with("--topic g/# --topic z --urgent-topic g/orders")
	s.expectOnce("g/1", 30)
	s.expectOnce("g/orders", 5)
}

// TestRecord saves a folder in which readings wait, and what the broker then sends each queue.
func TestRecord(t *testing.T) {
	if *recordTo == "" {
		t.Skip("run it with -record FOLDER")
	}
	forEachEarlier(t, func(t *testing.T, program string) {
		s := startMQTTSite(t).of(program)
		old := s.with(earlierFlags + " --topic g/1")
		session := old.await(sessionName)
		s.without(1)
		s.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
		s.broker.sendLines("g/orders", "go\ngo\n")
		s.broker.sendLines("g/1", strings.Repeat("tip\n", 10))
		s.broker.sendLines("unkept", "here\n", "-q", "0")
		old.await("is sent at QoS 0")
		s.awaitWaiting()
		old.stop(syscall.SIGTERM)
		s.broker.sendLines("g/orders", "go\n")
		s.broker.sendLines("g/1", strings.Repeat("tip\n", 5))
		status, err := client.New(s.post, "").Status(t.Context())
		err = errors.Join(err, os.WriteFile(filepath.Join(s.state, "place"), []byte(status.Site+" "+s.broker.address), 0o600))
		for _, queue := range []string{session, session + "-urgent"} {
			link := dial(t, "tcp", s.broker.address)
			_, _ = (&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: queue, Properties: &packets.Properties{ReceiveMaximum: new(uint16(1000))}}).WriteTo(link)
			_ = link.SetDeadline(time.Now().Add(time.Second))
			sent, _ := io.ReadAll(link)
			err = errors.Join(err, os.WriteFile(filepath.Join(s.state, queue+".sent"), sent, 0o600))
		}
		var packed bytes.Buffer
		archive := zip.NewWriter(&packed)
		err = errors.Join(err, archive.AddFS(os.DirFS(s.state)), archive.Close())
		if err = errors.Join(err, os.WriteFile(filepath.Join(*recordTo, filepath.Base(program)+".zip"), packed.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWhatAnEarlierReleaseHadSavedAndItsSpareHasPublishedComesAgainOnlyMarked(t *testing.T) {
	forEachEarlier(t, func(t *testing.T, program string) {
		s := startMQTTSite(t)
		s.overtake(s.of(program).with("--topic g/#"), "--topic g/#", s.of(program))
		s.without(0)() // so that the post has forgotten the spare's lease
		s.with("--topic g/#")
		if s.expectLate(); !strings.Contains(program, "da554ec") && !strings.Contains(program, "cc24e33") { // whose updates had no subjects
			s.expectNoneReplaced()
		}
	})
}

func TestWhatAnEarlierReleaseLeftInAnUrgentSessionComesAgainOnlyMarked(t *testing.T) {
	forEachEarlier(t, func(t *testing.T, program string) {
		s := startMQTTSite(t)
		s.of(program).with("--session s --topic g/# --urgent-topic g/orders").stop(syscall.SIGTERM)
		old := s.of(program).with("--session s --topic g/# --topic g/orders")
		s.broker.send("g/orders", 1, 30)
		s.repeats("g/orders", 30)
		old.stop(syscall.SIGTERM)
		s.with("--session s --topic g/# --topic g/orders")
		s.broker.send("g/orders", 31, 31)
		t.Log(s.repeats("g/orders", 31), "came again")
		s.expectRepeatsMarked("g/orders")
	})
}
