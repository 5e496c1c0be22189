// Package history is the record of what clients sent and got back, and the checks of that record.
package history

import "time"

// Time counts from the start of the run.
type Time = time.Duration

// Verdict is how an attempt to publish ended.
type Verdict string

const (
	Accepted Verdict = "accepted"
	Refused  Verdict = "refused"
	Unknown  Verdict = "unknown"
	// Hung is a request that a running node left unanswered for longer than any documented wait.
	Hung Verdict = "hung"
)

// Cursor is an update's number and its term. The term is empty where the client was not told it.
type Cursor struct {
	Seq  int
	Term string
}

// Attempt is one offer of an update to a node.
type Attempt struct {
	Node        int
	Sent, Ended Time
	Verdict     Verdict
	Cursor      Cursor
	Reason      string `json:",omitempty"`
}

// Update is one body with all its attempts. Its index in the record identifies it.
type Update struct {
	// Sequence names the stream or batch whose order it must keep.
	Sequence string
	Size     int  // in packets' bytes, which are fewer for text
	Urgent   bool `json:",omitempty"`
	Offered  Time
	Attempts []Attempt
	// Synced is when each node's disk first held both ends of the body, or for one with no tags the packet where it ends.
	Synced map[int]Time
	// Republished is when the post synced it as a recovered update.
	Republished Time `json:",omitempty"`
	// Begun is when each disk last synced the start of a long body, before it held the end.
	Begun map[int]Time `json:",omitempty"`
}

// Foreign stands for delivered bytes that nobody published.
const Foreign = -1

// Event is a delivery, or a notice to undo what was read after the cursor.
type Event struct {
	At        Time
	Cursor    Cursor
	Update    int
	Recovered bool `json:",omitempty"`
	Urgent    bool `json:",omitempty"`
	// Stamp is the time that came with the update.
	Stamp Time
	// Origin is the cursor that a recovered update is said to have had.
	Origin Cursor `json:",omitzero"`
	Notice bool   `json:",omitempty"`
	// Node gave the notice.
	Node int `json:",omitempty"`
}

// Reading is what one reader got, starting from update 1.
type Reading struct {
	Name string
	Node int
	// Timed readers stayed on one node through the judged time, and count for rate and delay.
	Timed  bool
	Events []Event
}

// LateReading is what a reader from `latest` got, in a run with no branch.
type LateReading struct {
	Reading
	// Answered is when the node first took its request.
	Answered Time
}

// Bar is a time in which the documents say that a node takes no new update.
type Bar struct {
	Node     int
	From, To Time
	Why      string
}

// Outage is a time in which the post was down, and the other nodes in reach of each other. It ends
// when their readers seem to have every accepted update, or at the deadline for that.
type Outage struct{ From, To Time }

// Claim is what a node's status said, when asked at that time, of how current it was.
type Claim struct {
	At        Time
	Node      int
	Stale     time.Duration
	Delivered int
}

// Link carries Rate packets a second each way, after loss.
type Link struct {
	A, B int
	Rate float64
}

// Record is one run.
type Record struct {
	Nodes int
	Links []Link
	// Posts are the nodes that have the post's key, and Post is the one that leads at the end.
	Posts []int
	Post  int
	// Offered is the load in packets a second after the last fault.
	Offered float64
	// Settled is the end of the last fault, and End that of the load.
	Settled, End Time
	// MayBranch says that a spare was promoted while the post was out of its reach.
	MayBranch bool
	// TakesOver says that a node has done so by itself.
	TakesOver bool
	// Stranded are the nodes on the post's side of that partition, and Healed is when it ended.
	Stranded []int
	Healed   Time

	Updates  []Update
	Readings []*Reading
	Late     []*LateReading
	Bars     []Bar
	Outages  []Outage
	Claims   []Claim
	// Surprises are what a client or operator met that the documents rule out, such as a node that exits by itself.
	Surprises []string
	// Stalls are when the audit itself was kept from running, and for how long.
	Stalls map[Time]time.Duration
}

// Undoing is a notice, with the first and last deliveries that it took back.
type Undoing struct{ Notice, First, Last Event }

// View is the reader's state after obeying every notice.
func (r *Reading) View() (view []Event, undone []Undoing) {
	for _, event := range r.Events {
		switch {
		case !event.Notice:
			view = append(view, event)
		case event.Cursor.Seq < len(view):
			undone = append(undone, Undoing{event, view[event.Cursor.Seq], view[len(view)-1]})
			view = view[:event.Cursor.Seq]
		}
	}
	return view, undone
}

// Acceptance returns the first attempt that was accepted.
func (u *Update) Acceptance() (Attempt, bool) {
	for _, attempt := range u.Attempts {
		if attempt.Verdict == Accepted {
			return attempt, true
		}
	}
	return Attempt{}, false
}

// Lacked counts the updates accepted by that time which a reader that stays at a tablet had not got by then.
func (r *Record) Lacked(reading *Reading, by Time) (lacked int) {
	if !reading.Timed || reading.Node == r.Post {
		return 0
	}
	got := map[int]bool{}
	for _, event := range reading.Events {
		if !event.Notice && event.At <= by {
			got[event.Update] = true
		}
	}
	for id := range r.Updates {
		if attempt, ok := r.Updates[id].Acceptance(); ok && attempt.Ended <= by && !got[id] {
			lacked++
		}
	}
	return lacked
}

// taken is the first outward sign that the post has put the update in the stream that stands.
func (u *Update) taken(post int) Time { return max(u.Synced[post], u.Republished) }

// Packets is the air time that the update needs.
func (u *Update) Packets() float64 { return float64(u.Size) / 1024 }

// MaxFlow returns the narrowest cut between the post and a node, by trying every set of nodes.
func (r *Record) MaxFlow(node int) float64 {
	least := 1e18
	for side := range 1 << r.Nodes {
		if side>>r.Post&1 == 0 || side>>node&1 == 1 {
			continue
		}
		crossing := 0.0
		for _, link := range r.Links {
			if side>>link.A&1 != side>>link.B&1 {
				crossing += link.Rate
			}
		}
		least = min(least, crossing)
	}
	return least
}

// Cut is the smallest max-flow to any tablet.
func (r *Record) Cut() float64 {
	least := 1e18
	for node := range r.Nodes {
		least = min(least, r.MaxFlow(node))
	}
	return least
}
