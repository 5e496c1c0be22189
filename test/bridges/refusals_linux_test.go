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

func TestWithNoNotesATakeoverInASplitGoesOnAndTellsOfRepeats(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	s.broker, _ = startBrokerWithNoNotes(t)
	middle.stop(syscall.SIGKILL)
	s.await(3, "the split", func(s tidecast.Status) bool { return len(s.Links) == 1 })
	old := s.with("--topic g/# --node " + withoutAnswers(t, s.post))
	s.broker.send("g/1", 1, 5)
	s.await(2, "the old post's side to have them", func(s tidecast.Status) bool { return s.Delivered == 5 })
	old.stop(syscall.SIGKILL)
	run(t, s.program, "promote", "--node", s.http[3])
	s.with("--topic g/# --node " + s.http[3] + " --state " + t.TempDir()).await("5 readings may be repeats.*" + accessLine)
	s.expectOnce("g/1", 5) // on this side
}
