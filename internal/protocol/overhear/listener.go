package overhear

import (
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
	// listenGap is how often a node that lacks something looks at what it leaves to the air.
	listenGap = 50 * time.Millisecond
)

// listener is this node's reliance on the air of one group.
type listener struct {
	credit  float64
	relies  bool   // so the group's links are to send only what they are asked for,
	airFrom uint64 // and are asked only for blocks before this
	// replaysFrom is the first block that is left to replays, or noBlock.
	replaysFrom uint64
	missed      float64
	snubbed     bool // its last pleas had no answer, as from a speaker that is deaf
	idle        bool
	dueAt       time.Duration

	airedTo  uint64        // the packets that the air's news has covered
	keptUpAt time.Duration // when it last carried news, or had none to carry
	helpedAt time.Duration // when it last raised a rank here,
	newest   uint64        // and of which block

	shortOf    uint64        // the newest block, when this node last found that it had missed some of it,
	shortSince time.Duration // and since when it has, or 0
}

func (l *listener) aired(now time.Duration, t *tally) {
	l.airedTo = max(l.airedTo, t.block*packet.BlockSize+uint64(t.level))
	l.earn(now)
}

func (l *listener) earn(now time.Duration) {
	l.keptUpAt, l.credit = now, min(l.credit+1, mostCredit)
	l.relies = l.relies || l.credit >= enoughCredit
}

func (l *listener) gainedByLink(now time.Duration) {
	if l.credit = max(l.credit-linkCost, 0); now-l.keptUpAt > silence {
		l.credit = 0
	}
	l.relies = l.relies && l.credit > 0
}

// hearFrontier takes a speaker's word that it has no more news before a block.
func (g *group) hearFrontier(now time.Duration, block uint64) {
	if block <= g.View.Head/packet.BlockSize {
		g.listener.newest = max(g.listener.newest, block)
	}
	if t := g.tallies.find(block - 1); t != nil && !t.mixed && t.level < packet.BlockSize { // its last frames were missed
		t.level = packet.BlockSize
		g.planPlea(now, t, true)
	}
}

func (g *group) takeSymbol(now time.Duration, f *frame) (block uint64, grew, ok bool) {
	g.source = g
	block, grew, ok = g.Blocks.Overheard(now, f.content, f.signer())
	if g.source = nil; grew {
		g.listener.helpedAt = now
	}
	return block, grew, ok
}

func (g *group) hearSymbol(now time.Duration, f *frame) bool {
	block, grew, ok := g.takeSymbol(now, f)
	if !ok && (block >= g.Ledger.Missing(0)/packet.BlockSize || g.tallies.find(block) == nil) {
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
	before := t.otherAt
	if t.otherAt = now; f.kind == newsFrame {
		l.aired(now, t)
	}
	if l.snubbed = l.snubbed && (t.pleas == 0 || f.level < packet.BlockSize || now-before < answerTime); grew {
		t.helpedAt, t.pleas = now, 0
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
	lack := g.lack(t)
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
	if lack := g.lack(t); t.pleadAt > 0 && lack > 0 && spares >= t.spares+lack {
		g.pleadAfter(now+pleaRetry, t, lack)
	}
}

func (g *group) plead(now time.Duration, t *tally) {
	lack := g.lack(t)
	g.listener.snubbed = g.listener.snubbed || lack > 0 && t.pleas == mostPleas
	if t.pleadAt = 0; lack > 0 && t.pleas < mostPleas && g.listener.relies {
		t.pleas++
		g.say(now, &g.asides, &frame{kind: pleaFrame, block: t.block, level: t.level - lack, spares: min(t.spares+lack, mostSpares)})
		g.pleadAfter(now+pleaRetry, t, lack)
	}
}

// lack is what this node has missed of what the air has carried of a block.
func (g *group) lack(t *tally) int { return t.level - packet.BlockSize + g.Blocks.Lack(t.block) }

// listen asks for what is missing, decides what is left to the air, and returns when to go on.
func (g *group) listen(now time.Duration) time.Duration {
	l := &g.listener
	if now < l.dueAt {
		if l.idle && !l.relies {
			return control.Never
		}
		return l.dueAt
	}
	prefix := g.Ledger.Missing(0)
	if l.airedTo >= g.View.Head {
		l.keptUpAt = now
	}
	if l.dueAt, l.airFrom = now+listenGap, noBlock; now-l.helpedAt < airPatience {
		l.airFrom = l.newest
	} else if prefix == l.airedTo && now-l.keptUpAt < airPatience { // a slow stream, of which links may tell first
		l.airFrom = prefix / packet.BlockSize
	}
	pleading := g.pleadForAll(now)
	if g.staysShort(now) && l.airFrom == l.newest {
		l.airFrom++
	}
	var wishAt time.Duration
	l.replaysFrom, wishAt = g.wishForHistory(now)
	l.airFrom, l.dueAt = min(l.airFrom, l.replaysFrom), min(l.dueAt, wishAt)
	if l.idle = (prefix >= g.View.Head || !l.relies) && !pleading && wishAt == control.Never; l.idle {
		return control.Never
	}
	return l.dueAt
}

// staysShort reports that spares and pleas have not made good a miss in the newest block. Each new symbol starts the pleas afresh,
// and on a slow stream that block may be the newest for half a minute.
func (g *group) staysShort(now time.Duration) bool {
	l := &g.listener
	switch t := g.tallies.find(l.newest); {
	case t == nil || g.lack(t) <= 0:
		l.shortSince = 0
	case l.shortSince == 0 || l.shortOf != l.newest:
		l.shortOf, l.shortSince = l.newest, now
	}
	return l.shortSince > 0 && now-l.shortSince > airPatience
}

// pleadForAll sends the pleas that are due, and leaves to the air the blocks that it is still busy with. It reports whether more are planned.
func (g *group) pleadForAll(now time.Duration) (pleading bool) {
	l := &g.listener
	heeded := now-l.helpedAt < airPatience && l.missed <= hardOfHearing
	for _, t := range g.tallies {
		if t.pleadAt > 0 && t.pleadAt <= now {
			g.plead(now, t)
		}
		if t.pleadAt > 0 {
			l.dueAt, pleading = min(l.dueAt, t.pleadAt), true
		}
		if t.block < l.airFrom && !l.snubbed && (t.pleadAt > 0 && (heeded || now-t.helpedAt < airPatience) || heeded && now-t.otherAt <= airPatience && g.Blocks.Lack(t.block) > 0) {
			l.airFrom = t.block
		}
	}
	return pleading
}
