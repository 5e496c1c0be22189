package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Result is the judgement of a record.
type Result struct {
	// Breaches has what went wrong, by the name of the check.
	Breaches map[string][]string
	// Accepted, Retried and Recovered count updates; Notices counts what readers were told of branches.
	Accepted, Retried, Recovered, Notices int
	// Speed is nil if the run was too short to judge rate and delay.
	Speed *Speed
}

type checker struct {
	Record
	Result
	// stream is the longest view of any reader, which all else must agree with.
	stream []Event
	// place is where each update first stands in the stream.
	place map[int]int
	// moved is the packets that each update gains or gives up, for long ones that took turns with it.
	moved map[int]float64
}

// Check holds a record against every promise.
func Check(record *Record) Result {
	c := &checker{Record: *record, Result: Result{Breaches: map[string][]string{}}, place: map[int]int{}}
	for _, reading := range c.Readings {
		if view, _ := reading.View(); len(view) > len(c.stream) {
			c.stream = view
		}
	}
	c.checkStream()
	c.Readings = slices.Clone(c.Readings)
	for _, late := range c.Late {
		c.joinLate(late)
	}
	stamps := map[taking]Time{}
	for _, reading := range c.Readings {
		c.checkDeliveries(reading)
		c.checkMarks(reading, stamps)
		c.checkView(reading)
	}
	for id := range c.Updates {
		c.checkAttempts(id)
	}
	for _, outage := range c.Outages {
		for _, reading := range c.Readings {
			if lacked := c.Lacked(reading, outage.To); lacked > 0 {
				c.breach("eventual/post-down", "%s lacked %d updates at %v, with the post down since %v", reading.Name, lacked, outage.To, outage.From)
			}
		}
	}
	c.checkClaims()
	c.checkSpeed()
	for _, surprise := range c.Surprises {
		c.breach("operation", "%s", surprise)
	}
	return c.Result
}

func (c *checker) breach(check, format string, args ...any) {
	c.Breaches[check] = append(c.Breaches[check], fmt.Sprintf(format, args...))
}

func (c *checker) checkStream() {
	latest := map[string]int{}
	for index, event := range c.stream {
		if event.Update == Foreign {
			continue
		}
		if earlier, again := c.place[event.Update]; again {
			c.breach("prefix/once", "update %d is both number %d and number %d", event.Update, earlier+1, index+1)
			continue
		}
		c.place[event.Update] = index
		if event.Recovered {
			c.Recovered++
			if !c.MayBranch && !c.isFromATail(event) {
				c.breach("prefix/branch", "number %d is flagged as recovered, with no cause for a branch", index+1)
			}
			c.checkOrigin(event)
			continue
		}
		sequence := c.Updates[event.Update].Sequence
		if event.Update < latest[sequence] {
			c.breach("prefix/order", "update %d of %s comes after update %d", event.Update, sequence, latest[sequence])
		}
		latest[sequence] = event.Update
	}
}

// isFromATail reports that a post which was replaced had left a recovered update unanswered. Nobody can have read it
// under its first number, since that reader would need a notice.
func (c *checker) isFromATail(event Event) bool {
	attempts := c.Updates[event.Update].Attempts
	return c.TakesOver && slices.ContainsFunc(attempts, func(a Attempt) bool { return a.Verdict == Unknown }) &&
		!slices.ContainsFunc(attempts, func(a Attempt) bool { return a.Verdict == Accepted && a.Cursor.Seq != event.Cursor.Seq })
}

// joinLate gives a reader from `latest` what it chose to pass over, so that from there on it is judged as any other.
func (c *checker) joinLate(late *LateReading) {
	if len(late.Events) == 0 {
		c.breach("prefix/latest", "%s got nothing", late.Name)
		return
	}
	passed := c.stream[:min(max(late.Events[0].Cursor.Seq-1, 0), len(c.stream))]
	for i, event := range passed {
		if event.Update != Foreign && c.Updates[event.Update].Offered > late.Answered+newsTime {
			c.breach("prefix/latest", "%s began at %v, and passed over number %d, which was offered long after", late.Name, late.Answered, i+1)
		}
	}
	whole := late.Reading
	whole.Events = slices.Concat(passed, late.Events)
	c.Readings = append(c.Readings, &whole)
}

func (c *checker) checkOrigin(event Event) {
	if event.Origin.Seq == 0 || c.inStream(event.Origin) {
		c.breach("prefix/origin", "number %d is said to be recovered from %v", event.Cursor.Seq, event.Origin)
		return
	}
	for _, attempt := range c.Updates[event.Update].Attempts {
		old := attempt.Cursor
		if attempt.Verdict == Accepted && old.Term != "" && old != event.Cursor && old != event.Origin {
			c.breach("prefix/origin", "number %d was accepted as %v, but is said to be recovered from %v", event.Cursor.Seq, old, event.Origin)
		}
	}
}

// crossing is the most that the post's word may take to reach a node, which its staleness does not count.
const crossing = 5 * time.Second

