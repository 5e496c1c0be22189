package mqtt

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"
)

const sentryClient = "-sentry"

// tryBroker finds out one that keeps a session, but not all that comes for it. No packet id shows that loss. The sentry is a
// second session that is nearly always away, and so fares as the bridge did while it was. isResumed says that anything could have been lost.
func (r *run) tryBroker(ctx context.Context, isResumed bool) {
	sentry := r.Name + sentryClient
	visitOnce := func(use func(*brokerLink)) {
		if !r.HasOneQueue { // where it would end the session's own connection
			r.visit(ctx, sentry+rand.Text()[:8], noLife, use)
		}
	}
	// An access list decides for each topic, and the bridge may send no trial on the user's.
	visitOnce(func(l *brokerLink) {
		if l.sendTrial("$tidecast-unlisted", "1") == 0 && ctx.Err() == nil { // which nobody has a reason to grant, and no wildcard matches
			r.Say("the broker seems to have an access list, so it is not known whether it keeps every reading on %q: mosquitto drops them with no sign, "+
				"always where it does not grant the topic, and after each of its restarts where no `pattern` line does", r.all())
		}
	})
	// No wildcard matches the first root, but some brokers forbid it.
	for _, root := range []string{"$tidecast", "tidecast"} {
		topic := fmt.Sprintf("%s/%s/offers-%016x/trial", root, r.Site, xxhash.Sum64String(sentry))
		for visits := 1; ; visits++ { // the first only leaves the sentry there, if the broker has none
			token, isSent, wasSubscribed, came := rand.Text(), false, false, false
			if visitOnce(func(l *brokerLink) { isSent = l.sendTrial(topic, token) != 0 }); !isSent {
				break
			}
			r.visit(ctx, sentry, sessionLife, func(l *brokerLink) { wasSubscribed, came = l.collectTrial(topic, token) })
			if wasSubscribed && !came {
				r.Say("the broker discards readings while this bridge is away: a trial message was lost, and so are any readings since the bridge's last connection or the broker's restart; " +
					"for mosquitto, take per_listener_settings out of its settings, and if it has an access list, add `pattern read TOPIC` for each topic, and `pattern readwrite $tidecast/#`")
			}
			if wasSubscribed || visits == 2 {
				return
			}
		}
	}
	if isResumed && ctx.Err() == nil {
		r.Say("cannot test whether the broker kept the readings that came while this bridge was away, as mosquitto with an access list may not after its own restart; " +
			"the test needs a second client id, and leave to read and write $tidecast/#")
	}
}

// hear confirms all that the broker has for a connection, and gives the packet id of the token, if that is among it.
func (l *brokerLink) hear(token string, first ...io.WriterTo) (id uint16, err error) {
	// A broker may send a message a moment after it has answered, so this goes on until an answer comes alone.
	for send, rounds := first, 0; err == nil && (rounds < 2 || send != nil); rounds++ {
		var got []any
		got, err = l.ask(send...)
		send = nil
		for _, packet := range got {
			if a, ok := packet.(*arrival); ok && a.qos > 0 {
				if send = append(send, &packets.Puback{PacketID: a.packetID, Properties: new(packets.Properties)}); string(a.payload) == token {
					id = a.packetID
				}
			}
		}
	}
	return id, err
}

func (l *requester) trial(topic, token string) []io.WriterTo {
	return []io.WriterTo{l.subscribing(packets.SubOptions{Topic: topic, QoS: 1}),
		&packets.Publish{Topic: topic, QoS: 1, PacketID: l.nextPacketID(), Payload: []byte(token), Properties: new(packets.Properties)}}
}

// sendTrial gives the packet id under which the broker passes it back, or zero.
func (l *brokerLink) sendTrial(topic, token string) uint16 {
	id, _ := l.hear(token, l.trial(topic, token)...) // a failure is a no
	return id
}

// countsIDs reports a broker that passes over a packet id which is free, and gives a new session's first. Where no trial is allowed, the readings must show that.
func (l *brokerLink) countsIDs(site string) (counts bool, first uint16) {
	topic := fmt.Sprintf("$tidecast/%s/%s", site, rand.Text())
	first = l.sendTrial(topic, "1")
	return first != 0 && l.sendTrial(topic, "2") == first+1, first
}

// collectTrial leaves the sentry subscribed. Only ending a subscription shows whether it was there.
func (l *brokerLink) collectTrial(topic, token string) (wasSubscribed, came bool) {
	if id, err := l.hear(token); id != 0 || err != nil {
		return id != 0, id != 0
	}
	wasSubscribed = slices.Contains(l.unsubscribe(topic), true)
	_, _ = l.ask(l.subscribing(packets.SubOptions{Topic: topic, QoS: 1})) // or else the next visit does
	return wasSubscribed, false
}
