package press

import (
	"testing"
	"time"

	"tidecast/internal/testkit/ledgertest"
)

const cable = 12_000 // packets a second

// flow is what came of a stream, after its first second.
type flow struct {
	batches, offers int
	longestWait     time.Duration // from an update's making until its release
}

// stream makes 500 full updates a second for 4 s. With heedsSlack it keeps them back for as long as the press says that it may.
func (s *shop) stream(pace float64, heedsSlack bool) (f flow) {
	const gap = 2 * time.Millisecond
	var offerAt time.Duration
	for start := s.Now; s.Now-start < 4*time.Second; {
		if s.Now-start == time.Second {
			f, s.released = flow{}, nil
		}
		if s.waiting = append(s.waiting, ledgertest.Capacity); s.Now >= offerAt {
			f.offers++
			if s.admit(pace); heedsSlack {
				offerAt = s.Now + s.press.Slack(s.Now)
			}
		}
		s.run(gap)
		f.longestWait = max(f.longestWait, s.Now-start-time.Duration(s.press.Released)*gap)
	}
	f.batches = len(s.released)
	return f
}

func TestOnlyAMeshThatCarriesARoundAtOnceGetsOneBatchForEach(t *testing.T) {
	for pace, gap := range map[float64]time.Duration{ample: batchGap, 3000: batchGap, cable: roundBatches * batchGap} {
		f, want := newShop(t).stream(pace, false), int(3*time.Second/gap)
		if f.batches < want || f.batches > want+1 || f.longestWait > gap+time.Millisecond {
			t.Errorf("at a pace of %v got %+v, want a batch every %v", pace, f, gap)
		}
	}
}

func TestUpdatesThatUseTheirSlackMissNoBatch(t *testing.T) {
	for _, pace := range []float64{ample, cable} {
		eager, lazy := newShop(t).stream(pace, false), newShop(t).stream(pace, true)
		if lazy.longestWait > eager.longestWait+readingTime || lazy.offers > 3*lazy.batches {
			t.Errorf("at a pace of %v got %+v with slack, and %+v without", pace, lazy, eager)
		}
	}
}

func TestThereIsNoSlackWhileAPublisherWaits(t *testing.T) {
	s := newShop(t)
	s.stream(cable, false)
	s.awaited = true
	s.admit(cable, 1)
	if s.run(batchGap); s.press.Released != s.press.Head.Packets || s.press.Slack(s.press.flushedAt) != 0 {
		t.Errorf("it has released %d of %v, with a slack of %v", s.press.Released, s.press.Head, s.press.Slack(s.press.flushedAt))
	}
}
