package check

import (
	"slices"
	"sort"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// tenure is a time for which one node is the post. It begins when the operator promotes that node, or else when the
// publisher sent it the first offer that it acknowledged. What a node says of its own role counts only
// once no later offer is acknowledged, and only if the publisher turned to it for that.
type tenure struct {
	from     time.Duration
	post     int
	promoted bool
}

// tenures are in order of time.
type tenures []tenure

func (t tenures) postAt(at time.Duration) int {
	return t[max(sort.Search(len(t), func(i int) bool { return t[i].from > at })-1, 0)].post
}

func (j *judge) findTenures() {
	j.tenures = tenures{{}}
	begin := func(next tenure) {
		if last := j.tenures[len(j.tenures)-1]; next.post != last.post && next.from >= last.from {
			j.tenures = append(j.tenures, next)
		}
	}
	events := j.scenario.Events
	promoteUntil := func(at time.Duration) {
		for ; len(events) > 0 && events[0].At <= at; events = events[1:] {
			if spare := events[0].Spare; spare != nil {
				begin(tenure{events[0].At, *spare, true})
			} else if events[0].Do == scenario.Promote {
				begin(tenure{events[0].At, j.publishersPost(events[0].At), true})
			}
		}
	}
	// A real publisher takes a moment to obey a promotion, and what the old post acknowledges meanwhile is no return.
	offeredTo, turnedAt := 0, time.Duration(0)
	for _, answer := range j.run.Answers {
		if answer.Post != offeredTo {
			offeredTo, turnedAt = answer.Post, answer.Sent
		}
		if promoteUntil(answer.At); answer.Verdict != record.Acknowledged {
			continue
		}
		if since := j.tenures[len(j.tenures)-1].from; turnedAt >= since || j.stream.born[answer.Term] > since {
			begin(tenure{from: answer.Sent, post: answer.Post})
		}
	}
	for _, fault := range j.run.Faults {
		if fault.Kind == record.Followed && fault.At > j.stream.lastAcceptance(never) {
			promoteUntil(fault.At)
			begin(tenure{from: fault.At, post: fault.Node})
		}
	}
	promoteUntil(never)
}

// publishersPost is the node that gets a promotion which names none. The publisher may have turned to it, and had nothing acknowledged.
func (j *judge) publishersPost(at time.Duration) int {
	last := j.tenures[len(j.tenures)-1]
	post, since := last.post, last.from
	for _, answer := range j.run.Answers {
		if since < answer.Sent && answer.Sent <= at {
			post, since = answer.Post, answer.Sent
		}
	}
	return post
}

// nextAccepted is the first update that was accepted on an offer sent from that time on, or nil.
func (s *stream) nextAccepted(from time.Duration) *update {
	later := s.accepted[sort.Search(len(s.accepted), func(i int) bool { return s.accepted[i].ack.At > from }):]
	if i := slices.IndexFunc(later, func(u *update) bool { return u.ack.Sent >= from }); i >= 0 {
		return later[i]
	}
	return nil
}

// lastAccepted is the last update that was accepted up to that time, or nil.
func (s *stream) lastAccepted(by time.Duration) *update {
	if count := sort.Search(len(s.accepted), func(i int) bool { return s.accepted[i].ack.At > by }); count > 0 {
		return s.accepted[count-1]
	}
	return nil
}

// lastAcceptance is when that was, or 0.
func (s *stream) lastAcceptance(by time.Duration) time.Duration {
	if u := s.lastAccepted(by); u != nil {
		return u.ack.At
	}
	return 0
}

// pauseFrom is how long updates waited, from that time on, until a post accepted one. It is false if none was offered.
func (j *judge) pauseFrom(from time.Duration, next *update) (seconds float64, waited bool) {
	if next == nil {
		load := j.offered(from, max(from, min(j.scenario.Duration, j.end)))
		return Never, load.updates >= 1 || load.flatOut > 0
	}
	if !j.scenario.Load[j.loadAt(next.Offered)].Max { // whose updates are made only when there is room for them
		from = max(from, next.Offered)
	}
	return up((next.ack.At - from).Seconds()), true
}

func (j *judge) postFigures() {
	posts := &j.result.Posts
	*posts = Posts{Changes: len(j.tenures) - 1, Handovers: []Handover{}, Losses: []Loss{}}
	for i, t := range j.tenures[1:] {
		handover := Handover{AtS: inSeconds(t.from), From: j.tenures[i].post, To: t.post, Promoted: t.promoted}
		if pause, waited := j.pauseFrom(j.stream.lastAcceptance(t.from-1), j.stream.nextAccepted(t.from)); waited {
			handover.PauseS = pause
		}
		if posts.Handovers = append(posts.Handovers, handover); j.needless(i + 1) {
			posts.Needless++
			j.note("%v took over at %v, though the post could have accepted", oneNode(t.post), t.from)
		}
	}
	var resumed time.Duration
	for _, event := range j.scenario.Events {
		post := j.tenures.postAt(event.At - 1)
		if event.At < resumed || !j.removes(event, post) {
			continue
		}
		next := j.stream.nextAccepted(event.At)
		if resumed = never; next != nil {
			resumed = next.ack.At
		}
		if pause, waited := j.pauseFrom(event.At, next); waited {
			posts.Losses = append(posts.Losses, Loss{event.At.Seconds(), post, string(event.Do), pause})
			if posts.LossToAcceptanceS == nil || pause > *posts.LossToAcceptanceS {
				posts.LossToAcceptanceS = &pause
			}
		}
	}
}

// removes reports whether an event stops the post, or leaves it without two tablets.
func (j *judge) removes(event scenario.Event, post int) bool {
	named := slices.Contains(event.Nodes, post)
	switch event.Do {
	case scenario.Crash, scenario.PowerLoss, scenario.Pause, scenario.Restart:
		return named
	case scenario.Partition:
		return named && len(event.Nodes) < 3 || !named && j.scenario.Nodes-len(event.Nodes) < 3
	}
	return false
}

// tellOfPosts says who took over with no operator.
func (j *judge) tellOfPosts() {
	var told breaches
	for i, t := range j.tenures[1:] {
		if !t.promoted {
			told.add("%v took over from %v at %v, after a pause of %s.", oneNode(t.post), oneNode(j.tenures[i].post), t.from, Seconds(j.result.Posts.Handovers[i].PauseS))
		}
	}
	j.report(KindVerdict, told)
}
