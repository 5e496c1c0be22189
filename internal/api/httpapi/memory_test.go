package httpapi

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/mailbox"
)

func TestAStreamWaitsForMemoryAndGivesAllOfItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const free, size = 1 << 20, 10_000
		b := &budget{free: free}
		memory, _ := b.join(0, streamPatience)
		input := strings.NewReader(strings.Repeat(strings.Repeat("x", size)+"\n", 500))
		m := &meter{ctx: t.Context(), memory: memory, body: input, sizes: mailbox.New[int]()}
		read, open := 0, make(chan struct{}, 500)
		go func() {
			for range 300 {
				time.Sleep(time.Second)
				<-open
				m.accepted()
			}
		}()
		var failure error
		for _, err := range m.updates(apiwire.Lines) {
			if failure = err; err == nil {
				read++
				open <- struct{}{}
			}
			if len(open)*size > free+ownBytes {
				t.Fatalf("%d updates are open", len(open))
			}
		}
		if memory.leave(); read < 400 || !errors.Is(failure, errBusy) || b.free != free || b.requests != 0 {
			t.Errorf("read %d, ended with %v, and left %d bytes free", read, failure, b.free)
		}
	})
}

func TestRequestsPastTheLimitAreRefused(t *testing.T) {
	var b budget
	for i := range maxUploads + 1 {
		if _, err := b.join(0, 0); errors.Is(err, errBusy) != (i == maxUploads) {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}
