package bridge

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
)

const (
	// retainedOnlyIfNew keeps a reconnection from publishing retained messages again.
	retainedOnlyIfNew = 1
	// longestRetryGap is reached while connections keep ending soon, as when another client has the same id.
	longestRetryGap = 8 * time.Second
)

// session is one client id at the broker, over one connection after another.
type session struct {
	*mqttRun
	outbox   *outbox
	stopping context.Context
	urgent   bool
	// after is closed once the session may connect, and subscribed once it has first subscribed.
	after, subscribed chan struct{}
	once              sync.Once
	deliveries        deliveries
}

// newSessions has the urgent one subscribe first, since the other then leaves urgent topics to it.
func (r *mqttRun) newSessions(saved []*message) []*session {
	now := make(chan struct{})
	close(now)
	sessions := []*session{{mqttRun: r, after: now}}
	if len(r.UrgentTopics) > 0 {
		urgent := &session{mqttRun: r, urgent: true, after: now, subscribed: make(chan struct{})}
		sessions[0].after, sessions = urgent.subscribed, append(sessions, urgent)
	}
	for _, s := range sessions {
		s.deliveries.restore(saved, s.urgent)
	}
	return sessions
}

func (s *session) name() string {
	if s.urgent {
		return s.Session + urgentSuffix
	}
	return s.Session
}

// run returns when ctx ends, or the broker refuses for good.
func (s *session) run(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.after:
	}
	for gap := retryGap; ctx.Err() == nil; pause(ctx, gap) {
		began := time.Now()
		link, err := s.address.connect(ctx, s.name(), s.User, s.Password)
		if err == nil {
			err = s.use(ctx, link)
		}
		if errors.As(err, new(refusal)) {
			return err
		} else if ctx.Err() != nil {
			break
		}
		s.say("the broker at %s: %v; retrying", s.Broker, err)
		if gap = min(2*gap, longestRetryGap); link == nil || time.Since(began) > 2*longestRetryGap {
			gap = retryGap
		}
		// A post that is cut off may have been replaced, and this must not snatch the session back from its successor's bridge.
		for link != nil && !s.accepting.Load() && pause(ctx, retryGap) {
		}
	}
	return nil
}

// use reads one connection until it breaks or ctx ends.
func (s *session) use(ctx context.Context, link *brokerLink) error {
	defer func() { _ = link.Close() }()
	defer inBackground(ctx, link.keepPinging)()
	s.deliveries.reconnected(s.outbox, link.SessionPresent)
	if err := s.subscribe(link); err != nil {
		return err
	}
	broken, markBroken := context.WithCancel(context.Background())
	defer inBackground(ctx, func(ctx context.Context) {
		// After the link breaks, what the mesh accepts must stay known, for when it is delivered again.
		for running := true; running; {
			if running = pause(ctx, saveGap); broken.Err() != nil || s.deliveries.acknowledge(s.outbox, link) != nil {
				_ = link.Close()
				return
			}
		}
		// Closing with input unread would reset the connection, and could lose the last acknowledgements.
		_ = link.write(&packets.Disconnect{Properties: new(packets.Properties)})
		pause(broken, lingerTime)
		_ = link.Close()
	})()
	defer markBroken()
	return s.read(ctx, link)
}

// tag marks this run's subscriptions. A message without it was queued when other topics were urgent.
func (s *session) tag() int {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", s.UrgentTopics))
	return int(binary.BigEndian.Uint32(hash[:])>>4 | 1)
}

func (s *session) filters() []string {
	if s.urgent {
		return withoutOverlap(s.UrgentTopics)
	}
	return withoutOverlap(s.Topics)
}

func (s *session) subscribe(link *brokerLink) error {
	filters := s.filters()
	subscribe := &packets.Subscribe{PacketID: 1, Properties: new(packets.Properties)}
	if link.hasSubscriptionIDs() {
		subscribe.Properties.SubscriptionIdentifier = new(s.tag())
	}
	for _, filter := range filters {
		subscribe.Subscriptions = append(subscribe.Subscriptions, packets.SubOptions{Topic: filter, QoS: 1, RetainHandling: retainedOnlyIfNew})
	}
	var requests []io.WriterTo
	if len(filters) > 0 {
		requests = append(requests, subscribe)
	}
	past := slices.DeleteFunc(slices.Clone(s.notes.Filters), func(filter string) bool { return slices.Contains(filters, filter) })
	if link.SessionPresent && len(past) > 0 {
		requests = append(requests, &packets.Unsubscribe{PacketID: 2, Topics: past, Properties: new(packets.Properties)})
	}
	return link.write(requests...)
}

func (s *session) read(ctx context.Context, link *brokerLink) error {
	for tag, subscribed := s.tag(), false; ; {
		for !s.outbox.hasRoom(s.urgent) && pause(ctx, saveGap) {
			s.say("%d MiB are waiting for the mesh: leaving the rest with the broker", outboxRoom>>20)
		}
		packet, err := link.read()
		switch packet := packet.(type) {
		case *packets.Publish:
			id := packet.Properties.SubscriptionIdentifier
			s.take(packet, id != nil && *id == tag || subscribed && !link.hasSubscriptionIDs())
		case *packets.Suback:
			subscribed, err = true, s.confirm(link, packet)
		case *packets.Pubrel:
			err = link.write(&packets.Pubcomp{PacketID: packet.PacketID, Properties: new(packets.Properties)})
		case *packets.Disconnect:
			err = errors.New(packet.Reason())
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) confirm(link *brokerLink, answer *packets.Suback) error {
	filters := s.filters()
	if i := slices.IndexFunc(answer.Reasons, func(granted byte) bool { return granted != 1 }); i >= 0 && i < len(filters) {
		return refusal{fmt.Errorf("the broker will not give %q at QoS 1: %s", filters[i], answer.Reason(i))}
	}
	what := "subscribed"
	if s.urgent {
		s.once.Do(func() { close(s.subscribed) })
		if what = "subscribed to the urgent topics"; len(s.Topics) > 0 && link.SessionPresent {
			return nil // the other session's notice follows
		}
	}
	if link.SessionPresent {
		s.Notice(what + ", and resumed session " + s.name())
	} else {
		s.Notice(what + " in a new session, " + s.name() + ": the broker has kept no earlier messages for it")
	}
	return nil
}

// take hands a message to the outbox, if it is wanted. Tagged says that the urgent session was subscribed when it was sent.
func (s *session) take(p *packets.Publish, tagged bool) {
	if p.QoS > 0 && s.stopping.Err() != nil {
		return // the broker keeps it for the next run
	}
	if p.QoS == 0 {
		s.say("%.100q is sent at QoS 0, which the broker does not keep while this bridge is away; send it at QoS 1", p.Topic)
	}
	m := &message{Subject: p.Topic, Body: envelope(p.Topic, p.Payload), Urgent: matchesAny(s.UrgentTopics, p.Topic)}
	switch {
	case tagged && m.Urgent != s.urgent:
		m = nil // it comes over the other session, or is unwanted and only shares a filter with what is wanted
	case !m.Urgent && !matchesAny(s.Topics, p.Topic):
		s.count(1, "left out a message on %.100q, which is not among this bridge's topics", p.Topic)
		m = nil
	case len(m.Body) > tidecast.MaxUpdate:
		s.count(1, "left out a message of %d bytes on %.100q: with its topic, an update is at most %d", len(p.Payload), p.Topic, tidecast.MaxUpdate)
		m = nil
	}
	s.deliveries.take(s.outbox, p, m)
}
