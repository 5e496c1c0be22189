package bridge

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"strings"

	"github.com/eclipse/paho.golang/packets"
)

// confirmAside does without the answers on this connection, by using another that has no backlog. It reports that the broker
// grants these subscriptions there, and has passed on a message that was written here after all the requests.
func (c *connection) confirmAside(ctx context.Context, asked []subscription) bool {
	// A broker may hang up on what it forbids, and a shared subscription would take messages from the session.
	if !c.handover.written || slices.ContainsFunc(asked, func(s subscription) bool { return strings.HasPrefix(s.Filter, sharedPrefix) }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, notesTime)
	defer cancel()
	t := c.turn
	link, err := t.address.connect(ctx, t.session(t.site)+notesClient, t.User, t.Password)
	if err != nil {
		return false
	}
	defer link.endIfNew()
	defer context.AfterFunc(ctx, link.endIfNew)()
	topic, word := handoverTopic(t.site, c.deliveries.session)+trialName, rand.Text()
	var trials []io.WriterTo
	try := func(filter string) {
		options := []packets.SubOptions{{Topic: filter, QoS: 1, RetainHandling: neverRetained}}
		trials = append(trials, &packets.Subscribe{PacketID: uint16(firstSubscribePacket + len(trials)), Properties: new(packets.Properties), Subscriptions: options})
	}
	for _, s := range asked {
		try(s.Filter)
		trials = append(trials, link.unsubscribing(uint16(firstSubscribePacket+len(trials)), []string{s.Filter})...)
	}
	try(topic)
	for left, err := len(asked)+1, link.write(trials...); err == nil; {
		var packet any
		packet, err = link.read()
		if a, ok := packet.(*arrival); ok && err == nil && string(a.payload) == word {
			return true
		} else if answer, ok := packet.(*packets.Suback); ok {
			if left--; !slices.Equal(answer.Reasons, []byte{1}) {
				return false
			} else if left == 0 {
				err = c.write(&packets.Publish{Topic: topic, Payload: []byte(word), Properties: new(packets.Properties)})
			}
		}
	}
	return false
}
