package core

import (
	"time"

	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/coded"
)

// Policy is a scheduler, and the governor that the post runs with it. The laboratory has the ones that lost.
type Policy struct {
	Name         string
	NewScheduler func(now time.Duration, config schedule.Config) schedule.Policy
	NewGovernor  func() admit.Governor
}

// Coded is the default policy.
var Coded = Policy{
	Name:         "coded",
	NewScheduler: func(now time.Duration, config schedule.Config) schedule.Policy { return coded.New(now, config) },
	NewGovernor:  admit.NewGovernor,
}
