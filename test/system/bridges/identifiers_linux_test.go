package bridges

import (
	"net"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/testkit/longtest"
)

// withoutIdentifiers is a way to a broker that then says that it has no subscription identifiers.
func withoutIdentifiers(t *testing.T, to string) (address string) {
	return newTwoWay(t, to, pass, func(far, near net.Conn) {
		if answer, err := packets.ReadPacket(far); err == nil {
			answer.Content.(*packets.Connack).Properties.SubIDAvailable = new(byte)
			_, _ = answer.WriteTo(near)
			pass(far, near)
		}
	})
}

func TestASwitchIsRefusedAtABrokerWithoutIdentifiersAndNothingIsLost(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	way := withoutIdentifiers(t, s.broker.address)
	s.with("--topic g/1 --broker " + way).stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 3)
	session := s.bridge("mqtt", "--topic", "g/#", "--broker", way).await(`--session tidecast[[:xdigit:]]{14}`)
	s.broker.send("g/1", 4, 5)
	between := s.with("--topic other --broker " + way + " " + session)
	s.repeats("g/1", 5)
	s.expectOnce("other", 0)
	between.stop(syscall.SIGTERM)
	s.with("--topic g/# --broker " + way + " " + session)
	s.expectOnce("g/1", 5)
	s.expectOnce("g/2", 0)
}
