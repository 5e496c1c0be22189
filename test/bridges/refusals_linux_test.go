package bridges

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

// startBrokerWithNoNotes has an access list for g/# alone. allow adds a line, and restarts it.
func startBrokerWithNoNotes(t *testing.T) (b *broker, allow func(line string)) {
	list := filepath.Join(t.TempDir(), "list")
	save := func(line string) {
		if err := os.WriteFile(list, []byte("topic readwrite g/#\n"+line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save("")
	b = startBroker(t, "acl_file "+list)
	return b, func(line string) {
		save(line)
		b.restart()
	}
}

const accessLine = `topic readwrite \S+#`

func TestASwitchIsRefusedUntilTheBrokerKeepsItsRecord(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	broker, allow := startBrokerWithNoNotes(t)
	s.broker = broker
	s.with("--topic g/#").stop(syscall.SIGTERM)
	s.broker.send("g/orders", 1, 3)
	refused := s.bridge("mqtt", "--broker", s.broker.address, "--topic", "g/#", "--urgent-topic", "g/orders")
	refused.await("is not made")
	s.broker.send("g/orders", 4, 5)
	allow(refused.await(accessLine))
	s.with("--topic g/# --urgent-topic g/orders")
	s.expectOnce("g/orders", 5)
}

func TestWithNoNotesATakeoverInASplitIsRefusedAndLosesNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, hasFolder := range map[string]bool{"the folder is brought": true, "notes are allowed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, middle := startSplittableSite(t)
			broker, allow := startBrokerWithNoNotes(t)
			s.broker = broker
			middle.stop(syscall.SIGKILL)
			s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
			old, spares := s.with("--topic g/# --node "+withoutAnswers(t, s.post)), t.TempDir()
			s.broker.send("g/1", 1, 5)
			s.await(2, "the old post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
			old.stop(syscall.SIGKILL)
			run(t, s.program, "publish", "--node", s.post, "the old side's last")
			run(t, s.program, "promote", "--node", s.http[3])
			for reading := 6; reading <= 7; reading++ { // as a service manager would start it again
				refused := s.bridge("mqtt", "--broker", s.broker.address, "--topic", "g/#", "--node", s.http[3], "--state", spares)
				refused.await("does not take over")
				if s.broker.send("g/1", reading, reading); reading == 7 && !hasFolder {
					allow(refused.await(accessLine))
				}
			}
			if !hasFolder {
				s.with("--topic g/# --node " + s.http[3] + " --state " + spares)
				s.expectOnce("g/1", 7) // on this side
				return
			}
			s.with("--topic g/# --node " + s.http[3])
			s.repeats("g/1", 7)
			middle.again()
			s.awaitCount("the old side's last", 1)
			s.expectOnce("g/1", 7)
		})
	}
}
