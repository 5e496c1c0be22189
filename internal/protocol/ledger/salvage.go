package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// salvagePatience is how long writes may fail before the main log makes room for a branch's copy.
// The node relays nothing meanwhile, so it cannot wait for good.
const salvagePatience = 5 * time.Second

// salvage is the move of a branch out of the main log, which keeps it until the copy and the claim on
// it are durable. It goes from the end backwards, so that on a full disk each step frees room for itself.
type salvage struct {
	log        *store.Log // the branch's
	from, next uint64     // what is still to be copied, in whole blocks but for the last
	keep       uint64     // of the main log
	claimed    int        // how many facts must be saved for the claim to be
	copied     bool       // as far as the disk allows

	syncedAt, movedAt time.Duration
}

// startSalvage begins to put aside any marked packets beyond keep, and reports whether there are some.
func (l *Ledger) startSalvage(now time.Duration, logTerm *lineage.Term, keep uint64) bool {
	to := min(l.reachIn(logTerm, l.mark.Term, l.mark.Packets), l.log.End())
	if to <= keep {
		return false
	}
	from := keep
	if p, ok := l.parsed(keep); ok {
		from -= p.Back // the fork fell inside an update
	}
	lost := stretch{l.mark.Term, packet.BlockStart(from), l.signedEnd(to)}
	if lost.to <= keep || l.facts.settled.cover(lost) {
		return false
	}
	b, err := l.openBranch(now, l.mark.Term)
	if err != nil {
		return false // a folder that cannot be read has lost its copy, like an emptied one
	}
	s := &salvage{log: b.log, from: lost.from, next: lost.to, keep: keep, syncedAt: now, movedAt: now}
	l.salvage = s
	if !l.facts.claims.cover(lost) {
		l.learn(now, nil, message.Encode(message.Claim{From: lost.from, To: lost.to}, l.state.Mark))
	}
	s.claimed = len(l.facts.all)
	l.copyBranch(now)
	return true
}

// copyBranch copies as much as the branch's log has memory for, and syncs it.
func (l *Ledger) copyBranch(now time.Duration) {
	s := l.salvage
	end := packet.BlockStart(s.next + packet.BlockSize - 1)
	for first := end - min(uint64(s.log.Room()), end-s.from); s.next > first; s.movedAt = now {
		s.next--
		if raw := l.log.Read(s.next, l.scratch[:0]); raw != nil {
			s.log.Put(now, s.next, raw)
		}
	}
	s.log.Sync(now, func(now time.Duration, err error) {
		if l.closed {
			return
		}
		if err == nil {
			s.syncedAt = now
		}
		pressed := now-s.syncedAt > salvagePatience
		// What a full disk cannot take at the end stays in memory until there is room.
		s.copied = s.next == s.from && (err == nil || pressed) || now-s.movedAt > 2*salvagePatience && pressed
		if s.copied {
			l.endSalvage(now)
			return
		}
		if pressed {
			l.log.Withdraw(now, max(s.keep, s.next), math.MaxUint64)
		}
		l.copyBranch(now)
	})
}

// endSalvage lets the main log drop the branch once it is copied and the claim is saved, or cannot be.
func (l *Ledger) endSalvage(now time.Duration) {
	s := l.salvage
	if s == nil || !s.copied || l.facts.saved < s.claimed && now-s.syncedAt <= salvagePatience {
		return
	}
	l.salvage = nil
	l.log.Withdraw(now, s.keep, math.MaxUint64)
	l.learned(now)
}
