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
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/vfs"
)

const (
	maxTopics = 100
	// maxMQTTText is what the protocol allows a topic, a name or a password.
	maxMQTTText  = 1<<16 - 1
	urgentSuffix = "-urgent"
	// looseGroup names the spools of messages that no broker keeps.
	looseGroup = "mqtt-qos0"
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
	// errNewTurn has a bridge find out afresh whether the session is its own, and what has become of its messages.
	errNewTurn = errors.New("the turn is over")
)

// FromMQTT publishes a broker's messages until ctx ends, and acknowledges each once the mesh has accepted it.
// It stands by while its node is not the post, or another bridge has its session.
func (b *Bridge) FromMQTT(ctx context.Context, m MQTT) error {
	defer b.LastNotices()
	address, err := parseBroker(m.Broker)
	if err = cmp.Or(err, m.check()); err != nil {
		return err
	}
	if err := b.OpenFolder(); err != nil {
		return err
	}
	r := &mqttRun{Bridge: b, MQTT: m, address: address, topics: topics{sortedSet(m.Topics), sortedSet(m.UrgentTopics)}, loose: b.NewOutbox(looseGroup)}
	return r.loose.RunBeside(ctx, func(_ context.Context, s Survey) bool {
		r.convertOld(s)
		return r.begun.Load()
	}, r.takeTurns)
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

func defaultSession(site string, t topics) string {
	filters := t.Ordinary
	if len(filters) == 0 {
		filters = t.Urgent
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %q", site, filters))
	return fmt.Sprintf("tidecast%x", hash[:7])
}

func sessionName(session string, urgent bool) string {
	if urgent {
		return session + urgentSuffix
	}
	return session
}

// mqttRun is an MQTT bridge from its start to its stop.
type mqttRun struct {
	*Bridge
	MQTT
	address brokerAddress
	topics  topics
	// loose has the messages at QoS 0. Only this bridge has them, so it sends them even while it stands by.
	loose *Outbox
	// begun says that any saved messages which should go before those have been found.
	begun atomic.Bool

	holder string // for a lease, if the notes cannot be saved
	told   string // why it is standing by
	// sawHolder says that another bridge had the lease when a post last answered.
	sawHolder bool
	// sharedUntil is how long to take a namesake at another address for a bridge on the same broker.
	sharedUntil time.Time
	// successor has the notes of a bridge that has used the session at a later post than this one's.
	successor *sessionNotes
	// imported has each session's notes as they were last read from the broker or given to it, and barred the former sessions that it will not open.
	imported, barred sync.Map
	// hasOneSession says that the broker names its clients itself, so that a second connection would end the first.
	hasOneSession, hasTriedNames atomic.Bool
}

func (r *mqttRun) place(site string) string { return fmt.Sprintf("%v %v", site, r.address) }

func (r *mqttRun) session(site string) string {
	return cmp.Or(r.Session, defaultSession(site, r.topics))
}

func (r *mqttRun) convertOld(s Survey) {
	r.convertOldReadings(s.Site, r.place(s.Site), r.session(s.Site))
}

func (r *mqttRun) takeTurns(ctx context.Context) error {
	for ; ctx.Err() == nil; Pause(ctx, SurveyGap) {
		err := r.takeTurn(ctx)
		r.begun.Store(true)
		if reason, ok := errors.AsType[standby](err); ok {
			r.loose.part()
			if r.sawHolder = r.sawHolder || reason == errLeased; r.told != reason.Error() {
				r.told = reason.Error()
				r.Notice(r.told + "; standing by to take over")
			}
		} else if err != nil && !errors.Is(err, errNewTurn) {
			return err
		}
	}
	return nil
}

// takeTurn runs the bridge for as long as the session is its own.
func (r *mqttRun) takeTurn(ctx context.Context) error {
	s, err := r.surveyUntil(ctx, func(s Survey) bool { return s.Site != "" })
	if err != nil {
		return errNewTurn // the loose outbox's survey ends the run with it
	}
	r.convertOld(s)
	notes, err := r.holdNotes(r.place(s.Site), r.session(s.Site))
	if errors.Is(err, vfs.ErrInUse) {
		return standby{fmt.Errorf("session %s: another bridge on this machine is using it", r.session(s.Site))}
	} else if err != nil {
		return err
	}
	defer notes.release()
	if notes.saved == "" {
		r.inherit(&notes.sessionNotes, s.Site)
	}
	notes.Upgraded, notes.Login = notes.Upgraded || notes.saved != "" && notes.Login == "", loginOf(r.User)
	// One that stands by keeps notes too, to know this session if it takes over with other topics.
	notes.Named, notes.Holder = r.Session != "", cmp.Or(notes.Holder, r.holder)
	notes.remember(r.topics)
	r.holder, _ = notes.Holder, r.saveNotes(notes) // it tells of a failure itself

	// A post that has just started has forgotten the lease, and its holder has yet to renew it.
	switch {
	case s.Post == nil:
		return errNotThePost
	case r.sawHolder && s.Status.Uptime < apiwire.LeaseTime.Seconds():
		return errLeased
	}
	t := &turn{mqttRun: r, notes: notes, site: s.Site, stoodBy: r.told != "", upgraded: notes.Upgraded, cession: rand.Text()[:10]}
	if r.successor != nil && !r.successor.succeeds(s.Status) {
		r.successor, r.sharedUntil = nil, time.Time{}
	}
	if err := t.claim(ctx, s); err != nil {
		return err
	}
	r.sawHolder, r.told = false, ""
	t.markRunning(ctx)
	defer func() { t.unmarkRunning() }()
	defer t.releaseOthers()
	t.holdFormer(ctx, s)
	t.borrow(ctx)
	return t.run(ctx, s)
}
