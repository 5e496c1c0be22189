package overhear

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

const (
	// Each symbol of news on the air earns a credit, and each that the group's links had to bring costs linkCost. A node
	// relies on the air from enoughCredit until it has none.
	linkCost, enoughCredit, mostCredit = 0.5, 3, packet.BlockSize
	// airPatience is how long a block is left to the air after that last helped it, and silence how long the whole stream is.
	airPatience, silence = 800 * time.Millisecond, 2 * time.Second
	// Pleas are spread over pleaSpread, so that the first can stand for the rest. One is repeated after pleaRetry, up to mostPleas.
	pleaSpread, pleaRetry, mostPleas = 100 * time.Millisecond, 150 * time.Millisecond, 4
	// A node that misses over hardOfHearing of the last missMemory symbols asks its links, and does not hold up the crowd.
	// More than longestMiss in a row were most likely lost to all.
	hardOfHearing, missMemory, longestMiss = 0.35, 1024, 8
	// gapBlocks is how many blocks that the air has passed by are pleaded for at once.
	// They are within gapReach of the prefix, so that the scheduler can take them.
	gapBlocks, gapReach = 6, 32
	// listenGap is how often a node that lacks something looks at what it leaves to the air.
	listenGap = 50 * time.Millisecond
	// After a forgery that may have come by air, that is shunned for firstDistrust. The spell doubles while forgeries go on.
	firstDistrust, longestDistrust = 4 * time.Second, 30 * time.Minute
)

// listener is this node's reliance on the air of one group.
type listener struct {
	credit  float64
	relies  bool   // so the group's links are to send only what they are asked for,
	airFrom uint64 // and are asked only for blocks before this
	missed  float64
	dueAt   time.Duration

	airedTo   uint64        // the packets that the air's news has covered
	keptUpAt  time.Duration // when it last carried news, or had none to carry
	offeredAt time.Duration // when a speaker last said that it had passed blocks which this node lacks
	helpedAt  time.Duration // when it last raised a rank here,
	newest    uint64        // and of which block

	wary                    bool
	distrust, distrustUntil time.Duration
}

func (l *listener) aired(now time.Duration, t *tally) {
	l.airedTo = max(l.airedTo, t.block*packet.BlockSize+uint64(t.level))
	l.earn(now)
}

func (l *listener) earn(now time.Duration) {
	l.keptUpAt, l.credit = now, min(l.credit+1, mostCredit)
	l.relies = l.relies || l.credit >= enoughCredit
}

func (l *listener) gainedByLink() {
	l.credit = max(l.credit-linkCost, 0)
	l.relies = l.relies && l.credit > 0
}

// distrusts reports that the air is shunned. Any member of the crowd can pose as a speaker, so none can be blamed or banned.
func (g *group) distrusts(now time.Duration) bool {
	l, wary := &g.listener, g.Blocks.Wary()
	if wary && !l.wary && l.helpedAt > 0 && now-l.helpedAt < tallyMemory {
		if now > l.distrustUntil+max(l.distrust, time.Minute) {
			l.distrust = 0
		}
		l.distrust = min(max(2*l.distrust, firstDistrust), longestDistrust)
		l.distrustUntil = now + l.distrust
	}
	l.wary = wary
	return wary || now < l.distrustUntil
}

// hearFrontier takes a speaker's word that it has no more news before a block. There may be none to come until the crowd has caught up.
func (g *group) hearFrontier(now time.Duration, block uint64) {
	if l := &g.listener; g.Ledger.Missing(0)/packet.BlockSize < block && block <= g.View.Head/packet.BlockSize && !g.View.Post {
		l.newest, l.offeredAt = max(l.newest, block), now
		l.earn(now)
	}
}

func (g *group) hearSymbol(now time.Duration, f *frame) bool {
	g.source = g
	block, grew, ok := g.Blocks.Overheard(now, f.content)
	if g.source = nil; !ok && (block >= g.Ledger.Missing(0)/packet.BlockSize || g.tallies.find(block) == nil) {
		return false
	}
	l, t := &g.listener, g.tallies.touch(now, block)
	if f.kind == newsFrame {
		g.heardOther(now, t, f, grew)
		if step := float64(f.level - t.level); l.relies { // a frame that was overtaken takes its miss back
			l.missed += (min(max(step, 0), longestMiss)*(1-l.missed) - 1) / missMemory
			l.missed = max(l.missed, 0)
		}
	}
	t.level, t.spares, t.mixed = max(t.level, f.level), max(t.spares, f.spares), t.mixed || !f.plain
	if t.otherAt = now; f.kind == newsFrame {
		l.aired(now, t)
	}
	if grew {
		t.helpedAt, t.pleas, l.helpedAt = now, 0, now
		if f.kind == newsFrame {
			l.newest = block
		} else {
			l.earn(now)
		}
		if t.unsaid > 0 {
			g.speaker.dueAt = min(g.speaker.dueAt, now)
		}
	}
	g.planPlea(now, t, f.kind == spareFrame || f.level == packet.BlockSize)
	return grew
}

