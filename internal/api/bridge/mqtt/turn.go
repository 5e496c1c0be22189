package mqtt

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
	"tidecast/internal/protocol/ledger/quorum"
)

const (
	// longestRetryGap is reached while connections keep ending soon, as when another client has the same id.
	longestRetryGap = 8 * time.Second
	// leasePatience outlasts the lease of a bridge that has stopped.
	leasePatience = apiwire.LeaseTime + 4*bridge.SurveyGap
	// mostSearched bounds the updates that a search reads. A bridge publishes what waited before much else.
	mostSearched = 1 << 20
)

// turn is a time in which a bridge has the lease of its session.
type turn struct {
	*run
	site   string
	chosen choice
	// retiring are the sessions that its record has yet to take on. isSettled says that it has been saved.
	retiring  []string
	isSettled bool
	// isSwitchSaved says that the next run can know the record's switches.
	isSwitchSaved bool
	record        atomic.Pointer[record]
	lock          io.Closer // keeps the session from this machine's other bridges
	outbox        *bridge.Outbox
	queues        []*queue          // the urgent one, the ordinary one, and then the same for each session that is being drained
	saved         []*bridge.Message // by earlier turns at a borrowed session
	stopping      context.Context
	giveBack      func() // ends a turn at a borrowed session

	renewed time.Time
	latest  atomic.Pointer[bridge.Survey] // that found a post
	// accepting is whether the post was, when last asked.
	accepting atomic.Bool
	// confirmed is when it last knew that it was still the post.
	confirmed   atomic.Pointer[time.Time]
	hasNamesake atomic.Bool
	cutOff      atomic.Bool // from the broker, since it last had a connection
}

// open takes up what earlier turns have left.
func (t *turn) open(ctx context.Context, s bridge.Survey) {
	own := t.recorded()
	sessions := append(own.sessions(), slices.DeleteFunc(slices.Clone(t.retiring), func(session string) bool { return slices.Contains(own.sessions(), session) })...)
	var groups []string
	for _, session := range sessions {
		groups = append(groups, groupOf(own.Place, session))
	}
	t.outbox = t.NewOutbox(append(groups, t.groupsElsewhere(groups)...)...)
	t.outbox.KeepBodies()
	_ = t.outbox.Learn(s) // it has no other site yet
	var saved []*bridge.Message
	for tries, whole := 0, false; !whole && tries <= bridge.ReadTries && (tries == 0 || sleep.For(ctx, bridge.RetryGap)); tries++ {
		var more []*bridge.Message
		more, whole = t.outbox.Adopt()
		saved = append(saved, more...)
	}
	if slices.SortFunc(saved, bridge.ByArrival); t.chosen.isBorrowed {
		t.saved = saved
	}
	queueOf := func(m *bridge.Message) string { // which another address of the broker may have known under another name
		session, urgent := strings.CutSuffix(m.Delivery.Session, urgentSuffix)
		if slices.Contains(sessions, session) || slices.Contains(sessions, m.Delivery.Session) {
			return m.Delivery.Session
		}
		return queueName(own.Session, urgent)
	}
	byName, heads := map[string]*deliveries{}, t.savedHeads()
	for _, session := range sessions {
		for _, urgent := range []bool{true, false} {
			name := queueName(session, urgent)
			its := slices.DeleteFunc(slices.Clone(saved), func(m *bridge.Message) bool { return !m.IsAtBroker() || queueOf(m) != name })
			byName[name] = newDeliveries(name, t.outbox, xxhash.Sum64String(t.holder), its)
			byName[name].toldHead = heads[name]
			t.queues = append(t.queues, &queue{byName[name], urgent, session == own.Session})
		}
	}
	govern(t.outbox, byName, queueOf)
}

// groupsElsewhere finds what a stopped bridge has saved on these topics under another --broker. That may be this one by
// another address, or one that is lost. It waits while this broker's own spools are there, since two orders cannot be mixed.
func (t *turn) groupsElsewhere(own []string) []string {
	if t.chosen.isBorrowed || slices.ContainsFunc(own, t.HasSpools) {
		return nil
	}
	for _, other := range readRecords(t.Bridge, t.site) {
		if other.Place != t.place(t.site) && (other.Session == t.chosen.session || other.mayHoldAnyOf(t.topics())) && t.HasSpools(other.group()) && t.isFree(other.group()) {
			return []string{other.group()}
		}
	}
	return nil
}

