package ledger

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// opening is a term on its way to the post's disk: first the log and the facts that it builds on,
// then the record itself. Nobody hears of it until then.
type opening struct {
	message.Opening
	digest   *packet.Digest
	synced   bool // the log
	promoted bool
}

// startOpening chooses the first packets of the log as the new term's history.
func (l *election) startOpening(now time.Duration, first uint64) {
	p := l.poll
	o := &opening{digest: packet.NewDigest(l.me.Site), promoted: l.state.Promoted}
	o.Opening = message.Opening{Term: p.term, Parent: l.term.AtPacket(first).ID(), Holder: l.me.ID, First: first}
	if first > 0 {
		last, ok := l.parsed(first - 1)
		if !ok {
			return
		}
		o.Before = last.Through()
	}
	for o.digest.Rewind(first); o.digest.Next() < first; {
		raw := l.log.Read(o.digest.Next(), nil)
		if raw == nil {
			return // the next review sees the hole
		}
		o.digest.Add(raw)
	}
	p.opening, p.waitingFor = o, "its disk"
	l.continueOpening(now, p)
}

func (l *election) continueOpening(now time.Duration, p *poll) {
	o := p.opening
	// then goes on if a write has worked and the poll still stands, and otherwise comes back later.
	then := func(next func(now time.Duration)) func(time.Duration, error) {
		p.saving = true
		return func(now time.Duration, err error) {
			p.saving, p.reviewAt = false, now+diskRetry
			if l.poll == p && err == nil {
				next(now)
			}
		}
	}
	switch {
	case !o.synced:
		l.log.Sync(now, then(func(now time.Duration) {
			if o.synced = l.log.Unsynced(packet.BlockStart(max(o.First, 1)-1)) >= o.First; !o.synced {
				p.opening = nil
				l.align(now)
				return
			}
			// The folder stops being a new site's before there is a term to lose.
			l.disk.Run(l.endNewSite, then(func(now time.Duration) { l.continueOpening(now, p) }))
		}))
	case l.facts.saved < len(l.facts.all):
		p.reviewAt = now + reviewGap/10
	default:
		s := &l.state
		s.Opening = l.signOpening(o.Opening)
		s.HighWater, s.Doubt, s.Promoted, s.Neighbours = o.First, "", false, l.neighbourIDs()
		l.saveState(then(func(now time.Duration) { l.finishOpening(now, p) }))
	}
}

func (l *election) finishOpening(now time.Duration, p *poll) {
	l.learn(now, nil, l.state.Opening)
	if l.term.ID() != p.term {
		// A newer term, or a revocation, came while the record was being saved.
		p.reviewAt = now + reviewGap
		return
	}
	silent := l.silent(l.roster.ids)
	l.becomePost(now, p.opening.digest)
	l.post.heardAll, l.post.damaged = len(silent) == 0 && !l.anyOffersMore(p), l.log.Stats().Damaged
	l.announcePromotion(now)
	if p.opening.promoted {
		l.post.passedOver = silent
	}
}

func (l *election) isOpening() bool { return l.poll != nil && l.poll.opening != nil }
