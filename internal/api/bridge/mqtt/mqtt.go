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
	survey, err := b.SurveyUntil(ctx, func(s bridge.Survey) bool { return s.Site != "" })
	if err != nil {
		return err
	}
	s, lock, err := awaitSession(ctx, b, survey.Site, address, o)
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
	switch err = outbox.RunBeside(ctx, r.lease.renew, r.keepConnected); {
	case errors.Is(err, errMayFollow): // so it has no session, and the next start must not find one
	case err != nil || !o.EndsSession:
		return err
	case len(r.Queues) > 0 || r.holdsAny():
		return fmt.Errorf("session %s has not ended; run this again", r.Name)
	default:
		b.Notice("ended session " + r.Name)
	}
	_, _ = b.Disk.Remove(r.group+wholeSuffix), b.Disk.Remove(r.group+reserveSuffix) // alone they mean nothing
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
	held, err := r.takeClaim(ctx)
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
		case !wasCalledOff:
			r.Say("the broker at %s: %v; retrying", r.Options.Broker, err)
		}
		if gap = min(2*gap, longestRetryGap); wasCalledOff || len(r.queues) == 0 || time.Since(began) > 2*longestRetryGap {
			gap = bridge.RetryGap
		}
		r.queues = nil
	}
}