// serve keeps the session and the outbox going until ctx ends, or one of them fails.
func (t *turn) serve(ctx context.Context, s bridge.Survey) error {
	t.stopping = ctx
	t.open(ctx, s)
	o := t.outbox
	if t.loose.Learn(s) == nil {
		t.loose.Adopt()
	}
	o.KeepOrderWith(t.loose)
	t.begun.Store(true)
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { o.KeepSaving(running) })
	defer bridge.InBackground(context.WithoutCancel(ctx), t.keepSavingHeads)()
	workers.Go(func() { fail(t.keepConnected(running)) })
	workers.Go(func() {
		fail(o.Publish(running, func(s bridge.Survey) (bool, error) {
			t.restoreRecord()
			held, err := t.renew(running, s)
			o.SetLeasedAt(t.renewed)
			return held, err
		}))
	})
	select {
	case <-ctx.Done():
		o.Drain(running)
	case <-running.Done():
	}
	fail(nil)
	workers.Wait()
	t.restoreRecord()
	if err := o.Close(); errors.Is(context.Cause(running), context.Canceled) {
		return err
	}
	return context.Cause(running)
}

// keepConnected returns when ctx ends, or the broker refuses for good.
func (t *turn) keepConnected(ctx context.Context) error {
	for gap := bridge.RetryGap; ctx.Err() == nil; {
		began := time.Now()
		linked, err := t.useBroker(ctx)
		switch {
		case errors.As(err, new(refusal)) || errors.Is(err, errNewTurn):
			return err
		case ctx.Err() != nil || errors.Is(err, errNextChange):
			continue
		case errors.Is(err, errTooSoon):
			t.Say("another post's bridge had this session last; taking over once this post accepts")
			t.awaitAccepting(ctx)
			continue
		}
		t.Say("the broker at %s: %v; retrying", t.Broker, err)
		if gap = min(2*gap, longestRetryGap); !linked || time.Since(began) > 2*longestRetryGap {
			gap = bridge.RetryGap
		}
		if !linked {
			for _, q := range t.queues {
				q.resumeAlone(t.searcher(ctx))
			}
		} else if !t.mayTakeBack(ctx) {
			return errNewTurn
		}
		sleep.For(ctx, gap)
	}
	return nil
}

func (t *turn) awaitAccepting(ctx context.Context) {
	for !t.accepting.Load() && sleep.For(ctx, bridge.SaveGap) {
	}
}

// mayTakeBack follows a connection that has broken, as it does when another bridge takes the session.
func (t *turn) mayTakeBack(ctx context.Context) bool {
	if t.cutOff.Store(true); t.hasNamesake.Load() || t.successor != nil {
		return false
	}
	// A post that is cut off may have been replaced. By the time that a lease runs out, the record names any successor, and a new turn reads that.
	// With no record, only the post's witnesses can show that it has not been, and it says that it accepts for some seconds after they have gone.
	for lost := time.Now(); (!t.accepting.Load() || !t.shelf.retains && !t.isConfirmedSince(lost)) && sleep.For(ctx, bridge.RetryGap); {
		if t.shelf.retains && time.Since(lost) > leasePatience {
			return false
		}
	}
	return true
}

func (t *turn) isConfirmedSince(then time.Time) bool {
	at := t.confirmed.Load()
	return at != nil && at.After(then)
}

// mayResume is false while a reading that the broker no longer has could be in the stream of a post that has replaced this one.
// Where no record names a successor, only the witnesses' word from after the connection began rules that out.
// A post counts as confirmed for an echo's life after their last word, and a spare may take over sooner.
func (t *turn) mayResume(d *deliveries, connected time.Time) bool {
	return t.shelf.retains || t.isConfirmedSince(connected.Add(quorum.EchoLife)) || d.hasNoOrphansToSeek()
}

// searcher reads at a post that accepts, since only that has the whole stream.
func (t *turn) searcher(ctx context.Context) searcher {
	return func(after tidecast.Cursor, see func(tidecast.Update) bool) bool {
		if !t.accepting.Load() {
			return false
		}
		post := t.latest.Load().Post
		status, err := post.Status(ctx)
		if err != nil || !status.Accepting {
			return false
		}
		last, wantsMore := min(status.Delivered, after.Seq+mostSearched), true
		reached, _ := bridge.ReadBack(ctx, post, after, last, func(u tidecast.Update) bool {
			wantsMore = see(u)
			return wantsMore
		})
		return !wantsMore || reached.Seq >= last
	}
}

// restoreRecord writes the record and its lock again if they have been deleted.
func (t *turn) restoreRecord() {
	r := t.recorded()
	if names, listed := t.ListFolder(); !listed || slices.Contains(names, r.group()+bridge.LockSuffix) {
		return
	}
	if lock, err := t.Disk.Lock(r.group() + bridge.LockSuffix); err == nil {
		_, t.lock = t.lock.Close(), lock // nothing was written
	}
	_ = saveRecord(t.Bridge, r) // it tells of a failure itself
}
