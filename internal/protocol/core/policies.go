package core

import (
	"fmt"
	"strings"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/baseline"
	"tidecast/internal/protocol/schedule/classes"
	"tidecast/internal/protocol/schedule/coded"
)

type newPolicy func(now time.Duration, config schedule.Config) schedule.Policy

var policies = []struct {
	name string
	new  newPolicy
}{
	{"coded", func(now time.Duration, config schedule.Config) schedule.Policy { return coded.New(now, config) }},
	{"classes", inClasses(classes.Count)},
	// Baselines, kept to be measured against.
	{"one-class", inClasses(1)},
	{"push", pushing(baseline.Oldest)},
	{"push-random", pushing(baseline.Random)},
	{"plain", pushing(baseline.Plain)},
}

func inClasses(count int) newPolicy {
	return func(now time.Duration, config schedule.Config) schedule.Policy {
		return classes.New(now, config, count)
	}
}

func pushing(rule baseline.Rule) newPolicy {
	return func(_ time.Duration, config schedule.Config) schedule.Policy { return baseline.New(config, rule) }
}

// Policies lists the schedulers, the default first.
func Policies() []string {
	names := make([]string, len(policies))
	for i, policy := range policies {
		names[i] = policy.name
	}
	return names
}

func findPolicy(name string) (newPolicy, error) {
	for _, policy := range policies {
		if name == "" || name == policy.name {
			return policy.new, nil
		}
	}
	return nil, fmt.Errorf("no policy is called %q; the policies are %s", name, strings.Join(Policies(), ", "))
}
