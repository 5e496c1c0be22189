// Package drill holds only tests. They follow docs/operating/runbook.md word for word on real processes, and
// take the figures at its end in the simulator.
package drill
