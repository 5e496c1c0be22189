//go:build !linux

package clock

import "time"

func asleep() time.Duration { return 0 }

func ThisMoment() Moment { return Moment{} }
