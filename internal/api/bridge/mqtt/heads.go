package mqtt

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// The folder has each queue's toldHead, so that a bridge which restarts along with its broker can tell that this has gone back.

const (
	headsSuffix = ".heads"
	// headsGap is well within the time between a broker's saves.
	headsGap = time.Second
)

func (t *turn) headsFile() string { return groupOf(t.place(t.site), t.chosen.session) + headsSuffix }

// savedHeads goes by the queues' names.
func (t *turn) savedHeads() (heads map[string]uint64) {
	content, _, _ := readSmallFile(t.Bridge, t.headsFile())
	_ = json.Unmarshal(content, &heads) // without them it can only warn of less
	return heads
}

// keepSavingHeads saves them once more when ctx ends.
func (t *turn) keepSavingHeads(ctx context.Context) {
	for saved, running := t.savedHeads(), true; running; {
		running = sleep.For(ctx, headsGap)
		heads := map[string]uint64{}
		t.outbox.Lock()
		for _, q := range t.queues {
			heads[q.session] = q.toldHead
		}
		t.outbox.Unlock()
		content, _ := json.Marshal(heads) // this type always encodes
		if name := t.headsFile(); !maps.Equal(heads, saved) && t.ReplaceFile(name, bridge.AppendRecord(nil, name, content)) == nil {
			saved = heads // the outbox tells of a disk that fails
		}
	}
}
