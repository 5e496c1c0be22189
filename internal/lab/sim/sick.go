package sim

import (
	"time"

	"tidecast/internal/lab/record"
)

// Starve lets a node run for only a share of each beat, between two times. The scenario must not pause it meanwhile.
func Starve(node int, from, until, beat time.Duration, share float64) []Action {
	actions := sickness(node, from, until)
	frozen := time.Duration((1 - share) * float64(beat))
	for at := from; at+frozen < until; at += beat {
		actions = append(actions,
			Action{at, func(s *Sim) { s.hosts[node].pause() }},
			Action{at + frozen, func(s *Sim) { defer s.hosts[node].catch(); s.hosts[node].resume() }})
	}
	return actions
}

// SlowCard has each sync of a node's disk take that long, between two times.
func SlowCard(node int, from, until, sync time.Duration) []Action {
	return append(sickness(node, from, until),
		Action{from, func(s *Sim) { s.hosts[node].disk.slowSync = sync }},
		Action{until, func(s *Sim) { s.hosts[node].disk.slowSync = 0 }})
}

func sickness(node int, from, until time.Duration) []Action {
	return []Action{
		{from, func(s *Sim) { s.hosts[node].record(record.Sick, "") }},
		{until, func(s *Sim) { s.hosts[node].record(record.Well, "") }},
	}
}
