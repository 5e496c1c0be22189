package link

import (
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

func TestOutboxResendsOnlyTheLatest(t *testing.T) {
	var o Outbox
	load := func(frame uint64) string {
		messages, _ := o.Load(nil, 100, frame)
		r := wire.NewReader(messages)
		_, body := r.Message()
		return string(body)
	}
	o.Put(0, 1, 7, []byte("old"), control.Soon)
	if got := load(1); got != "old" {
		t.Fatalf("frame 1 has %q", got)
	}
	o.Put(0, 1, 7, []byte("new"), control.Idle)
	o.Settle(1, Arrived)
	if got := load(2); got != "new" {
		t.Fatalf("frame 2 has %q", got)
	}
	o.Settle(2, Lost)
	if got := load(3); got != "new" || o.Count(1) != 1 {
		t.Fatalf("frame 3 has %q, with %d waiting", got, o.Count(1))
	}
	o.Settle(3, Arrived)
	if got := load(4); got != "" || o.Count(1) != 0 {
		t.Fatalf("frame 4 has %q, with %d waiting", got, o.Count(1))
	}
}
