package history

import "time"

// clockSlack covers the rounding of a time to milliseconds. The nodes and the audit share one clock.
const clockSlack = 5 * time.Millisecond

// taking is an update under the cursor that a post first gave it.
type taking struct {
	update int
	cursor Cursor
}

// checkMarks holds what a reader was told about each update beside its bytes. Stamps has the time first given for each.
func (c *checker) checkMarks(reading *Reading, stamps map[taking]Time) {
	for _, event := range reading.Events {
		if event.Notice || event.Update == Foreign {
			continue
		}
		update := &c.Updates[event.Update]
		if event.Urgent != update.Urgent {
			c.breach("marks/urgent", "%s got number %d with urgent %v, which is not how it was published", reading.Name, event.Cursor.Seq, event.Urgent)
		}
		// A recovered update keeps the time of its origin.
		taken, latest := event.Cursor, event.At
		if event.Recovered {
			taken = event.Origin
		}
		for _, attempt := range update.Attempts {
			if attempt.Verdict == Accepted && attempt.Cursor == taken {
				latest = min(latest, attempt.Ended)
			}
		}
		if event.Stamp < update.Offered-clockSlack || event.Stamp > latest+clockSlack {
			c.breach("marks/time", "%s got number %d with the time %v, but the post took it between %v and %v", reading.Name, event.Cursor.Seq, event.Stamp, update.Offered, latest)
		}
		if first, ok := stamps[taking{event.Update, taken}]; !ok {
			stamps[taking{event.Update, taken}] = event.Stamp
		} else if first != event.Stamp {
			c.breach("marks/time", "%s got number %d with the time %v, and another reader with %v", reading.Name, event.Cursor.Seq, event.Stamp, first)
		}
	}
}

// checkOrders needs each urgent update of one packet to reach a current reader within the promised delay, counted from
// its first offer whatever else waits at the post.
func (c *checker) checkOrders(who string, view []Event) {
	for id := range c.Updates {
		update := &c.Updates[id]
		if !update.Urgent || update.Packets() > 1 || update.Offered < c.Settled+Settling || update.Offered > c.End {
			continue
		}
		index, delivered := c.place[id]
		if !delivered || index >= len(view) {
			c.breach("delay/urgent", "%s never got the urgent update %d", who, id)
			continue
		}
		delay := view[index].At - update.Offered
		if c.Speed.Urgent = max(c.Speed.Urgent, delay); delay >= mostDelay {
			c.breach("delay/urgent", "%s got the urgent update %d after %v", who, id, delay)
		}
	}
}
