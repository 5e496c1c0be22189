package cotout

import "time"

// stallTime is how long a client may read nothing before it is sent no more. What is in its buffer cannot be
// taken back, and it will show that as fresh whenever it reads it.
const stallTime = time.Second

// uptake follows how much a client has read of what it was sent. A write shows nothing, since buffers hold minutes of events.
type uptake struct {
	sent, read int
	movedAt    time.Time
}

// stalledFor is how long the client has left all of some bytes unread.
func (u *uptake) stalledFor(now time.Time, unread int) time.Duration {
	if read := u.sent - unread; unread == 0 || read > u.read || u.movedAt.IsZero() {
		u.read, u.movedAt = read, now
	}
	return now.Sub(u.movedAt)
}
