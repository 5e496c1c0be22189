package bridges

import (
	"flag"
	"strings"
	"syscall"
	"testing"
)

var earlierRelease = flag.String("earlier", "", "the fourth release's program, to upgrade from")

func (s mqttSite) withEarlier(flags string) *process {
	earlier := *s.row
	earlier.program, s.row = *earlierRelease, &earlier
	return s.with(flags)
}

func TestWhatTheFourthReleaseLeftIsPublishedOnceAndInOrder(t *testing.T) {
	if *earlierRelease == "" {
		t.Skip("run it with -earlier PROGRAM")
	}
	begin(t)
	const flags = "--topic g/# --topic unkept --urgent-topic g/orders"
	// Each leaves 30 readings on g/1, and gives the flags for the upgraded bridge.
	for name, leave := range map[string]func(mqttSite) string{
		"a session": func(s mqttSite) string {
			s.withEarlier(flags).stop(syscall.SIGTERM)
			s.broker.send("g/1", 1, 30)
			return flags
		},
		"spools, and the topics change": func(s mqttSite) string {
			s.stopWithSaved(s.withEarlier(flags), "g/1", 1, 30)
			return "--topic # --urgent-topic g/1"
		},
		"offers at the broker, and no folder": func(s mqttSite) string {
			old := s.withEarlier(flags + " --node " + withoutAnswers(s.t, s.post))
			s.broker.send("g/1", 1, 30)
			s.awaitCount(`"g/1"`, 5)
			old.stop(syscall.SIGKILL)
			return flags + " --state " + s.t.TempDir()
		},
		"a change that it had not finished": func(s mqttSite) string {
			s.withEarlier("--topic g/# --topic z").stop(syscall.SIGTERM)
			defer s.without(1)()
			s.broker.send("g/1", 1, 20)
			s.withEarlier(flags).stop(syscall.SIGTERM)
			s.broker.send("g/1", 21, 30)
			return flags
		},
		"a removed topic that it kept": func(s mqttSite) string {
			s.withEarlier("--topic g/1 --topic g/orders --topic cams").stop(syscall.SIGTERM)
			old := s.withEarlier("--topic g/orders")
			old.await("has been emptied")
			old.stop(syscall.SIGTERM)
			s.broker.send("cams", 1, 5)
			s.broker.send("g/1", 1, 30)
			return "--topic g/1 --topic g/orders"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			after := leave(s)
			s.broker.send("g/1", 31, 40)
			s.broker.send("g/orders", 1, 5)
			bridge := s.with(after)
			s.expectOnce("g/1", 40)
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
}
