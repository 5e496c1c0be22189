package clock

import "time"

// Moment can be saved. It is a time since the device started, so no change of the time of day alters it.
type Moment struct {
	Boot   string        `json:"boot"`
	Uptime time.Duration `json:"uptime_ns"`
}

// Age is 0 where it is not known, as when the device has restarted since.
func (m Moment) Age() time.Duration {
	if now := ThisMoment(); now.Boot != "" && now.Boot == m.Boot {
		return max(now.Uptime-m.Uptime, 0)
	}
	return 0
}
