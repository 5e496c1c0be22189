// Package mqtt is the bridge that publishes a broker's messages.
//
// A run finds its session (choose.go) and takes turns at it with other bridges (lease.go, turn.go). For each connection it
// saves one record (settle.go) and brings the broker into line with that (change.go, barrier.go). What comes is remembered
// until it is acknowledged (deliveries.go), and the broker is told of each offer (handover.go) for whoever comes next (resume.go).
package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

const (
	maxTopics = 100
	// maxText is what the protocol allows a topic, a name or a password.
	maxText      = 1<<16 - 1
	urgentSuffix = "-urgent"
	// looseGroup names the spools of messages that no broker keeps.
	looseGroup = "mqtt-qos0"
)

// Options names a broker, and what to take from it.
type Options struct {
	Broker               string // host[:port], or an mqtt:// or mqtts:// address
	Topics, UrgentTopics []string
	User, Password       string
	// Session is the client id. Without it the bridge finds its session by its topics.
	Session string
}

func (o *Options) topics() topics { return topics{sortedSet(o.Topics), sortedSet(o.UrgentTopics)} }

func (o *Options) check() error {
	all := slices.Concat(o.Topics, o.UrgentTopics)
	if len(all) == 0 || len(all) > maxTopics {
		return fmt.Errorf("give 1 to %d topics, such as --topic 'gauges/#'", maxTopics)
	}
	for _, topic := range all {
		if !isFilter(topic) {
			return fmt.Errorf("%.100q is not a topic: + stands for one whole level, and a last # for the rest", topic)
		}
	}
	if slices.ContainsFunc(append(all, o.User, o.Password, o.Session+urgentSuffix), func(text string) bool { return len(text) > maxText }) {
		return fmt.Errorf("a topic, user, password or session is at most %d bytes", maxText)
	}
	return nil
}

// standby is why a bridge must leave its session to another.
type standby struct{ error }

var (
	errNotThePost = standby{errors.New("this node is not the post")}
	errLeased     = standby{errors.New("another bridge is using this session")}
	// errNewTurn has a bridge find out afresh whether the session is its own, and errChooseAgain which that is.
	errNewTurn     = errors.New("the turn is over")
	errChooseAgain = fmt.Errorf("the broker knows of other sessions: %w", errNewTurn)
)

// Run publishes a broker's messages until ctx ends, and acknowledges each once the mesh has accepted it.
// It stands by while its node is not the post, or another bridge has its session.
func Run(ctx context.Context, b *bridge.Bridge, o Options) error {
	defer b.LastNotices()
	address, err := parseBroker(o.Broker)
	if err = cmp.Or(err, o.check()); err != nil {
		return err
	}
	if err := b.OpenFolder(); err != nil {
		return err
	}
	b.LabelOf = labelOf
	r := &run{Bridge: b, Options: o, address: address, loose: b.NewOutbox(looseGroup), holder: rand.Text()}
	return r.loose.RunBeside(ctx, func(_ context.Context, s bridge.Survey) bool {
		r.convertSpools(s.Site)
		return r.begun.Load()
	}, r.takeTurns)
}

// run is a bridge from its start to its stop.
type run struct {
	*bridge.Bridge
	Options
	address brokerAddress
	// loose has the messages at QoS 0. Only this bridge has them, so it sends them even while it stands by.
	loose *bridge.Outbox
	// begun says that any saved messages which should go before those have been found.
	begun atomic.Bool

	holder string // names it to the post
	told   string // why it is standing by
	// sawHolder says that another bridge had the lease when a post last answered.
	sawHolder bool
	// sharedUntil is how long to take a namesake at another address for a bridge on the same broker.
	sharedUntil time.Time
	// successor is the record of a bridge that has used the session at a later post than this one's.
	successor *record
	// passed are the sessions on other topics that it has read, or could not have.
	passed []string

	shelf    shelf
	atBroker []record // as last read
	askedAt  time.Time
	// hasOneSession says that the broker names its clients itself, so that a second connection would end the first.
	hasOneSession bool
}

func (r *run) place(site string) string { return fmt.Sprintf("%v %v", site, r.address) }

func (r *run) connect(ctx context.Context, client string) (*brokerLink, error) {
	return r.address.connect(ctx, client, r.User, r.Password)
}

// subscribed is the topics as the broker is to have them.
func (r *run) subscribed() topics {
	if r.hasOneSession {
		return topics{Ordinary: sortedSet(r.topics().all())}
	}
	return r.topics()
}

func (r *run) recordsHere(site string) []record {
	return slices.DeleteFunc(readRecords(r.Bridge, site), func(found record) bool { return found.Place != r.place(site) })
}

func (r *run) known(site string) known { return known{r.recordsHere(site), r.atBroker} }

