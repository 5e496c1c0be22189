package cotout

import (
	"context"
	"time"

	"tidecast/internal/host/sleep"
)

// What is in a client's buffer cannot be taken back, and it will show that as fresh whenever it reads it.
// So it is sent mostAtOnce bytes, or one event, and no more until it has read them.
const mostAtOnce = 64 << 10

// stallTime is the least for which a live event waits for its client.
const stallTime = time.Second

// awaitUptake reports false if the client has read nothing for too long. A write shows nothing, since buffers hold minutes of events.
func awaitUptake(ctx context.Context, unread func() int, patience time.Duration) bool {
	const leastGap, mostGap = 200 * time.Microsecond, 50 * time.Millisecond
	movedAt := time.Now()
	for left := unread(); left > 0 && sleep.For(ctx, min(max(time.Since(movedAt)/4, leastGap), mostGap)); {
		before := left
		if left = unread(); left < before {
			movedAt = time.Now()
		} else if time.Since(movedAt) >= patience {
			return false
		}
	}
	return true
}
