package overhear

import (
	"bytes"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

// journal/one-frame-for-a-crowd.md has what each of these gains.
const (
	// A run of news ends with its block, or after runTime or the time of runFrames. Its spares cover the usual loss and spareMargin deviations.
	runTime, runFrames, spareMargin = 250 * time.Millisecond, 32, 1.5
	// A node that hears another speak gives it firstWait, or up to twice that, to say what both have. The wait shrinks by
	// waitFade with each symbol that it then has to say itself, and grows up to mostWait while two say the same.
	firstWait, mostWait, waitFade = 150 * time.Millisecond, time.Second, 256
	// floorTime is how long a speaker that has more to say is left to say it.
	floorTime = 400 * time.Millisecond
	// answerTime is how long a spare may take to reach a listener, and its plea to come back.
	answerTime = 100 * time.Millisecond
	// answeredBlocks is how far behind the head pleas are answered.
	answeredBlocks = 128
	// A mark is spoken every markGap or markFrames, and the last one markRepeats times.
	markGap, markFrames, markRepeats = 100 * time.Millisecond, 16, 3
	// speakerMemory is how long a node counts as a speaker once another has spoken since.
	speakerMemory = 2 * time.Second
	// standingQueue is the seconds of backlog that are more than a burst.
	// The post hears of a quiet crowd seconds late, so its window would hold that much more. The speaker asks to clear it in clearTime.
	standingQueue, clearTime = 0.1, 6.0
)

// speaker is this node's speech in one group.
type speaker struct {
	dueAt    time.Duration
	learntAt time.Duration // when it last gained from outside the group
	spokeAt  time.Duration // when it last spoke news
	otherAt  time.Duration // and when another did

	wait      time.Duration // before a gain is news
	clashedAt time.Duration
	// Until yieldUntil, blocks from yieldFrom on are left to another.
	yieldUntil time.Duration
	yieldFrom  uint64

	mark      []byte // the last on the air
	markAt    time.Duration
	marksOwed int
	symbol    []byte
}

func (s *speaker) hasFloor(now time.Duration) bool {
	return s.spokeAt > 0 && (s.spokeAt > s.otherAt || now-s.spokeAt < speakerMemory)
}

// leadsFromBehind reports that what a node gains while it catches up is news all the same, as when the whole group was cut off.
func (g *group) leadsFromBehind(now time.Duration) bool {
	return (g.speaker.hasFloor(now) || now-g.speaker.otherAt > speakerMemory) && g.listener.newest <= g.Ledger.Missing(0)/packet.BlockSize+leastWished && g.crowdIsBehind()
}

// learnt takes in a gain from outside the group.
func (g *group) learnt(now time.Duration, block uint64, rank int) {
	if g.speaker.learntAt = now; !g.trial.passed(now) {
		return
	}
	t := g.tallies.touch(now, block)
	if t.gainedAt == nil {
		t.gainedAt = new([packet.BlockSize]time.Duration)
	}
	t.unsaid++
	for i := rank - 1; i < packet.BlockSize; i++ { // the air may bring the ranks above, which are no older
		t.gainedAt[i] = now
	}
	g.speaker.dueAt = min(g.speaker.dueAt, now+g.speaker.wait)
}

// news is how many symbols of a block this node has that would surely be new to the crowd.
func (g *group) news(t *tally) int {
	if t.unsaid == 0 || t.level == packet.BlockSize {
		return 0
	}
	rank, least := g.Blocks.Rank(t.block), packet.BlockSize
	for _, n := range g.neighbours {
		least = min(least, g.Blocks.PeerRank(n.port, t.block))
	}
	t.level = max(t.level, rank-t.unsaid, least)
	return max(rank-t.level, 0)
}

// newsAt is when a block's next news may be spoken.
func (g *group) newsAt(t *tally) time.Duration {
	s := &g.speaker
	if g.news(t) == 0 {
		return control.Never
	}
	at := t.gainedAt[t.level] + s.wait
	if t.block >= s.yieldFrom {
		at = max(at, s.yieldUntil)
	}
	return at
}

// backlog is the symbols of the stream that wait only for the air.
func (g *group) backlog(now time.Duration) (symbols int) {
	for _, t := range g.tallies {
		if symbols += t.owed; g.newsAt(t) <= now {
			symbols += g.news(t)
		}
	}
	return symbols
}

// next is the oldest block with something to say now. If there is none, it says when there may be.
func (g *group) next(now time.Duration) (_ *tally, due time.Duration) {
	due = control.Never
	for _, t := range g.tallies {
		at := g.newsAt(t)
		if t.run > 0 && at > now {
			if end := t.runFrom + max(runTime, g.pace.timeOf(runFrames)); t.level == packet.BlockSize || end <= now {
				t.owed, t.run = t.owed+sparesFor(t.run, g.pace.loss), 0
			} else {
				at = min(at, end)
			}
		}
		t.owed = min(t.owed, mostSpares-t.spares)
		if at <= now || t.owed > 0 {
			return t, now
		}
		due = min(due, at)
	}
	return nil, due
}

// sparesFor is at least one for a run that ends early, since nothing else would show that its last frame was missed.
func sparesFor(run int, loss float64) int {
	missed := float64(run) * loss / (1 - loss)
	spares := int(math.Round(missed + spareMargin*math.Sqrt(missed)))
	if run < packet.BlockSize {
		return max(spares, 1)
	}
	return spares
}

// speak says what the pace allows, and returns when to go on.
func (g *group) speak(now time.Duration) time.Duration {
	s := &g.speaker
	if !g.trial.passed(now) {
		return control.Never
	}
	if spread := g.keySpreadAt(now); now < spread {
		return spread
	}
	markDue := g.speakMark(now)
	if now < s.dueAt {
		return min(s.dueAt, markDue)
	}
	t, due := g.next(now)
	for ahead := g.planReplay(now); (t != nil || g.replayer.left > 0) && g.pace.freeAt <= now; ahead = g.planReplay(now) {
		var f frame
		if ahead || t == nil {
			f = g.composeReplay(now)
		} else {
			f, g.replayer.run = g.compose(now, t), 0
			t, due = g.next(now)
			f.more = t != nil
			g.pace.count(f.kind == newsFrame, f.more)
		}
		if len(f.content) > 0 {
			g.sayPaced(now, &f)
		}
	}
	if g.replayer.left > 0 {
		due = now
	}
	s.dueAt = max(due, g.pace.freeAt)
	return min(s.dueAt, markDue)
}

func (g *group) sayPaced(now time.Duration, f *frame) {
	g.say(now, &g.speech, f)
	g.pace.spend(now, g.speech.number)
	g.trial.spoke(now)
}

// compose makes a block's next symbol. Its content is empty if the store can no longer read the block.
func (g *group) compose(now time.Duration, t *tally) frame {
	s, kind, place := &g.speaker, newsFrame, t.level
	if t.owed > 0 {
		kind = spareFrame
	}
	if kind == spareFrame || t.mixed {
		place = -1
	}
	var plain bool
	s.symbol, plain = g.Blocks.AppendSymbol(now, s.symbol[:0], t.block, place)
	if t.touched = now; kind == spareFrame {
		t.owed, t.spares, t.sparedAt = t.owed-1, t.spares+1, now
		g.listener.earn(now)
	} else {
		if t.run++; t.run == 1 {
			t.runFrom = now
		}
		t.said |= 1 << t.level
		t.level, t.unsaid, t.mixed, t.answers = t.level+1, t.unsaid-1, !plain, true
		s.spokeAt, s.wait = now, s.wait-s.wait/waitFade
		g.listener.aired(now, t)
	}
	return frame{kind: kind, level: t.level, spares: t.spares, plain: !t.mixed, content: s.symbol}
}

// heardOther keeps this node from saying what another speaker does. Of two that clash, the higher voice gives way.
func (g *group) heardOther(now time.Duration, t *tally, f *frame, grew bool) {
	s, junior := &g.speaker, g.speech.voice > f.from.voice
	if s.otherAt = now; !s.hasFloor(now) {
		if junior = true; s.wait < firstWait {
			s.wait = firstWait + g.within(firstWait)
		}
	}
	t.answers = t.answers && (f.level < t.level || f.level == t.level && !junior)
	if !junior {
		return
	}
	if clashed := f.level > 0 && t.said>>(f.level-1)&1 != 0 && !grew; clashed && now-s.clashedAt > answerTime {
		s.clashedAt, s.wait = now, min(s.wait+g.within(firstWait), mostWait)
	}
	if s.yieldFrom, s.yieldUntil = t.block, now; f.more {
		s.yieldUntil += floorTime
	} else if t.unsaid > 0 {
		s.dueAt = min(s.dueAt, now)
	}
}

func (a *Air) within(most time.Duration) time.Duration {
	return time.Duration(a.random.Int64N(int64(most)))
}

// answerPlea brings a block's spares up to a count, so that any number of pleas cost only as much as the largest.
func (g *group) answerPlea(now time.Duration, block uint64, rank, spares int) {
	t, lead := g.tallies.find(block), g.Blocks.Rank(block)-rank
	orphan := (t == nil || now-t.otherAt > floorTime) && g.speaker.spokeAt > g.speaker.otherAt
	if !orphan && (t == nil || !t.answers) || g.View.Head > (block+answeredBlocks)*packet.BlockSize || lead <= 0 {
		return
	}
	t = g.tallies.touch(now, block)
	if now-t.sparedAt > answerTime { // the listener may have missed the last spares, and with them their count
		spares = max(spares, t.spares+1)
	}
	t.owed, g.speaker.dueAt = max(t.owed, min(spares-t.spares, lead)), now
}

// speakMark saves the links from carrying every mark to every listener. While there are wishes it is repeated, with a promise of replays.
func (g *group) speakMark(now time.Duration) (due time.Duration) {
	s := &g.speaker
	if !s.hasFloor(now) {
		return control.Never
	}
	mark := g.Ledger.SignedMark()
	if !bytes.Equal(mark, s.mark) {
		s.marksOwed = markRepeats
	}
	promising := now < g.replayer.promiseUntil
	if s.marksOwed == 0 && !promising {
		return control.Never
	}
	gap := max(markGap, g.pace.timeOf(markFrames))
	if now >= s.markAt+gap {
		s.mark, s.markAt, s.marksOwed = append(s.mark[:0], mark...), now, max(s.marksOwed-1, 0)
		f := frame{kind: markFrame, block: g.Ledger.Missing(0) / packet.BlockSize, replays: noBlock, content: mark}
		if promising {
			f.replays = g.replayer.promiseFrom
		}
		if i := slices.IndexFunc(g.tallies, func(t *tally) bool { return g.news(t) > 0 }); i >= 0 {
			f.block = min(f.block, g.tallies[i].block)
		}
		g.sayPaced(now, &f)
	}
	return s.markAt + gap
}

func (s *speaker) heardMark(now time.Duration, mark []byte) {
	s.mark, s.markAt, s.marksOwed = append(s.mark[:0], mark...), now+markGap/2, 0 // so that the other's next comes first
}
