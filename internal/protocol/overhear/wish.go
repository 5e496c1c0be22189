package overhear

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

const (
	// A wish lists wishSpan of its sender's intake, within these numbers of blocks.
	wishSpan, leastWished, mostWished = 2.0, 16, 96
	// A listener thinks of wishing after wishGap, and up to wishStagger more for each of the crowd.
	wishGap, wishStagger = 100 * time.Millisecond, 4 * time.Millisecond
	// Any wish stands for the same of others for wishCover. Each wishes every wishBeat anyway, so that they can be counted.
	wishCover, wishBeat = time.Second, 4 * time.Second
	// A wish is forgotten after wishLife, and there are at most mostWishes.
	wishLife, mostWishes = wishBeat + wishCover, 256
	// gapsGap is how often a node that lacked nothing looks for gaps behind its live run.
	gapsGap = 250 * time.Millisecond
	// A speaker's promise of replays stands for promiseLife. They are waited for from leastPatience to mostPatience.
	promiseLife, leastPatience, mostPatience = 1500 * time.Millisecond, 2 * time.Second, 20 * time.Second
	noBlock                                  = math.MaxUint64
)

// need is how many symbols of a block a listener lacks.
type need struct {
	block uint64
	lack  int
}

// wish is what one listener lacks of the blocks that the air has passed by, in the order in which it wants them.
type wish struct {
	voice   uint64
	needs   []need
	awaited bool // the post waits for it
	at      time.Duration
	dueAt   time.Duration // when its share of the air has earned its next block
}

// wishes are the latest of each listener, oldest first. Everybody keeps them: so as not to repeat one, and in case it comes to speak.
type wishes []*wish

func (ws *wishes) expire(now time.Duration) {
	for len(*ws) > 0 && (now-(*ws)[0].at > wishLife || len(*ws) >= mostWishes) {
		*ws = (*ws)[1:]
	}
}

func (ws *wishes) note(w *wish) {
	ws.expire(w.at)
	if w.dueAt = w.at; len(*ws) > 0 { // or all who return together would go ahead of news at once
		w.dueAt += wishCover
	}
	if i := slices.IndexFunc(*ws, func(old *wish) bool { return old.voice == w.voice }); i >= 0 {
		w.dueAt = (*ws)[i].dueAt
		*ws = slices.Delete(*ws, i, i+1)
	}
	*ws = append(*ws, w)
}

func (ws wishes) cover(since time.Duration, mine need) bool {
	for _, w := range slices.Backward(ws) {
		if w.at > since && slices.ContainsFunc(w.needs, func(n need) bool { return n.block == mine.block && n.lack >= mine.lack }) {
			return true
		}
	}
	return false
}

// wisher is this node's wishing in one group.
type wisher struct {
	needs            []need
	beganAt, lackAt  time.Duration // when it began to lack such blocks, and last did
	gapsAt           time.Duration // when it next looks for gaps
	wishAt, wishedAt time.Duration
	patientUntil     time.Duration

	promisedAt   time.Duration
	promisedFrom uint64
	heard        voice  // the latest frame of whoever promised or replayed last
	replaying    uint64 // the block that is being replayed,
	replayUntil  time.Duration
}

// findNeeds lists what this node lacks of the blocks before end, and of its gaps.
func (g *group) findNeeds(now time.Duration, end uint64) {
	w := &g.wisher
	most := min(max(int(wishSpan*g.View.Intake)/packet.BlockSize, leastWished), mostWished)
	looked, hadAny := 0, len(w.needs) > 0
	w.needs = w.needs[:0]
	add := func(block uint64) bool {
		t := g.tallies.find(block)
		coming := t != nil && (t.pleadAt > 0 || now-t.otherAt <= airPatience)
		if lack := g.Blocks.Lack(block); lack > 0 && !coming && !slices.Contains(w.needs, need{block, lack}) {
			w.needs = append(w.needs, need{block, lack})
		}
		looked++
		return len(w.needs) < most && looked < 4*mostWished
	}
	for block := g.Ledger.Missing(0) / packet.BlockSize; block < end && add(block); {
		block++
	}
	if (hadAny || now >= w.gapsAt) && len(w.needs) < most {
		w.gapsAt, looked = now+gapsGap, 0
		g.Ledger.Gaps(add)
	}
}

