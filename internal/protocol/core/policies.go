package core

import (
	"fmt"
	"strings"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/baseline"
	"tidecast/internal/protocol/schedule/coded"
)

var policies = append([]schedule.Named{
	{Name: "coded", New: func(now time.Duration, config schedule.Config) schedule.Policy { return coded.New(now, config) }},
}, baseline.All...)

// Policies lists the schedulers, the default first.
func Policies() []string {
	names := make([]string, len(policies))
	for i, policy := range policies {
		names[i] = policy.Name
	}
	return names
}

// FindPolicy returns the scheduler of that name, or the default for none.
func FindPolicy(name string) (schedule.Named, error) {
	for _, policy := range policies {
		if name == "" || name == policy.Name {
			return policy, nil
		}
	}
	return schedule.Named{}, fmt.Errorf("no policy is called %q; the policies are %s", name, strings.Join(Policies(), ", "))
}
