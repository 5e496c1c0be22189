package mqtt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	claimClient = "-claim"
	// claimBits has a spare one, which shows a broker that says of every subscription that it was there.
	claimBits, holderBits = 57, 24
	// claimPatience is how long a bridge has to make its claim again before it counts as gone.
	claimPatience = 3 * time.Second
)

// claim says which folder had a session last, and the term of its post if that accepts. It is all that a bridge keeps at the broker, which
// is the one place that both sides of a split can see. Zero is for none, and for a broker that keeps none.
//
// A client that may publish nothing can still subscribe, and ending a subscription says whether it was there. So each bit is one,
// under a client id of its own. To read a claim erases it, and ends the connection of a holder that is alive, who then makes it again.
type claim uint64

func (c claim) term() uint32 { return uint32(c >> holderBits) }

func (c claim) isAnothers(own claim) bool { return c != 0 && (c^own)&(1<<holderBits-1) != 0 }

func (r *run) ownClaim() claim {
	return claim(r.lease.acceptingTerm())<<holderBits | claim(xxhash.Sum64String(r.lease.holder)%(1<<holderBits-1)+1)
}

func bitFilter(bit int) string { return fmt.Sprint("$tidecast/claim/", bit) }

// swapClaim reads the claim, and leaves the one that choose gives, which may be zero. It gives the connection if that is this bridge's.
func (r *run) swapClaim(ctx context.Context, choose func(last, own claim) claim) (held *brokerLink, _ error) {
	l, err := r.connect(ctx, r.Name+claimClient)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	var last claim
	var filters []string
	for bit := range claimBits {
		filters = append(filters, bitFilter(bit))
	}
	for bit, wasThere := range l.unsubscribe(filters...) {
		if wasThere {
			last |= 1 << bit
		}
	}
	if own := r.ownClaim(); last>>(claimBits-1) == 0 {
		if next := choose(last, own); next != 0 && l.makeClaim(next) == nil && next == own {
			return l, nil
		}
	}
	l.hangUp(sessionLife)
	return nil, nil
}

func (l *brokerLink) makeClaim(c claim) error {
	var bits []io.WriterTo
	for bit := range claimBits {
		if c>>bit&1 == 1 {
			bits = append(bits, l.subscribing(packets.SubOptions{Topic: bitFilter(bit)}))
		}
	}
	_, err := l.ask(bits...)
	return err
}

var errNeedsLease = errors.New("only the post can give it the session")

// takeOwnClaim is for a bridge that no post answers. It takes over from no other, which may be the one that can reach a post.
func (r *run) takeOwnClaim(ctx context.Context) (held *brokerLink, err error) {
	was := unknownReader
	if !r.HasOneQueue {
		held, err = r.swapClaim(ctx, func(last, own claim) claim {
			if last.isAnothers(own) {
				was = anotherFolder
				return last
			} else if last != 0 {
				was = thisFolder
			}
			return own
		})
	}
	if err != nil && !errors.As(err, new(rejection)) {
		return nil, err
	} else if held != nil || was == anotherFolder {
		r.review.hear(was)
	}
	if held == nil {
		r.lease.insist()
		return nil, errNeedsLease
	}
	return held, nil
}

// takeClaim waits while a bridge is alive that has the claim, and whose post is no earlier. It tells the review who had the session last.
func (r *run) takeClaim(ctx context.Context) (held *brokerLink, err error) {
	was := unknownReader
	for asked := 0; !r.HasOneQueue; asked++ {
		mustWait := false
		held, err = r.swapClaim(ctx, func(last, own claim) claim {
			if mustWait = last.isAnothers(own) && (asked == 0 || last.term() >= own.term()); last.isAnothers(own) {
				r.review.hear(anotherFolder)
			} else if last != 0 {
				was = thisFolder
			}
			if mustWait {
				return 0
			}
			return own
		})
		if err != nil && !errors.As(err, new(rejection)) { // the session's own connection tells of any that matters
			return nil, err
		} else if !mustWait {
			break
		} else if asked%int(remindGap/claimPatience) == 1 {
			r.Notice(errLeased.Error() + standingBy + oneIsEnough)
		}
		sleep.For(ctx, claimPatience)
	}
	r.review.hear(was)
	return held, nil
}

// keepClaim makes it again whenever another bridge has read it, until one has made its own.
func (r *run) keepClaim(ctx context.Context, l *brokerLink, endTurn context.CancelCauseFunc) {
	for l != nil {
		link := l
		stop := context.AfterFunc(ctx, func() { _ = link.write(disconnecting(sessionLife)); _ = link.Close() })
		for err := error(nil); err == nil; {
			ping := time.AfterFunc(link.pingGap(), func() { _ = link.write(&packets.Pingreq{}) }) // the read fails too
			_, err = link.read()
			ping.Stop()
		}
		_, _ = stop(), link.Close()
		for err := error(nil); l == link || err != nil; {
			if !sleep.For(ctx, bridge.RetryGap) {
				return
			}
			l, err = r.swapClaim(ctx, func(last, own claim) claim {
				if last.isAnothers(own) {
					endTurn(errLeased)
				}
				if ctx.Err() != nil {
					return 0
				}
				return own
			})
		}
	}
}

// unsubscribe says of each filter whether it was there. After a failure it says less.
func (l *brokerLink) unsubscribe(filters ...string) (wasThere []bool) {
	for _, request := range l.unsubscribing(filters) {
		got, _ := l.ask(request)
		at := slices.IndexFunc(got, func(packet any) bool { _, ok := packet.(*packets.Unsuback); return ok })
		if at < 0 {
			return nil
		}
		for _, reason := range got[at].(*packets.Unsuback).Reasons {
			wasThere = append(wasThere, reason == packets.UnsubackSuccess)
		}
	}
	return wasThere
}

// signClient is that of an empty session, which says only that the site has another at this broker. MQTT cannot list those.
func (r *run) signClient() string {
	return "tidecast" + shortHash(4, "%s %s", r.Site, r.User) + "-sign"
}

// leaveSign fails for a new folder's first session, if that may be meant to follow another folder's.
func (r *run) leaveSign(ctx context.Context, isResumed bool) error {
	wasThere := false
	if !r.HasOneQueue && !r.EndsSession {
		r.visit(ctx, r.signClient(), endlessLife, func(l *brokerLink) { wasThere = l.SessionPresent })
	}
	if wasThere && !isResumed && r.isAlone && !r.IsNamed && len(r.Used) == 0 {
		return errMayFollow
	}
	return nil
}

var errMayFollow = refusal{errors.New("this site already has a session at that broker, which this folder does not know, and readings may wait there. " +
	"To go on with it, give the --state that its bridge had, or the --session that that named when it subscribed. To run a second bridge, give this one a new --session")}
