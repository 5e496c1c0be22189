package backlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/promise"
	"tidecast/internal/protocol/ledger/fetch"
)

// lagging has a long gap, and a live run that has just joined the stream and is 10 s of its link behind.
func lagging(t *testing.T) (r *rig, history, live func()) {
	r = jumped(t, 640000)
	r.marked += 3000
	return r, r.readerAt(segment, 640000), func() { r.Live(r.Frontier()) }
}

func TestThePostHearsOfALongBacklogOnceLiveReadersHaveTheStream(t *testing.T) {
	r, history, live := lagging(t)
	r.shareLink(5*time.Second, 200, history, live)
	r.expectAwaited(0)
	r.shareLink(30*time.Second, 200, history, live)
	r.expectAwaited(640000 - segment)
}

func TestHistoryHasItsShareWhileTheLiveRunGainsOnTheStream(t *testing.T) {
	r, history, live := lagging(t)
	r.shareLink(promise.Settle, 280, history, live)
	if want := fmt.Sprint(fetch.Pressing, "@", segment); r.Pressing() || r.priorities()[0] != want {
		t.Errorf("after a minute with nothing it wants %v", r.priorities())
	}
}

func TestAReaderOfTheLatestIsNotJumpedOverForAShortWay(t *testing.T) {
	for ahead, jumps := range map[uint64]bool{2000: false, 60000: true} {
		r, _, live := lagging(t)
		r.Place()
		r.marked += ahead
		r.shareLink(5*time.Second, 280, live)
		frontier := r.Frontier()
		if r.Live(frontier + ahead); (r.Frontier() > frontier) != jumps {
			t.Errorf("for a reader that is %d ahead, the run has gone from %d to %d", ahead, frontier, r.Frontier())
		}
	}
}

func TestALiveReaderThatIsJumpedOverGoesBeforeALongBacklog(t *testing.T) {
	r, history, live := lagging(t)
	r.shareLink(promise.Settle, 200, history, live)
	left, to := r.Frontier(), (r.Frontier()/block+20)*block
	r.marked = to
	r.Live(to)
	r.shareLink(10*time.Second, 200, history, r.readerAt(left, to))
	r.expectAwaited(to - left)
	if wants := r.priorities(); r.Pressing() || !slices.Contains(wants, fmt.Sprint(fetch.Usual, "@", left)) || slices.Contains(wants, fmt.Sprint(fetch.Usual, "@", segment)) {
		t.Errorf("pressing is %t, and it wants %v", r.Pressing(), wants)
	}
	if wait := r.Backlog.Waiting(); wait.First != segment+1 || wait.OutOfReach {
		t.Errorf("the status tells of %+v", wait)
	}
}

// The node takes in 300 packets a second.
func TestSkippedHistoryGoesBeforeTheStreamOnlyOnLinksWithRoom(t *testing.T) {
	for goodput, goesFirst := range map[float64]bool{310: false, 600: true} {
		r := newRig(t)
		r.link.Goodput, r.marked = goodput, 64000
		r.Skip(64000)
		r.put(64000, 64000+block)
		r.run(20*time.Second, 300, func() { r.Live(r.Frontier()) })
		if wants := r.priorities(); slices.Contains(wants, fmt.Sprint(fetch.Pressing, "@", 64000-block)) != goesFirst {
			t.Errorf("on links of %v it wants %v", goodput, wants)
		}
	}
}