// wishForHistory returns the first block that replays are to bring, and when to go on.
func (g *group) wishForHistory(now time.Duration) (from uint64, due time.Duration) {
	l, w := &g.listener, &g.wisher
	end, alive := l.newest, now-l.helpedAt < airPatience
	if now-g.replayer.silentFrom > airPatience && !g.speaker.hasFloor(now) && (g.replayer.silentFrom > 0 || g.View.CatchingUp) {
		// Nobody speaks, and a wish may make somebody. What is only on its way does not count.
		end = max(end, (g.View.Head-min(g.View.Head, packet.BlockSize+uint64(g.View.Intake)))/packet.BlockSize)
	}
	if g.View.Post || l.missed > hardOfHearing {
		return noBlock, control.Never
	}
	if g.findNeeds(now, end); len(w.needs) == 0 {
		return noBlock, control.Never
	}
	if w.lackAt == 0 || now-w.lackAt > tallyMemory {
		w.beganAt, w.patientUntil = now, now+g.patience()
	}
	if now-w.lackAt > wishGap {
		w.wishAt = max(w.wishAt, now+g.wishDelay())
	}
	if w.lackAt = now; now >= w.wishAt {
		w.wishAt = now + wishGap + g.wishDelay()
		g.wish(now)
	}
	switch {
	case now-w.promisedAt < promiseLife && now < w.patientUntil:
		l.credit, l.relies, l.snubbed = mostCredit, true, false
		return w.promisedFrom, w.wishAt
	case alive && !l.snubbed && now-w.beganAt < airPatience:
		return 0, w.wishAt
	}
	return noBlock, w.wishAt
}

func (g *group) wishDelay() time.Duration {
	return g.within(wishGap + wishStagger*time.Duration(g.crowd))
}

// symbolTime is how long a replayed symbol is worth waiting for: twice as long as one of this node's share of copies.
func (g *group) symbolTime() time.Duration {
	return time.Duration(2 * float64(g.crowd) / max(g.View.Intake, assume.Channel/4) * float64(time.Second))
}

// patience bounds what a listener that poses as the speaker can gain by promising.
func (g *group) patience() time.Duration {
	if g.isAwaited() {
		return leastPatience
	}
	return min(leastPatience+packet.BlockSize*g.symbolTime(), mostPatience)
}

func (g *group) isAwaited() bool {
	needs := g.wisher.needs
	return !g.View.CatchingUp && len(needs) > 0 && needs[0].block >= g.Ledger.Missing(0)/packet.BlockSize
}

// wish speaks up unless others have asked for what this node needs soonest.
func (g *group) wish(now time.Duration) {
	w, prefix, awaited := &g.wisher, g.Ledger.Missing(0)/packet.BlockSize, g.isAwaited()
	needs := slices.DeleteFunc(slices.Clone(w.needs), func(n need) bool {
		return n.block == w.replaying && now < w.replayUntil || awaited && n.block < prefix
	})
	if len(needs) == 0 || awaited && !g.listener.relies && g.replayer.silentFrom < w.wishedAt { // the speaker's knocks will find the air again
		return
	}
	since := now - wishCover
	if awaited {
		since = now - 2*pleaRetry
	}
	due := slices.ContainsFunc(needs[:min(len(needs), max(len(needs), leastWished)/2)], func(n need) bool { return !g.wishes.cover(since, n) })
	if !g.listener.relies { // it may be deaf, so it only knocks
		needs, due = []need{{needs[0].block, 1}}, due && g.replayer.silentFrom > w.wishedAt && now-w.wishedAt > wishCover
	}
	if due || now-max(w.wishedAt, w.beganAt) > wishBeat || !g.listener.relies && w.wishedAt < w.beganAt {
		w.wishedAt = now
		g.say(now, &g.asides, &frame{kind: wishFrame, more: awaited, heard: w.heard, needs: needs})
		g.wishes.note(&wish{voice: g.asides.voice, needs: needs, at: now})
	}
}

// hearPromise takes a speaker's word that it will replay what is wished for, from that block on.
func (w *wisher) hearPromise(now time.Duration, f *frame) {
	if f.replays != noBlock {
		w.promisedAt, w.promisedFrom, w.heard = now, f.replays, f.from
	}
}

func (g *group) hearReplay(now time.Duration, f *frame) bool {
	l, w := &g.listener, &g.wisher
	block, grew, _ := g.takeSymbol(now, f)
	if block != w.replaying || now >= w.replayUntil {
		g.grant(now, block)
	}
	if w.replaying, w.replayUntil, w.heard = block, now, f.from; f.more {
		w.replayUntil += wishCover
	}
	if g.heardOtherReplay(now, f); grew {
		w.patientUntil = min(max(w.patientUntil, now)+g.symbolTime(), now+g.patience())
		l.earn(now)
	}
	return grew
}