// planPlea waits for the end of a run, since its spares will most likely do.
func (g *group) planPlea(now time.Duration, t *tally, ending bool) {
	lack := g.lack(now, t)
	switch {
	case lack <= 0 || g.listener.missed > hardOfHearing:
		t.pleadAt = 0
	case ending:
		g.pleadAfter(now, t, lack)
	case t.pleadAt == 0:
		g.pleadAfter(now+runTime, t, lack)
	}
}

// pleadAfter lets those who lack most go first.
func (g *group) pleadAfter(from time.Duration, t *tally, lack int) {
	t.pleadAt = from + pleaSpread/10 + pleaSpread/time.Duration(2*lack) + g.within(pleaSpread)
	g.listener.dueAt = min(g.listener.dueAt, t.pleadAt)
}

// leavePleaTo puts off this node's plea if another has asked for as much.
func (g *group) leavePleaTo(now time.Duration, t *tally, spares int) {
	if lack := g.lack(now, t); t.pleadAt > 0 && lack > 0 && spares >= t.spares+lack {
		g.pleadAfter(now+pleaRetry, t, lack)
	}
}

func (g *group) plead(now time.Duration, t *tally) {
	lack := g.lack(now, t)
	if t.pleadAt = 0; lack > 0 && t.pleas < mostPleas && g.listener.relies {
		t.pleas++
		g.say(&g.key.asides, &frame{kind: pleaFrame, block: t.block, level: g.Blocks.Rank(t.block), spares: min(t.spares+lack, mostSpares)})
		g.pleadAfter(now+pleaRetry, t, lack)
	}
}

// pleadForGaps has the oldest few blocks that the air has passed by pleaded for, and returns the first that is not given up. When a speaker has just
// begun, or the channel was jammed, the whole crowd lacks the same blocks. Copies of those would jam it again.
func (g *group) pleadForGaps(now time.Duration, from uint64) (first uint64) {
	l, pleaded := &g.listener, 0
	if first = l.newest; l.missed > hardOfHearing || from+answeredBlocks < l.newest {
		return first
	}
	for block := from; block < min(l.newest, from+gapReach) && pleaded < gapBlocks; block++ {
		if g.Blocks.Rank(block) == packet.BlockSize {
			continue
		}
		t := g.tallies.touch(now, block)
		if now-t.otherAt > airPatience && t.pleadAt == 0 && t.pleas < mostPleas {
			g.pleadAfter(now, t, g.lack(now, t))
		}
		if t.pleadAt > 0 || now-t.otherAt <= airPatience {
			first, pleaded = min(first, block), pleaded+1
		}
	}
	return first
}

// lack is what this node has missed of a block. Once the air has long passed it by, that is all that it does not hold.
func (g *group) lack(now time.Duration, t *tally) int {
	if t.block < g.listener.newest && (t.passedBy || now-t.otherAt > airPatience) {
		t.passedBy = true
		return packet.BlockSize - g.Blocks.Rank(t.block)
	}
	return t.level - g.Blocks.Rank(t.block)
}

// listen pleads for what is missing, decides what is left to the air, and returns when to go on.
func (g *group) listen(now time.Duration) time.Duration {
	l := &g.listener
	if !l.relies {
		return control.Never
	}
	if now < l.dueAt {
		return l.dueAt
	}
	prefix := g.Ledger.Missing(0)
	if l.airedTo >= g.View.Head {
		l.keptUpAt = now
	} else if now-l.keptUpAt > silence {
		l.credit, l.relies = 0, false
	}
	if l.dueAt, l.airFrom = now+listenGap, math.MaxUint64; now-max(l.helpedAt, l.offeredAt) < airPatience {
		l.airFrom = g.pleadForGaps(now, prefix/packet.BlockSize)
	} else if prefix == l.airedTo && now-l.keptUpAt < airPatience { // a slow stream, of which links may tell first
		l.airFrom = prefix / packet.BlockSize
	}
	idle := prefix >= g.View.Head
	for _, t := range g.tallies {
		if t.pleadAt > 0 && t.pleadAt <= now {
			g.plead(now, t)
		}
		if t.pleadAt == 0 {
			continue
		}
		if l.dueAt, idle = min(l.dueAt, t.pleadAt), false; now-t.helpedAt < airPatience {
			l.airFrom = min(l.airFrom, t.block)
		}
	}
	if idle {
		return control.Never
	}
	return l.dueAt
}
