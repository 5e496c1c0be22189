package mqtt

import (
	"context"
	"crypto/rand"
	"io"
	"slices"

	"github.com/eclipse/paho.golang/packets"
)

// sentryClient is added to a session's name for one that is nearly always away, and so fares as the bridge did while it was.
const sentryClient = "-sentry"

// watchForDiscards finds out a broker that keeps a session, but nothing for it while it is away. No packet id shows that loss.
// A failure is left for the session's own connection to tell of.
func (r *run) watchForDiscards(ctx context.Context, s shelf, session string) {
	topic := s.handoverTopic(session+sentryClient) + "trial"
	for range 2 { // the first only leaves the sentry there, if the broker has none
		token := rand.Text()
		err := r.briefly(ctx, session+notesClient+token[:4], true, func(l *brokerLink) error {
			_, err := l.ask(l.storing(shelf{}, topic, []byte(token)))
			return err
		})
		var wasSubscribed, came bool
		if err == nil {
			err = r.briefly(ctx, session+sentryClient, false, func(l *brokerLink) (err error) {
				wasSubscribed, came, err = l.collectTrial(topic, token)
				return err
			})
		}
		if err == nil && wasSubscribed && !came {
			r.Say("the broker discards readings while this bridge is away: a trial message was lost, and so are any readings since the bridge's last connection or the broker's restart; " +
				"for mosquitto, take per_listener_settings out of its settings, and if it has an access list, upgrade it and give this bridge a --user")
		}
		if err != nil || wasSubscribed {
			return
		}
	}
}

func (r *run) briefly(ctx context.Context, client string, endsSession bool, use func(*brokerLink) error) error {
	link, err := r.connect(ctx, client)
	if err != nil {
		return err
	}
	defer link.hangUp(endsSession)
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	return use(link)
}

// collectTrial empties the sentry's queue, and leaves it subscribed. Only ending a subscription shows whether it was there.
func (l *brokerLink) collectTrial(topic, token string) (wasSubscribed, came bool, err error) {
	for acks := []io.WriterTo{}; acks != nil && err == nil; {
		var more []any
		more, err = l.ask(acks...)
		acks = nil
		for _, packet := range more {
			if a, ok := packet.(*arrival); ok && a.qos > 0 {
				came, acks = came || string(a.payload) == token, append(acks, &packets.Puback{PacketID: a.packetID, Properties: new(packets.Properties)})
			}
		}
	}
	if came || err != nil {
		return true, came, err
	}
	number, err := l.ping(append(l.unsubscribing([]string{topic}), l.subscribing(packets.SubOptions{Topic: topic, QoS: 1}))...)
	for err == nil && l.pingAnswers.Load() < number {
		var packet any
		packet, err = l.read()
		if answer, ok := packet.(*packets.Unsuback); ok {
			wasSubscribed = slices.Contains(answer.Reasons, packets.UnsubackSuccess)
		}
	}
	return wasSubscribed, false, err
}
