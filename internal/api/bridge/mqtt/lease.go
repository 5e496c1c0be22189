package mqtt

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	// trialTime is how long a bridge that has lost its connection takes to come back, with room to spare.
	trialTime = 3 * time.Second
	// trialGap is how long the verdict of a trial stands, since the broker may only have stopped just then.
	trialGap = 5 * time.Minute
)

// namesakeLease is named after the session alone, and held by the broker's address. It shows a bridge that another may
// have the same broker by another address.
func (t *turn) namesakeLease() string {
	hash := sha256.Sum256([]byte(t.chosen.session))
	return fmt.Sprintf("mqtt-name-%x", hash[:8])
}

// leaseOf names a session at the post. A loopback address is another broker on each machine.
func (t *turn) leaseOf(session string) string {
	if host := t.address.host; !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback() {
		return groupOf(t.place(t.site), session)
	}
	return groupOf(t.place(t.site), session) + "-" + thisNetwork()
}

// thisNetwork is the same for programs that share a loopback interface. Where the system tells neither of the last two, the host's name must do.
var thisNetwork = sync.OnceValue(func() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	if len(boot) > 0 {
		host = "" // a container may have a name of its own
	}
	return fmt.Sprintf("%016x", xxhash.Sum64String(host+string(boot)+namespace))
})

// claim takes the lease, at the start of a turn.
func (t *turn) claim(ctx context.Context, s bridge.Survey) error {
	if t.successor != nil && !t.successor.succeeds(s.Status) { // this post is the latest again
		t.successor, t.sharedUntil = nil, time.Time{}
	}
	if renewed, err := t.renew(ctx, s); err != nil {
		return err
	} else if !renewed {
		return errNewTurn
	}
	if (t.hasNamesake.Load() || t.successor != nil) && (t.chosen.isBorrowed || time.Now().Before(t.sharedUntil) || t.isSharedWithNamesake(ctx, s)) {
		return errLeased
	}
	return nil
}

// renew reports whether the session's messages may be sent. A call that the post does not answer proves nothing.
func (t *turn) renew(ctx context.Context, s bridge.Survey) (held bool, err error) {
	accepting := false // as far as a holder of the lease may act on it
	defer func() { t.accepting.Store(accepting) }()
	if s.Elsewhere {
		return false, errNotThePost
	}
	lapsed := !t.renewed.IsZero() && bridge.HasPassed(t.renewed, apiwire.LeaseTime)
	if s.Post == nil {
		return !lapsed, nil
	}
	asked := time.Now()
	t.latest.Store(&s)
	if age := s.Status.LiveStale; age != nil { // a post may lack old history
		t.confirmed.Store(new(asked.Add(-time.Duration(*age * float64(time.Second)))))
	}
	switch held, err := s.Post.Lease(ctx, t.leaseOf(t.chosen.session), t.holder); {
	case err != nil:
		return !lapsed && !t.renewed.IsZero(), nil
	case !held:
		return false, errLeased
	case lapsed && t.cutOff.Load() && s.Status.Accepting: // so another bridge may have had the session
		return false, errNewTurn
	case lapsed && t.cutOff.Load(): // and may still have it, at a post that has replaced this one
		return false, nil
	}
	t.renewed, accepting = asked, s.Status.Accepting
	held, err = s.Post.Lease(ctx, t.namesakeLease(), t.leaseOf(t.chosen.session))
	t.hasNamesake.Store(err == nil && !held)
	return true, nil
}

// isSharedWithNamesake finds out whether the other bridge has the same broker, which no address can tell. This one takes the
// session and leaves its messages alone. If it is the other's too, that one takes it back.
func (t *turn) isSharedWithNamesake(ctx context.Context, s bridge.Survey) bool {
	if !s.Status.Accepting { // the other would not come back
		return true
	}
	link, err := t.connect(ctx, t.chosen.session)
	if err != nil {
		return false // the turn tells of it
	}
	trial, cancel := context.WithTimeout(ctx, trialTime)
	defer cancel()
	context.AfterFunc(trial, func() { _ = link.Close() })
	p := newPlan(record{Topics: t.subscribed(), Past: t.recorded().Past, Switches: t.recorded().Switches})
	for link.SessionPresent && err == nil {
		var packet any
		packet, err = link.read()
		if a, ok := packet.(*arrival); ok && err == nil && a.qos == 0 {
			t.takeLoose(ctx, t.judge(ruling{a, p.owns(a, source{withIDs: link.hasSubscriptionIDs()})}, false), time.Now())
		}
	}
	if err == nil || trial.Err() != nil {
		return false
	}
	t.sharedUntil = time.Now().Add(trialGap)
	return true
}

// awaitRelease reports whether another session's bridge has stopped, so that this one may drain it.
func (t *turn) awaitRelease(ctx context.Context, s bridge.Survey, other record) bool {
	for began := time.Now(); time.Since(began) < leasePatience && ctx.Err() == nil; sleep.For(ctx, bridge.RetryGap) {
		if _, _ = t.renew(ctx, s); t.isFree(groupOf(t.place(t.site), other.Session)) { // the turn's next renewal has the same answer
			if held, _ := s.Post.Lease(ctx, t.leaseOf(other.Session), cmp.Or(other.Holder, t.holder)); held { // no answer is a no
				return true
			}
		}
	}
	return false
}
