package courier

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// confirmAfter is how long a second search waits after one that found nobody. The first may have
	// run while links were still forming.
	confirmAfter = 6 * time.Second
	// lookGap is the time between searches for what is known to be lost, one loss each in turn.
	lookGap = 10 * time.Second
)

// loss is a stretch that nobody in reach could supply. It is in whole blocks, since the packets around
// one that is gone cannot be verified without it.
type loss struct {
	packet     uint64 // the first that nobody had
	start, end uint64
	confirmed  bool

	foundAt, checkedAt time.Duration
}

type losses struct {
	all    []*loss
	lookAt time.Duration
}

func (ls *losses) covering(n uint64) *loss {
	for _, l := range ls.all {
		if l.start <= n && n < l.end {
			return l
		}
	}
	return nil
}

// noteLoss takes in the result of a search, which may be another node's.
func (c *Courier) noteLoss(now time.Duration, s *search) {
	ls := &c.losses
	l := ls.covering(s.from)
	if c.log.Wanted(s.from) != s.from || l != nil && l.packet != s.from {
		return
	}
	if s.best.first == s.from {
		if l != nil {
			ls.all = nil // whoever has come back may have the others too
		}
		return
	}
	if l == nil {
		l = &loss{packet: s.from, start: packet.BlockStart(s.from), foundAt: now}
		ls.all = append(ls.all, l)
	}
	l.end = packet.BlockStart(min(s.best.first, None-packet.BlockSize) + packet.BlockSize - 1)
	l.checkedAt, l.confirmed = now, now >= l.foundAt+confirmAfter
	ls.lookAt = now + lookGap
}

// reviewLosses searches again for each new loss, and now and then for an old one.
func (c *Courier) reviewLosses(now time.Duration) {
	ls := &c.losses
	ls.all = slices.DeleteFunc(ls.all, func(l *loss) bool { return c.log.Wanted(l.packet) != l.packet })
	if len(ls.all) == 0 {
		return
	}
	for _, l := range ls.all {
		if due := l.foundAt + confirmAfter; !l.confirmed && now < due {
			c.wakeBy(due)
		} else if !l.confirmed {
			c.wakeBy(c.seek(now, l.packet).spentAt())
		}
	}
	if now >= ls.lookAt && len(ls.all) > 0 {
		ls.lookAt = now + lookGap
		c.seek(now, slices.MinFunc(ls.all, func(a, b *loss) int { return cmp.Compare(a.checkedAt, b.checkedAt) }).packet)
	}
	c.wakeBy(ls.lookAt)
}

// Awaited is the first wanted packet at or after from that may still come, or None. It passes over
// what two searches have found nowhere in reach.
func (c *Courier) Awaited(from uint64) uint64 {
	for {
		n := c.log.Wanted(from)
		l := c.losses.covering(n)
		if l == nil || !l.confirmed {
			return n
		}
		from = l.end
	}
}
