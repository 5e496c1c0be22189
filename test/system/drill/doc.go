// Package drill holds only tests. They follow docs/operating/drill.md word for word on real processes, hold
// docs/operating/runbook.md to the same commands, and take some figures for operators in the simulator.
package drill
