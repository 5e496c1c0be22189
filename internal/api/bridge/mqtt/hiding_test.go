package mqtt

import (
	"bufio"
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// copier is a broker that answers each message with a copy for each identifier, in this order.
type copier struct {
	net.Conn
	order           []int
	asked, answered bytes.Buffer
}

func (c *copier) Write(data []byte) (int, error)   { return c.asked.Write(data) }
func (c *copier) SetWriteDeadline(time.Time) error { return nil }

func (c *copier) Read(into []byte) (int, error) {
	for request, err := packets.ReadPacket(&c.asked); err == nil; request, err = packets.ReadPacket(&c.asked) {
		switch packet := request.Content.(type) {
		case *packets.Publish:
			for _, id := range c.order {
				packet.Properties.SubscriptionIdentifier = &id
				_, _ = packet.WriteTo(&c.answered)
			}
		case *packets.Pingreq:
			_, _ = new(packets.Pingresp).WriteTo(&c.answered)
		}
	}
	return c.answered.Read(into)
}

func TestATrialShowsABrokersOrderOfCopies(t *testing.T) {
	for want, order := range map[bool][]int{false: {1, 2, 3}, true: {2, 1, 3}} {
		broker := &copier{order: order}
		if link := (&brokerLink{Conn: broker, input: bufio.NewReader(broker), Connack: &packets.Connack{Properties: new(packets.Properties)}}); link.sendsUnranked(shelf{root: "tidecast/0123456789abcdef0123456789abcdef/"}) != want {
			t.Errorf("%v is misjudged", order)
		}
	}
}
