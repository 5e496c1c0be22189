// Package mqtt is the bridge that publishes a broker's messages.
//
// One bridge reads a broker, and follows the post. Its folder owns a session (session.go), whose plan says which copy of a reading
// is published (plan.go, change.go). The broker keeps a claim to it (claim.go, review.go). Each reading is saved before it is confirmed (reader.go, queue.go).
// The reader does no I/O but to the folder, and connections.go drives it.
package mqtt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	maxTopics = 100
	// maxText is what the protocol allows a topic, a name or a password.
	maxText = 1<<16 - 1
	// longestRetryGap is reached while connections keep ending soon, as when another client has the same id.
	longestRetryGap = 8 * time.Second
)

// Options names a broker, and what to take from it.
type Options struct {
	Broker               string // host[:port], or an mqtt:// or mqtts:// address
	Topics, UrgentTopics []string
	User, Password       string
	// Session is the client id. Without it the bridge goes on with its folder's.
	Session string
	// EndsSession has the bridge publish what waits, have the broker forget the session, and stop.
	EndsSession bool
}

func (o Options) all() []string { return sortedSet(slices.Concat(o.Topics, o.UrgentTopics)) }

func (o Options) check() error {
	all := o.all()
	if o.EndsSession && len(all) > 0 {
		return errors.New("--end-session takes no topics")
	} else if !o.EndsSession && len(all) == 0 || len(all) > maxTopics {
		return fmt.Errorf("give 1 to %d topics, such as --topic 'gauges/#'", maxTopics)
	}
	for _, topic := range all {
		if !isFilter(topic) {
			return fmt.Errorf("%.100q is not a topic: + stands for one whole level, and a last # for the rest", topic)
		} else if isShared(topic) {
			return fmt.Errorf("%.100q is a shared subscription, which loses readings: mosquitto forgets it at each restart. Give %.100q in its place", topic, unshared(topic))
		}
	}
	if slices.ContainsFunc(append(all, o.User, o.Password, o.Session+unsavedClient), func(text string) bool { return len(text) > maxText }) {
		return fmt.Errorf("a topic, user, password or session is at most %d bytes", maxText)
	}
	return nil
}

// run is a bridge from its start to its stop.
type run struct {
	*reader
	address brokerAddress
	lease   *lease
	review  *review
	wake    chan struct{}
	// isAlone says that the folder has no other session.
	isAlone bool
	// isSiteSure is false until a node has answered. The broker must keep what is read meanwhile, since this folder's site may have ended.
	isSiteSure atomic.Bool
}

// Run publishes a broker's messages until ctx ends. It stands by while none of its nodes is the post, or another bridge has its session.
func Run(ctx context.Context, b *bridge.Bridge, o Options) error {
	defer b.LastNotices()
	address, err := parseBroker(o.Broker)
	if err = cmp.Or(err, o.check()); err != nil {
		return err
	} else if err := b.OpenFolder(); err != nil {
		return err
	}
	b.LabelOf, o.Topics, o.UrgentTopics = labelOf, sortedSet(o.Topics), sortedSet(o.UrgentTopics)
	site, isSure, err := awaitSite(ctx, b, !o.EndsSession)
	if err != nil {
		return err
	} else if err = runAt(ctx, b, site, address, o); isSure || !errors.Is(err, bridge.ErrOtherSite) {
		return err
	}
	if site, _, err = awaitSite(ctx, b, false); err != nil {
		return err
	}
	return runAt(ctx, b, site, address, o)
}

// awaitSite may take the folder's word while no node answers, since the broker keeps nothing on a topic until the bridge has asked for it.
func awaitSite(ctx context.Context, b *bridge.Bridge, trustsFolder bool) (site string, isSure bool, _ error) {
	sites := sitesInFolder(b)
	survey, err := b.SurveyUntil(ctx, func(s bridge.Survey) bool {
		if s.Site == "" && (len(sites) != 1 || !trustsFolder) {
			b.Say(notSubscribed + " a node has named the site")
			return false
		}
		return true
	})
	if survey.Site != "" || err != nil {
		return survey.Site, true, err
	}
	return sites[0], false, nil
}

const notSubscribed = "the broker keeps nothing on any new topic, and no reading at QoS 0, until"

