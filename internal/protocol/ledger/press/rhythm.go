package press

import "time"

const (
	// lumpTime is how long the mesh may take, at the pace, over the packets that have been let gather. Admission lets twice that in at once.
	lumpTime = 10 * time.Millisecond
	// readingTime is how long before a batch its updates are to be offered. It covers a late timer.
	readingTime = 4 * time.Millisecond
)

// gathering is how long the stream takes to make a lump, up to a round.
func (p *Press) gathering() time.Duration {
	return time.Duration(min(float64(lumpTime)*p.pace/max(p.packetRate.rate, 1), float64(roundBatches*batchGap)))
}

// nextBatch is when a batch that nobody waits for is due, and the gap to the one after. Readers get updates by the round, and the batches
// between only give radios an early start. A mesh that carries a whole round as one lump is spared them.
func (p *Press) nextBatch() (due, gap time.Duration) {
	if round := roundBatches * batchGap; p.pace > fasterThanRadio && p.gathering() == round && !p.awaited {
		return p.promptedAt + round, round
	}
	return p.flushedAt + batchGap, batchGap
}

// Slack is how long streamed updates can be left with their publisher from now on, and still make the batch that they would have.
func (p *Press) Slack(now time.Duration) time.Duration {
	if now < p.hurriedUntil {
		return 0
	}
	due, gap := p.nextBatch()
	if due -= readingTime; due <= now && p.dense { // its batch may have been put off
		due = now + gap
	} else if due <= now {
		due += gap
	}
	slack := min(due-now, p.gathering())
	if slack.Seconds()*p.updateRate.rate < 2 { // its end would be one more wake-up
		return 0
	}
	return slack
}
