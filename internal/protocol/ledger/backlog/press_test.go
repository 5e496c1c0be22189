package backlog

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/promise"
	"tidecast/internal/protocol/ledger/fetch"
)

func TestHistoryGivesWayToALiveReaderThatStaysAndNotToOneThatPasses(t *testing.T) {
	r := jumped(t, 64000)
	history, live := r.readerAt(segment, 64000), func() { r.Live(r.Frontier()) }
	r.run(20*time.Second, 280, history)
	for range 5 {
		if r.run(2*time.Second, 280, history, live); !r.Pressing() {
			t.Fatal("a visit of 2 s has taken the links from history")
		}
		r.run(time.Second, 280, history)
	}
	if r.run(staleStay+lookGap, 280, history, live); r.Pressing() {
		t.Error("a reader at the end of the run is still held up")
	}
	r.run(20*time.Second, 280, history)
	r.Live(r.marked)
	if r.run(promise.Delay, 280, history, live); r.Pressing() {
		t.Error("a reader of the latest is still held up")
	}
}

func TestAReaderOfHistoryHasItsShareOfALinkThatIsSlowerThanTheStream(t *testing.T) {
	r := jumped(t, 640000)
	at := uint64(segment)
	readers := []func(){func() { r.readerAt(at, 640000)() }, func() { r.Live(r.Frontier()) }}
	r.shareLink(promise.Settle, 400, readers...)
	for range 100 {
		r.fetched += 100 // pages of the state, which are of no use to that reader
		if r.shareLink(lookGap, 400, readers...); r.priorities()[0] == fmt.Sprint(fetch.Pressing, "@", at) {
			r.put(at, at+block)
			r.Advanced(at, at+block, at+block)
			r.fetched, at = r.fetched+block, at+block
		}
	}
	if share := float64(at-segment) / (100 * 300); share < 0.06 || share > 0.08 {
		t.Errorf("it has %.3f of the link", share)
	}
}

func TestOnlyAReaderThatGivesWayAndIsSlowerThanTheStreamIsOutrun(t *testing.T) {
	for _, c := range []struct {
		pace         uint64
		live, outrun bool
	}{{200, true, true}, {100, true, false}, {200, false, false}} {
		r := jumped(t, 640000)
		readers := []func(){r.readerAt(segment, 640000)}
		if c.live {
			readers = append(readers, func() { r.Live(r.Frontier()) })
		}
		r.shareLink(10*time.Second, c.pace, readers[1:]...)
		r.shareLink(promise.Settle, c.pace, readers...)
		if n, outrun := r.Outrun(); outrun != c.outrun || outrun && n != segment {
			t.Errorf("%+v: outrun is %t, at %d", c, outrun, n)
		}
		r.shareLink(readerLife+lookGap, c.pace)
		if _, outrun := r.Outrun(); outrun {
			t.Errorf("%+v: the log is kept for a reader that has gone", c)
		}
	}
}
