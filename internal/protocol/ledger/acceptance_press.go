package ledger

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

// Batches and rounds set what the stream costs in signatures, wake-ups and writes to flash. A batch is
// one signature and one sync at the post. A round is a batch marked as prompt, and brings a sync at
// each witness, a mark, and a sync of that. journal/batches-and-rounds.md has the figures.
const (
	// batchGap is the least time between batches, unless a block is full or a publisher waits on an idle post.
	batchGap = 33 * time.Millisecond
	// roundGap is the least time between rounds that no publisher waits for.
	roundGap = 3*batchGap - batchGap/2
	// roundPatience is how long a batch waits for a round to cover it, before one is made without.
	roundPatience = 4 * batchGap
	// A packet costs a frame of air however empty it is, and each batch may end with one that has room left. Under tightPace
	// those would take half of the pace or more, so such a packet waits up to fillPatience to be filled.
	tightPace    = 2 * float64(time.Second) / float64(batchGap)
	fillPatience = 250 * time.Millisecond
	// A feed of busyFeed updates a second that shrinks to half or less makes so few packets that tablets would spend more on
	// waking for them than on the packets. Its batches wait for fullBatch packets, or for fillPatience.
	busyFeed, fullBatch = 100, 6
)

// position is a length of the log, in both of its units.
type position struct{ packets, updates uint64 }

// press turns offers into packets. A packet is numbered, then signed, then synced and released to the
// scheduler, then covered by the high-water record, and only then may it be marked.
type press struct {
	head      position       // of all that is numbered
	unsigned  [][]byte       // the packets before head that wait for the disk to be free
	packer    *packet.Packer // at the last packet
	startedAt time.Duration  // when that was begun
	awaited   bool           // a publisher waits for an update in unsigned, or one is urgent
	digest    *packet.Digest
	released  uint64
	highWater uint64 // as durable

	packetRate, updateRate, compressedRate meter
	mayCompress                            bool // the last packet
	dense                                  bool // a busy feed is shrinking well

	syncing, saving       bool
	flushedAt, promptedAt time.Duration
	restUntil             time.Duration // after a failure
}

func newPress(now time.Duration, start position, digest *packet.Digest, packer *packet.Packer) press {
	return press{
		head: start, digest: digest, packer: packer, released: start.packets, highWater: start.packets,
		flushedAt: now - batchGap, promptedAt: now - roundGap,
	}
}

// unsignedPacket is packet n if it waits for its batch, and otherwise nil.
func (l *acceptance) unsignedPacket(n uint64) []byte {
	if p := l.post; p != nil && n >= p.digest.Next() && n < p.head.packets {
		return p.unsigned[n-p.digest.Next()]
	}
	return nil
}

// flush signs and syncs the packets made since the last sync, as one batch.
func (l *acceptance) flush(now time.Duration) {
	p := l.post
	if now < p.restUntil {
		return
	}
	if packets, _ := p.receipts.agreed(held); packets > p.highWater {
		l.raiseHighWater(now)
	}
	// A batch that queued behind a save would miss all that is admitted meanwhile.
	if p.syncing || p.saving || p.released == p.head.packets {
		return
	}
	// Publishers that wait share rounds, back to back, so that several never get less than one alone.
	hurry := p.awaited && p.confirmed.packets == p.released
	if due := p.flushedAt + batchGap; now < due && !hurry && len(p.unsigned) < packet.BlockSize {
		p.reviewBy(due)
		return
	}
	if due := p.flushedAt + fillPatience; now < due && p.dense && !p.awaited && len(p.unsigned) <= fullBatch {
		p.reviewBy(due)
		return
	}
	batch := p.unsigned
	if due := p.startedAt + fillPatience; now < due && p.pace < tightPace && !p.awaited && p.packer.Open() {
		p.reviewBy(due)
		if batch = batch[:len(batch)-1]; len(batch) == 0 && p.released == p.digest.Next() {
			return
		}
	} else {
		p.packer.Close()
	}
	kind := plainBatch
	if len(batch) > 0 && (p.awaited || now >= p.promptedAt+roundGap) {
		if kind, p.promptedAt = promptBatch, now; p.awaited {
			kind = awaitedBatch
		}
		packet.Prompt(batch[len(batch)-1])
	}
	if l.wallClock != nil {
		at := l.wallClock()
		for _, raw := range batch {
			packet.Stamp(raw, at)
		}
	}
	p.flushedAt, p.awaited = now, false
	for rest := batch; len(rest) > 0; {
		n := p.digest.Next()
		run := rest[:min(len(rest), leftOfBlock(n))]
		p.digest.SignRun(run, l.postSecret(l.term.Term))
		for i, raw := range run {
			l.log.Put(now, n+uint64(i), raw)
		}
		made, _ := packet.Parse(run[len(run)-1])
		p.ends, rest = append(p.ends, batchEnd{position{p.digest.Next(), made.Through()}, now, plainBatch}), rest[len(run):]
	}
	if kind != plainBatch {
		p.ends[len(p.ends)-1].kind = kind
	}
	p.unsigned, p.syncing = slices.Delete(p.unsigned, 0, len(batch)), true
	end := p.digest.Next()
	l.log.Sync(now, func(now time.Duration, err error) {
		if p.syncing = false; l.post != p {
			return
		}
		if err != nil || l.log.Unsynced(p.released) < end {
			p.restUntil = now + diskRetry
			p.reviewBy(now)
			return
		}
		l.clerk.noteReleased(now, p.released, end)
		if p.released = end; kind != plainBatch {
			l.raiseHighWater(now) // while the packets travel, so that their mark need not wait for it
		}
		l.flush(now)
	})
}

// leftOfBlock counts the packets from n to the end of its block.
func leftOfBlock(n uint64) int { return packet.BlockSize - int(n%packet.BlockSize) }

// inRound reports whether the disk is busy with the post's or a witness's part in acceptance.
func (l *acceptance) inRound() bool {
	return l.witness.busy || l.post != nil && (l.post.syncing || l.post.saving)
}

// raiseHighWater records the log's length apart from the log, so that a later start can tell a
// damaged end from a torn one.
func (l *acceptance) raiseHighWater(now time.Duration) {
	p := l.post
	if p.saving || p.highWater == p.released || now < p.restUntil {
		return
	}
	p.saving = true
	end := p.released
	l.state.HighWater = end
	if len(l.neighbours) > 0 {
		l.state.Neighbours = l.neighbourIDs()
	}
	l.saveState(func(now time.Duration, err error) {
		if p.saving = false; l.post != p {
			return
		}
		if err != nil {
			p.restUntil = now + diskRetry
			p.reviewBy(now)
			return
		}
		p.highWater = end
		l.tally(now)
	})
}

func (l *acceptance) sendable() uint64 {
	if l.post == nil {
		return math.MaxUint64
	}
	return l.post.released
}
