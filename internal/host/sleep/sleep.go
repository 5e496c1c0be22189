// Package sleep lets a goroutine wait for a time, and wake another that waits on a channel.
package sleep

import (
	"context"
	"time"
)

// For waits that long, or until ctx ends. It reports false if ctx has ended.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// Wake signals a channel unless it is full.
func Wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}
