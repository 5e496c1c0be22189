package bridge

import (
	"context"
	"fmt"
)

// The stream does not say who published an update, so a second broker's equal reading could pass for this session's.
// The bridges of one broker share a lease. Those of any other are refused it, and leave word of themselves in a lease that
// is named after the time, since asking about a lease takes it.

const (
	brokerLease = "mqtt-broker"
	// wordSeconds is the stretch of a post's uptime that each word of another broker stands for.
	wordSeconds = 10
)

func wordLease(s survey, ahead int) string {
	return fmt.Sprint("mqtt-other-broker-", int(s.status.Uptime)/wordSeconds+ahead)
}

// declareBroker comes before each time of sending. It reports whether this broker is the one with the lease.
func (t *turn) declareBroker(ctx context.Context, s survey) (isFirst bool) {
	if s.post == nil {
		return false
	}
	isFirst, _ = s.post.Lease(ctx, brokerLease, (&sessionNotes{Place: t.place(t.site)}).lease()) // no answer is a no
	for ahead := 0; !isFirst && ahead < 2; ahead++ {
		_, _ = s.post.Lease(ctx, wordLease(s, ahead), "other") // the next time is soon
	}
	return isFirst
}

// isOnlyBroker is false if another's bridge has lately been sending, or if the post does not say.
func (t *turn) isOnlyBroker(ctx context.Context, s survey) bool {
	if !t.declareBroker(ctx, s) {
		return false
	}
	noWord, _ := s.post.Lease(ctx, wordLease(s, 0), "first") // no answer is a no
	return noWord
}
