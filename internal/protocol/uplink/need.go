package uplink

import "slices"

// Allowed implements ledger.Reports.
func (u *Uplink) Allowed() bool { return u.config.Allowed }

// Keeps implements ledger.Reports.
func (u *Uplink) Keeps(urgent bool) bool {
	return slices.ContainsFunc(u.custody.queues, func(q *queue) bool { return q.Urgent == urgent && len(q.reports) > 0 })
}
