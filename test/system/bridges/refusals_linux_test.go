package bridges

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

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

func TestWithNoNotesATakeoverInASplitRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, middle := startSplittableSite(t)
	s.broker, _ = startBrokerWithNoNotes(t)
	publishOnBothSides(t, s, middle)
}
