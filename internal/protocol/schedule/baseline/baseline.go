// Package baseline has the designs that lost, which the default scheduler is measured against. They keep
// every packet and mend every loss, so what they lack in rate or delay comes from their rule alone.
// No site should choose one: journal/three-failures.md has what each costs.
package baseline

import (
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/baseline/internal/classes"
)

// All are the baselines.
var All = []schedule.Named{
	inClasses("classes", classes.Count), inClasses("one-class", 1),
	pushing("push", Oldest), pushing("push-random", Random), pushing("plain", Plain),
}

func inClasses(name string, count int) schedule.Named {
	return schedule.Named{Name: name, New: func(now time.Duration, config schedule.Config) schedule.Policy {
		return classes.New(now, config, count)
	}}
}

func pushing(name string, rule Rule) schedule.Named {
	return schedule.Named{Name: name, New: func(_ time.Duration, config schedule.Config) schedule.Policy { return New(config, rule) }}
}
