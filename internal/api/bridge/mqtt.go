package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidecast/internal/api/apiwire"
)

const (
	maxTopics = 100
	// maxPastTopics bounds the filters of earlier runs that are remembered, to be unsubscribed from.
	maxPastTopics = 10 * maxTopics
	// maxMQTTText is what the protocol allows a topic, a name or a password.
	maxMQTTText  = 1<<16 - 1
	urgentSuffix = "-urgent"
)

// MQTT names a broker, and what to take from it.
type MQTT struct {
	Broker string // host[:port], or an mqtt:// or mqtts:// address
	// UrgentTopics have a session and a connection of their own, since a broker sends each session's messages in order.
	Topics, UrgentTopics []string
	User, Password       string
	// Session is the client id. The default follows from the site and the topics, so that a spare post takes the session over.
	Session string
}

// standby is why a bridge must leave its session to another.
type standby struct{ error }

var (
	errNotThePost = standby{errors.New("this node is not the post")}
	errLeased     = standby{errors.New("another bridge is using this session")}
)

// FromMQTT publishes a broker's messages until ctx ends, and acknowledges each once the mesh has accepted it.
// It stands by while its node is not the post, or another bridge has its session.
func (b *Bridge) FromMQTT(ctx context.Context, m MQTT) error {
	defer b.lastNotices()
	address, err := parseBroker(m.Broker)
	if err = cmp.Or(err, m.check()); err != nil {
		return err
	}
	m.Topics, m.UrgentTopics = sortedSet(m.Topics), sortedSet(m.UrgentTopics)
	for r := (&mqttRun{Bridge: b, MQTT: m, address: address}); ctx.Err() == nil; pause(ctx, surveyGap) {
		err := r.takeTurn(ctx)
		if reason, ok := errors.AsType[standby](err); ok {
			if !errors.Is(reason.error, errSpoolInUse) {
				r.stoodBy = true
			}
			if r.told != reason.Error() {
				r.told = reason.Error()
				b.Notice(r.told + "; standing by to take over")
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

func sortedSet(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }

func (m MQTT) check() error {
	all := slices.Concat(m.Topics, m.UrgentTopics)
	if len(all) == 0 || len(all) > maxTopics {
		return fmt.Errorf("give 1 to %d topics, such as --topic 'gauges/#'", maxTopics)
	}
	for _, topic := range all {
		if !isFilter(topic) {
			return fmt.Errorf("%.100q is not a topic: + stands for one whole level, and a last # for the rest", topic)
		}
	}
	if slices.ContainsFunc(append(all, m.User, m.Password, m.Session+urgentSuffix), func(text string) bool { return len(text) > maxMQTTText }) {
		return fmt.Errorf("a topic, user, password or session is at most %d bytes", maxMQTTText)
	}
	return nil
}

func (m MQTT) defaultSession(site string) string {
	topics := m.Topics
	if len(topics) == 0 {
		topics = m.UrgentTopics
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %q", site, topics))
	return fmt.Sprintf("tidecast%x", hash[:7])
}

// mqttRun is an MQTT bridge from its start to its stop.
type mqttRun struct {
	*Bridge
	MQTT
	address brokerAddress
	notes   mqttNotes
	lease   string
	stoodBy bool   // another bridge may have had the session since this one last did
	told    string // why it is standing by
	// accepting is whether the post was, when last asked.
	accepting atomic.Bool
}

// mqttNotes is what the spool keeps of a session beside its messages.
type mqttNotes struct {
	// Holder names this bridge to the post, so that it has its lease back at once after a restart.
	Holder string `json:"holder"`
	// Filters may still be in the session. MQTT has no way to ask which are.
	Filters []string `json:"filters"`
}

// takeTurn runs the bridge for as long as the session is its own.
func (r *mqttRun) takeTurn(ctx context.Context) error {
	s, err := r.surveyUntil(ctx, func(s survey) bool { return s.site != "" })
	if err != nil {
		return err
	} else if s.post == nil {
		return errNotThePost
	}
	r.Session = cmp.Or(r.Session, r.defaultSession(s.site))
	// Two brokers may each have a session of one name.
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %v %q", s.site, r.address, r.Session))
	r.lease = fmt.Sprintf("mqtt-%x", hash[:8])
	spool, err := r.openSpool(r.lease)
	if errors.Is(err, errSpoolInUse) {
		return standby{fmt.Errorf("session %s: %w", r.Session, errSpoolInUse)}
	} else if err != nil {
		return err
	}
	if err := r.prepare(ctx, s, spool); err != nil {
		return errors.Join(err, spool.db.Close())
	}
	r.stoodBy, r.told = false, ""
	return r.bridge(ctx, s.site, spool)
}

// prepare takes the lease, and brings the spool up to date.
func (r *mqttRun) prepare(ctx context.Context, s survey, spool *spool) error {
	if r.notes.Holder == "" {
		if err := spool.revise("mqtt", &r.notes, func() {
			r.notes.Holder = cmp.Or(r.notes.Holder, rand.Text())
			now := slices.Concat(r.Topics, r.UrgentTopics, withoutOverlap(r.Topics), withoutOverlap(r.UrgentTopics))
			all := append(slices.DeleteFunc(r.notes.Filters, func(past string) bool { return slices.Contains(now, past) }), sortedSet(now)...)
			r.notes.Filters = all[max(len(all)-maxPastTopics, 0):]
		}); err != nil {
			r.say("cannot write %s: %v", spool.path, err)
		}
	}
	// A post that has just started has forgotten the lease, and its holder has yet to renew it.
	if r.told == errLeased.Error() && s.status.Uptime < apiwire.LeaseTime.Seconds() {
		return errLeased
	}
	if err := r.renew(ctx, s); err != nil || !r.stoodBy {
		return err
	}
	return spool.dropDeliveries()
}

func (r *mqttRun) renew(ctx context.Context, s survey) error {
	if r.accepting.Store(s.status.Accepting); s.elsewhere {
		return errNotThePost
	} else if s.post == nil {
		return nil
	}
	if held, err := s.post.Lease(ctx, r.lease, r.notes.Holder); err == nil && !held {
		return errLeased
	}
	return nil
}

// bridge runs the sessions and the outbox until ctx ends, or one of them fails.
func (r *mqttRun) bridge(ctx context.Context, site string, spool *spool) error {
	sessions := r.newSessions(spool.found)
	o := r.newOutbox(spool)
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { o.keepSaving(running) })
	workers.Go(func() { fail(o.publish(running, site, func(s survey) error { return r.renew(running, s) })) })
	for _, s := range sessions {
		s.outbox, s.stopping = o, ctx
		workers.Go(func() { fail(s.run(running)) })
	}
	select {
	case <-ctx.Done():
		o.drain(running)
	case <-running.Done():
	}
	fail(nil)
	workers.Wait()
	if err := o.close(); errors.Is(context.Cause(running), context.Canceled) {
		return err
	}
	return context.Cause(running)
}
