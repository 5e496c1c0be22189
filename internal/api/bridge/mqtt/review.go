package mqtt

import (
	"context"
	"sync"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// lastReader is who has read the session since this folder took the readings that it holds.
type lastReader int

const (
	thisFolder lastReader = iota
	// unknownReader is for a broker that has no claim, or cannot be reached.
	unknownReader
	anotherFolder
)

// reviewPatience is how long what waits is held for the broker's word.
const reviewPatience = 2 * time.Second

// review keeps what waits from the mesh while another folder's bridge may have had the session. That one
// may have published the same readings, and newer ones.
type review struct {
	outbox *bridge.Outbox

	mu sync.Mutex
	// due is what was held when the doubt arose, and isHeard says that the broker or the post has since been asked.
	due     []*bridge.Message
	isHeard bool
	// was is the answer for those, and since that for all the time since the session was last opened.
	was, since lastReader

	isSending bool
}

// begin is for a start, and for the loss of the post.
func (v *review) begin() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.due, v.isHeard = v.held(), v.was == anotherFolder
}

func (v *review) held() []*bridge.Message {
	v.outbox.Lock()
	defer v.outbox.Unlock()
	return v.outbox.AllHeld()
}

func (v *review) hear(was lastReader) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if was == anotherFolder && v.since != anotherFolder {
		v.due, v.was = v.held(), was
	}
	v.was, v.since, v.isHeard = max(v.was, min(was, unknownReader)), max(v.since, was), true
}

// giveUp is only for what waits. The session is never read before the broker's word has come.
func (v *review) giveUp() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.was, v.isHeard = max(v.was, unknownReader), true
}

// open comes before the session is read, and says who has read it meanwhile.
func (v *review) open() (since lastReader) {
	v.mu.Lock()
	defer v.mu.Unlock()
	since, v.since = v.since, thisFolder
	return since
}

// isAwaited is false if nothing depends on the broker's word.
func (v *review) isAwaited() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.isHeard && len(v.due) > 0
}

// maySend follows each survey. The outbox ends its streams when it is false, and only then may their offers change.
func (v *review) maySend(ctx context.Context, s bridge.Survey, hasLease bool) bool {
	for began := time.Now(); hasLease && v.isAwaited() && sleep.For(ctx, bridge.SaveGap); {
		if time.Since(began) > reviewPatience {
			v.giveUp()
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	isClear := len(v.due) == 0 || v.isHeard && v.was == thisFolder
	if !isClear && (!v.isHeard || v.isSending || !s.Status.Accepting || !v.outbox.MarkOvertaken(ctx, s, subjectPrefix, v.due, v.was == anotherFolder)) {
		v.isSending = false
		return false
	}
	v.due, v.was, v.isSending = nil, thisFolder, true
	return true
}
