package mqtt

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/hostname"
	"tidecast/internal/host/sleep"
)

// standby is why a bridge must leave its session to another.
type standby struct{ error }

var (
	errNotThePost = standby{errors.New("this node is not the post")}
	errLeased     = standby{errors.New("another bridge is using this session")}
	errHeldHere   = standby{errors.New("another bridge on this machine is using this session")}
)

const (
	standingBy  = "; standing by to take over"
	oneIsEnough = ". WARNING: a takeover from another bridge on the same broker repeats and reorders readings. For each broker run only one, and name the post and its spares with --node"
	// remindGap is how often it says so again.
	remindGap = 10 * time.Minute
	// leasePatience is how long a turn waits for a post's answer.
	leasePatience = time.Second
)

// lease keeps a second bridge at the same post from the session, whatever the broker allows. The post gives it.
type lease struct {
	notice func(string)
	review *review
	// name is after the session and the broker's address.
	name, holder string
	// copy tells this folder from one that was copied from it, and has the same holder.
	copy string

	// term is the post's, which a restart changes too. It is zero while no node is the post, or that has no term yet.
	term, deniedIn uint32
	termSince      time.Time

	mu              sync.Mutex
	renewed, toldAt time.Time
	renewedBy       tidecast.Status
	denied          error
	isNeeded        bool
	endTurn         context.CancelCauseFunc
}

func newLease(ctx context.Context, b *bridge.Bridge, s session, address brokerAddress, v *review) *lease {
	name := groupOf(s.Site, address.name(), s.Name)
	if hostname.IsOwn(ctx, address.host) { // which is another broker on each machine
		address.host = "127.0.0.1"
		name = groupOf(s.Site, address.name(), s.Name) + "-" + thisNetwork()
	}
	return &lease{notice: b.Notice, review: v, name: name, holder: s.Holder, copy: thisCopy(b.StateDir), endTurn: func(error) {}}
}

func (a brokerAddress) name() string { return fmt.Sprint(a) }

// thisBoot is the host's name where the system tells of no boot. Elsewhere that will not do, since a container may have a name of its own.
func thisBoot() string {
	if boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id"); len(boot) > 0 {
		return string(boot)
	}
	host, _ := os.Hostname()
	return host
}

// thisNetwork is the same for programs that share a loopback interface.
func thisNetwork() string {
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return fmt.Sprintf("%016x", xxhash.Sum64String(thisBoot()+namespace))
}

func thisCopy(folder string) string {
	folder, _ = filepath.Abs(folder) // with none, the machine must do
	return fmt.Sprintf("%016x", xxhash.Sum64String(thisBoot()+folder))
}

// ask takes the session's lease, and then the folder's own.
func (l *lease) ask(ctx context.Context, post *client.Client) (held bool, err error) {
	if held, err = post.Lease(ctx, l.name, l.holder); !held || err != nil {
		return held, err
	}
	return post.Lease(ctx, "mqtt-folder-"+l.holder, l.copy)
}

// renew follows each survey. It lets the outbox send even while it stands by, since nobody else may have what waits there. A post that does not answer changes nothing.
func (l *lease) renew(ctx context.Context, s bridge.Survey) bool {
	if (s.Post != nil || s.Elsewhere) && s.Status.Term != l.term {
		l.term, l.termSince = s.Status.Term, time.Now()
	}
	switch wasLeasedHere := errors.Is(l.denied, errLeased) && l.deniedIn == l.term; {
	case s.Elsewhere && bridge.HasPassed(l.renewed, apiwire.LeaseTime): // in a hand-back neither node may be the post for a moment
		l.deny(errNotThePost)
	case s.Post == nil:
	case l.denied != nil && !wasLeasedHere && (!s.Status.Accepting || time.Since(l.termSince) < apiwire.LeaseTime):
		// Another post may be the real one, or this one knows of no lease, and the holder has yet to renew its own.
	default:
		asked := time.Now()
		if held, err := l.ask(ctx, s.Post); err == nil && !held {
			l.deny(errLeased)
		} else if err == nil {
			l.mu.Lock()
			l.renewed, l.renewedBy, l.denied = asked, s.Status, nil
			l.mu.Unlock()
		}
	}
	return l.review.maySend(ctx, s, l.isHeld())
}

func (l *lease) isHeld() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.renewed.IsZero() && !bridge.HasPassed(l.renewed, apiwire.LeaseTime)
}

// acceptingTerm is zero unless the post accepts, and has lately renewed the lease.
func (l *lease) acceptingTerm() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.renewedBy.Accepting || bridge.HasPassed(l.renewed, apiwire.LeaseTime) {
		return 0
	}
	return l.renewedBy.Term
}

func (l *lease) deny(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !errors.Is(l.denied, reason) || time.Since(l.toldAt) > remindGap {
		l.toldAt = time.Now()
		l.notice(reason.Error() + standingBy + oneIsEnough)
	}
	if errors.Is(reason, errLeased) {
		l.review.hear(anotherFolder)
	} else if l.denied == nil {
		l.review.begin()
	}
	l.renewed, l.denied, l.deniedIn = time.Time{}, reason, l.term
	l.endTurn(reason)
}

// insist has the next turn wait for the lease.
func (l *lease) insist() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isNeeded = true
}

// await returns a turn, which ends when the lease is denied. If no post answers, the turn begins without one.
func (l *lease) await(ctx context.Context) (turn context.Context, end context.CancelCauseFunc) {
	for began := time.Now(); end == nil; {
		isHeld := l.isHeld()
		l.mu.Lock()
		if l.denied == nil && (isHeld || !l.isNeeded && time.Since(began) > leasePatience) || ctx.Err() != nil {
			turn, l.endTurn = context.WithCancelCause(ctx)
			end, l.isNeeded = l.endTurn, false
		}
		if l.mu.Unlock(); end == nil {
			sleep.For(ctx, bridge.SaveGap)
		}
	}
	return turn, end
}