func (r *run) chooseSession(site string) choice {
	hasAsked := r.shelf.packetRoom > 0
	k := r.known(site)
	c := r.choose(site, k, !hasAsked || r.hasOneSession || r.shelf.keeps(record{Topics: r.topics(), Past: r.topics().everySubscription()}))
	if r.hasOneSession && len(c.retiring) > 0 {
		return choice{session: c.retiring[0]}
	} else if session := r.sessionToBorrow(k, c); session != "" {
		return choice{session: session, isBorrowed: true}
	}
	return c
}

// isFree reports that no bridge on this machine has a session.
func (r *run) isFree(group string) bool {
	lock, err := r.Disk.Lock(group + bridge.LockSuffix)
	return err == nil && lock.Close() == nil
}

func (r *run) takeTurns(ctx context.Context) error {
	for ctx.Err() == nil {
		s, err := r.SurveyUntil(ctx, func(s bridge.Survey) bool { return s.Site != "" })
		if err != nil { // with which the loose outbox's survey ends the run
			sleep.For(ctx, bridge.SurveyGap)
			continue
		}
		r.convertSpools(s.Site)
		t := &turn{run: r, site: s.Site, chosen: r.chooseSession(s.Site)}
		if t.chosen.isBorrowed {
			err = t.borrow(ctx, s)
		} else {
			err = t.take(ctx, s)
		}
		r.begun.Store(true)
		if reason, ok := errors.AsType[standby](err); ok {
			t.standBy(ctx, reason)
		} else if errors.Is(err, errChooseAgain) {
			continue
		} else if err != nil && !errors.Is(err, errNewTurn) {
			return err
		}
		sleep.For(ctx, bridge.SurveyGap)
	}
	return nil
}

func (t *turn) standBy(ctx context.Context, reason standby) {
	t.loose.Part()
	text, theirs := reason.Error()+"; standing by to take over", t.recorded().Topics
	if reason != errNotThePost && !theirs.equal(t.subscribed()) {
		if len(theirs.all()) > 0 && t.Session == "" {
			text += ". It has a topic in common with this one: to run both, give this one a --session"
		}
		if time.Since(t.askedAt) > apiwire.LeaseTime && !t.hasOneSession { // the other may have given up what they had in common
			t.askedAt = time.Now()
			_ = t.readRecordsAtBroker(ctx, t.site, t.chosen.session) // a turn tells of a failure
		}
	}
	if t.sawHolder = t.sawHolder || reason == errLeased; t.told != text {
		t.told = text
		t.Notice(text)
	}
}

// take runs the bridge for as long as the session is its own.
func (t *turn) take(ctx context.Context, s bridge.Survey) (err error) {
	k := t.known(t.site)
	own := k.recordOf(t.chosen.session)
	own.Place, t.holder = t.place(t.site), cmp.Or(own.Holder, t.holder)
	for _, other := range readRecords(t.Bridge, t.site) {
		if other.Session == own.Session && own.Holder == "" { // perhaps at this broker, by another address
			own.remember(other.Past)
		}
	}
	t.setRecord(own)
	if t.lock, err = t.Disk.Lock(own.group() + bridge.LockSuffix); errors.Is(err, vfs.ErrInUse) {
		return standby{fmt.Errorf("session %s: another bridge on this machine is using it", own.Session)}
	} else if err != nil {
		return err
	}
	defer func() { _ = t.lock.Close() }() // nothing was written to it
	switch {
	case s.Post == nil:
		return errNotThePost
	case t.sawHolder && s.Status.Uptime < apiwire.LeaseTime.Seconds(): // it has forgotten the lease, whose holder has yet to renew it
		return errLeased
	}
	if err := t.claim(ctx, s); err != nil {
		return err
	}
	t.sawHolder, t.told = false, ""
	for _, session := range t.chosen.retiring {
		if t.awaitRelease(ctx, s, k.recordOf(session)) {
			t.retiring = append(t.retiring, session)
		} else {
			t.Say("another bridge is using session %s, whose topics overlap this one's: both publish what they have in common", session)
		}
	}
	for _, other := range k.inFolder {
		if len(own.Topics.all()) == 0 && !slices.Contains(t.retiring, other.Session) && other.mayHoldAnyOf(other.Topics) && t.isFree(other.group()) {
			text := fmt.Sprintf("session %s, on %q, is left for the bridge that has those topics; the broker keeps its readings for seven days", other.Session, other.Topics.all())
			if !k.hasOnlyCopies(other) {
				text += ". It has not been read, since some may have been published from another session: to publish them all, start a bridge once with those topics"
			}
			t.Notice(text) // Say would tell of only the first
		}
	}
	return t.serve(ctx, s)
}
