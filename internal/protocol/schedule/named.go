package schedule

import "time"

// Named is a scheduler that --policy can choose.
type Named struct {
	Name string
	New  func(now time.Duration, config Config) Policy
}
