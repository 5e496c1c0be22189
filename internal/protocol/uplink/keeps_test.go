package uplink

import "slices"

// Keeps reports that the node has reports of that urgency which it has yet to see in the stream.
func (u *Uplink) Keeps(urgent bool) bool {
	return slices.ContainsFunc(u.custody.queues, func(q *queue) bool { return q.Urgent == urgent && len(q.reports) > 0 })
}