func runAt(ctx context.Context, b *bridge.Bridge, site string, address brokerAddress, o Options) error {
	s, lock, err := awaitSession(ctx, b, site, address, o)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // nothing was written to it
	_ = barOld(b, s.Groups[0])          // a folder that cannot be written holds nothing for an earlier release to misread
	r := &run{reader: newReader(ctx, b, o, s), address: address, wake: make(chan struct{}, 1), isAlone: tellOfOthers(b, s) == 0}
	if r.review = (&review{outbox: r.Outbox}); s.GaveNoSubjects {
		r.review.was = anotherFolder
	}
	r.lease = newLease(ctx, b, s, address, r.review)
	r.review.begin()
	r.restore()
	outbox := r.Outbox
	outbox.OnAccept = func(_ *bridge.Message, at tidecast.Cursor) { r.lastAccepted = at.Seq; sleep.Wake(r.wake) }
	afterSurvey := func(ctx context.Context, s bridge.Survey) bool {
		r.isSiteSure.Store(true)
		r.clock.hear(s.Status.PostNow)
		return r.lease.renew(ctx, s)
	}
	switch err = outbox.RunBeside(ctx, afterSurvey, r.keepConnected); {
	case errors.Is(err, errMayFollow): // so it has no session, and the next start must not find one
	case err != nil || !o.EndsSession:
		return err
	case len(r.Queues) > 0 || r.holdsAny():
		return fmt.Errorf("session %s has not ended; run this again", r.Name)
	default:
		b.Notice("ended session " + r.Name)
	}
	for _, suffix := range []string{wholeSuffix, bridge.ReserveSuffix, retainedSuffix, seenSuffix} {
		_ = b.Disk.Remove(r.group + suffix) // alone it means nothing
	}
	return errors.Join(err, b.Disk.Remove(r.file()), b.Disk.SyncDir())
}

func (r *run) holdsAny() bool { return r.Unaccepted() > 0 }

func awaitSession(ctx context.Context, b *bridge.Bridge, site string, address brokerAddress, o Options) (s session, lock io.Closer, err error) {
	for told := false; ; told = true {
		if err = convertFolder(b, site, address, o); err == nil {
			s, lock, err = openSession(b, site, address.name(), o)
		}
		if !errors.Is(err, errHeldHere) {
			return s, lock, err
		} else if o.EndsSession {
			return s, nil, fmt.Errorf("%w; stop that first", err)
		} else if !told {
			b.Notice(err.Error() + standingBy + "; to run both, give this one a --session")
		}
		if !sleep.For(ctx, bridge.SurveyGap) {
			return s, nil, ctx.Err()
		}
	}
}

func (r *run) takeTurn(ctx context.Context, endTurn context.CancelCauseFunc) error {
	if err := r.probe(ctx); err != nil {
		return err
	}
	takeClaim := r.takeClaim
	if !r.lease.isHeld() {
		takeClaim = r.takeOwnClaim
	}
	held, err := takeClaim(ctx)
	if err != nil {
		return err
	}
	r.lastReader = max(r.lastReader, r.review.open())
	defer bridge.InBackground(ctx, func(ctx context.Context) { r.keepClaim(ctx, held, endTurn) })()
	return r.serve(ctx)
}

// keepConnected returns when ctx ends, the broker refuses for good, or the session has ended.
func (r *run) keepConnected(ctx context.Context) error {
	for gap := bridge.RetryGap; ; sleep.For(ctx, gap) {
		turn, endTurn := r.lease.await(ctx)
		began, err := time.Now(), r.takeTurn(turn, endTurn)
		wasCalledOff := turn.Err() != nil
		switch endTurn(nil); {
		case ctx.Err() != nil:
			return nil
		case errors.As(err, new(refusal)):
			return err
		case r.EndsSession && len(r.Queues) == 0:
			for _, client := range []string{r.Name + sentryClient, r.Name + claimClient, r.Name + unsavedClient, r.signClient()} {
				r.visit(ctx, client, noLife, func(*brokerLink) {})
			}
			for r.holdsAny() && sleep.For(ctx, bridge.SaveGap) {
			}
			return nil
		case errors.Is(err, errNeedsLease):
			r.Say(notSubscribed + " the post answers, since another bridge may have this session")
		case !wasCalledOff:
			r.Say("the broker at %s: %v; retrying", r.Options.Broker, err)
		}
		if gap = min(2*gap, longestRetryGap); wasCalledOff || len(r.queues) == 0 || time.Since(began) > 2*longestRetryGap {
			gap = bridge.RetryGap
		}
		r.queues = nil
	}
}
