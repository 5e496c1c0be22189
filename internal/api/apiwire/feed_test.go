package apiwire

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestFeedReadsFarAheadOnlyOfSmallUpdates(t *testing.T) {
	for size, want := range map[int]int{100: 512, 1 << 20: 32} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			body := make([]byte, size)
			bodies, _ := Feed(ctx, func(yield func([]byte, error) bool) {
				for ctx.Err() == nil && yield(body, nil) {
				}
			})
			if time.Sleep(time.Second); len(bodies) != want {
				t.Errorf("%d updates of %d bytes wait", len(bodies), size)
			}
			cancel()
			for range bodies {
			}
		})
	}
}