// checkClaims holds each node to its word that it had everything. Across a branch there are two posts to mean.
func (c *checker) checkClaims() {
	if c.MayBranch {
		return
	}
	// soonest is when the first of the updates after each number was accepted.
	soonest := make([]Time, len(c.stream)+1)
	soonest[len(c.stream)] = math.MaxInt64
	for index, event := range slices.Backward(c.stream) {
		soonest[index] = soonest[index+1]
		if event.Update != Foreign {
			if attempt, ok := c.Updates[event.Update].Acceptance(); ok {
				soonest[index] = min(soonest[index], attempt.Ended)
			}
		}
	}
	for _, claim := range c.Claims {
		if lacked := soonest[min(claim.Delivered, len(c.stream))]; lacked < claim.At-claim.Stale-crossing {
			c.breach("status/stale", "at %v node %d gave a staleness of %v, but lacked an update accepted at %v", claim.At, claim.Node, claim.Stale, lacked)
		}
	}
}

func (c *checker) checkDeliveries(reading *Reading) {
	last := 0
	for _, event := range reading.Events {
		switch {
		case event.Notice:
			c.Notices++
			if !c.MayBranch || event.Cursor.Seq >= last {
				c.breach("prefix/branch", "%s at %d got a needless notice to resume after %d at %v", reading.Name, last, event.Cursor.Seq, event.At)
			}
		case event.Cursor.Seq != last+1:
			c.breach("prefix/consecutive", "%s got %d after %d at %v", reading.Name, event.Cursor.Seq, last, event.At)
		case event.Update == Foreign:
			c.breach("prefix/bytes", "%s got bytes that nobody published as number %d", reading.Name, event.Cursor.Seq)
		case !c.onThreeDisks(event.Update, event.At):
			c.breach("prefix/three-disks", "%s got update %d at %v; synced: %v", reading.Name, event.Update, event.At, c.Updates[event.Update].Synced)
		}
		last = event.Cursor.Seq
	}
}

func (c *checker) checkView(reading *Reading) {
	view, undone := reading.View()
	for index, event := range view {
		if event.Update != c.stream[index].Update {
			c.breach("prefix/agreement", "%s has update %d as number %d, and another reader update %d", reading.Name, event.Update, index+1, c.stream[index].Update)
			break
		}
	}
	for _, u := range undone {
		if c.inStream(u.First.Cursor) && !c.mustStartAfresh(u) {
			c.breach("prefix/branch", "%s was told to undo number %d, which stands", reading.Name, u.First.Cursor.Seq)
		}
	}
	if len(view) < len(c.stream) {
		c.breach("eventual", "%s ends at %d of %d", reading.Name, len(view), len(c.stream))
	}
}

// newsTime is how long after a heal or a start a node has heard of the others' terms, and of their newest update.
const newsTime = 10 * time.Second

// mustStartAfresh reports whether a reader took its cursor to a node that cannot have heard of its
// term, and so cannot know the fork.
func (c *checker) mustStartAfresh(u Undoing) bool {
	unheard := !slices.Contains(c.Stranded, u.Notice.Node) && u.Notice.At < c.Healed+newsTime
	return unheard && u.First.Cursor.Seq == 1 && !slices.ContainsFunc(c.stream, func(e Event) bool { return e.Cursor.Term == u.Last.Cursor.Term })
}

func (c *checker) inStream(cursor Cursor) bool {
	return cursor.Seq >= 1 && cursor.Seq <= len(c.stream) && c.stream[cursor.Seq-1].Cursor == cursor
}

func (c *checker) onThreeDisks(id int, by Time) bool {
	disks, post := 0, false
	for node, at := range c.Updates[id].Synced {
		if at <= by {
			disks++
			post = post || slices.Contains(c.Posts, node)
		}
	}
	return c.Updates[id].Synced == nil || disks >= 3 && post
}

func (c *checker) checkAttempts(id int) {
	update := &c.Updates[id]
	index, delivered := c.place[id]
	refusals := 0
	for _, attempt := range update.Attempts {
		switch attempt.Verdict {
		case Refused:
			refusals++
		case Hung:
			c.breach("admission/answered", "node %d left update %d unanswered from %v to %v", attempt.Node, id, attempt.Sent, attempt.Ended)
		case Accepted:
			stranded := c.MayBranch && !c.inStream(attempt.Cursor) && !slices.Contains(c.Posts[1:], attempt.Node)
			if delivered && attempt.Cursor.Seq != index+1 && !stranded {
				c.breach("prefix/number", "update %d was accepted as %v at %v, but is number %d", id, attempt.Cursor, attempt.Ended, index+1)
			}
		}
	}
	if delivered && refusals > 0 && refusals == len(update.Attempts) {
		c.breach("admission/refused", "update %d was only ever refused (%s), but is number %d", id, update.Attempts[0].Reason, index+1)
	}
	first, accepted := update.Acceptance()
	if !accepted {
		return
	}
	c.Accepted++
	if update.Attempts[0].Verdict != Accepted {
		c.Retried++
	}
	if !delivered {
		c.breach("durable/kept", "update %d was accepted as %v at %v, and is not in the stream", id, first.Cursor, first.Ended)
	}
	if !c.onThreeDisks(id, first.Ended) {
		c.breach("durable/synced", "update %d was accepted at %v; synced: %v", id, first.Ended, update.Synced)
	}
	for _, bar := range c.Bars {
		if first.Node == bar.Node && update.Offered > bar.From && first.Ended < bar.To {
			c.breach("durable/barred", "node %d accepted update %d at %v, although %s", bar.Node, id, first.Ended, bar.Why)
		}
	}
}
