package history

import (
	"maps"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// steady is a faultless run on a triangle with a cut of 20 packets/s: 90 s of one update in each gap.
func steady(gap time.Duration, offered float64) *Record {
	r := &Record{
		Nodes: 3, Links: []Link{{0, 1, 10}, {0, 2, 10}, {1, 2, 10}}, Posts: []int{0, 2}, Offered: offered, End: 90 * time.Second,
		Readings: []*Reading{{Name: "a", Node: 1, Timed: true}, {Name: "b", Node: 2, Timed: true}},
	}
	for at := gap; at < r.End; at += gap {
		id := len(r.Updates)
		cursor := Cursor{id + 1, "1"}
		r.Updates = append(r.Updates, Update{
			Size: 1024, Offered: at, Synced: map[int]Time{0: at + ms, 1: at + 2*ms, 2: at + 3*ms},
			Attempts: []Attempt{{Sent: at, Ended: at + 4*ms, Verdict: Accepted, Cursor: cursor}},
		})
		for _, reading := range r.Readings {
			reading.Events = append(reading.Events, Event{At: at + 5*ms, Stamp: at, Cursor: cursor, Update: id})
		}
	}
	return r
}

func light() *Record { return steady(100*ms, 10) }

func inEveryReading(r *Record, change func([]Event) []Event) {
	for _, reading := range r.Readings {
		reading.Events = change(reading.Events)
	}
}

// strand has reader b get a further update as the last number of an old term. It is then recovered.
func strand(r *Record) {
	r.MayBranch = true
	id, last := len(r.Updates), len(r.Updates)
	r.Updates = append(r.Updates, Update{Attempts: []Attempt{{Verdict: Accepted, Cursor: Cursor{last, "0"}}}})
	inEveryReading(r, func(e []Event) []Event {
		return append(e, Event{At: r.End, Cursor: Cursor{last + 1, "1"}, Update: id, Recovered: true, Origin: Cursor{last, "0"}})
	})
	b := r.Readings[1]
	b.Events = slices.Insert(b.Events, last-1, Event{Cursor: Cursor{last, "0"}, Update: id}, Event{Cursor: Cursor{last - 1, "1"}, Notice: true})
}

func setOrigin(r *Record, origin Cursor) {
	inEveryReading(r, func(e []Event) []Event { e[len(e)-1].Origin = origin; return e })
}

// startAfresh has reader b read update 1 and another of that term, and then undo both.
func startAfresh(r *Record, term string) {
	r.MayBranch, r.Healed = true, r.End
	b := r.Readings[1]
	b.Events = slices.Insert(b.Events, 0, b.Events[0], Event{At: r.End, Stamp: 100 * ms, Cursor: Cursor{2, term}}, Event{At: r.End, Notice: true, Node: 1})
}

// refill has reader b start again from update 1 at the last fault, and read at the given rate.
func refill(r *Record, rate float64) {
	for i := range r.Readings[1].Events {
		event := &r.Readings[1].Events[i]
		event.At = max(event.At, r.Settled+time.Duration(float64(i)/rate*float64(time.Second)))
	}
}

// longAway puts 200 s of the stream before the last fault.
func longAway(r *Record) {
	const away = 200 * time.Second
	r.Settled, r.End = away, away+90*time.Second
	r.Updates = append(r.Updates, make([]Update, 2000)...)
	inEveryReading(r, func([]Event) []Event { return nil })
	for id := range r.Updates {
		at, cursor := time.Duration(id+1)*100*ms, Cursor{id + 1, "1"}
		r.Updates[id] = Update{Size: 1024, Offered: at, Attempts: []Attempt{{Ended: at, Verdict: Accepted, Cursor: cursor}}}
		inEveryReading(r, func(e []Event) []Event { return append(e, Event{At: at, Stamp: at, Cursor: cursor, Update: id}) })
	}
}

// longUpdate has 4 s of the stream in the judged time come as one update of that many packets.
func longUpdate(r *Record, packets int) {
	r.Updates[839].Size = packets * 1024
	r.Updates[839].Offered = r.Updates[800].Offered
	for id := 800; id < 839; id++ {
		r.Updates[id] = Update{}
	}
	inEveryReading(r, func(e []Event) []Event {
		e = slices.Delete(e, 800, 839)
		for i := range e {
			e[i].Cursor.Seq = i + 1
			r.Updates[e[i].Update].Attempts[0].Cursor = e[i].Cursor
		}
		return e
	})
}

// takeTurns has update 800 be 6 s of the cut, sent beside the others over 20 s. Readers are that far behind the post.
func takeTurns(r *Record, lag time.Duration) {
	r.Updates[800].Size, r.Updates[800].Begun = 120*1024, map[int]Time{0: r.Updates[600].Offered}
	inEveryReading(r, func(e []Event) []Event {
		for i := range e {
			e[i].At += lag
		}
		return e
	})
	r.End -= lag
}

// keptCursor adds a reader at that node, who had all but 20 s at the last fault and is still catching up a minute later.
func keptCursor(r *Record, node int) {
	longAway(r)
	refill(r, 12)
	events := slices.Clone(r.Readings[1].Events)
	for i := range 1800 {
		events[i].At = r.Readings[0].Events[i].At
	}
	for i := 1800; i < len(events); i++ {
		events[i].At = max(r.Readings[0].Events[i].At, r.Settled+40*time.Second+time.Duration(i-1800)*time.Second/12)
	}
	r.Readings = append(r.Readings, &Reading{Name: "c", Node: node, Timed: true, Events: events})
}

// recoverLate has the updates from 70 s on come from a branch, and reach readers that long after the post's sync.
func recoverLate(r *Record, lag time.Duration) {
	r.MayBranch = true
	for id := 700; id < len(r.Updates); id++ {
		update, origin := &r.Updates[id], Cursor{id + 1, "0"}
		update.Republished, update.Offered, update.Synced = update.Offered, ms, map[int]Time{0: 2 * ms, 1: 2 * ms, 2: 2 * ms}
		update.Attempts = []Attempt{{Ended: 3 * ms, Verdict: Accepted, Cursor: origin}}
		for _, reading := range r.Readings {
			event := &reading.Events[id]
			event.At, event.Stamp, event.Recovered, event.Origin = update.Republished+lag, ms, true, origin
		}
	}
}

// joinLate adds a reader from `latest`, which asks at 10.05 s and starts after that number.
func joinLate(r *Record, after int) *LateReading {
	late := &LateReading{Reading{Name: "late", Node: 1, Timed: true, Events: slices.Clone(r.Readings[0].Events[after:])}, 10050 * ms}
	r.Late = append(r.Late, late)
	return late
}

func TestEachCheckFailsOnARecordThatBreaksIt(t *testing.T) {
	for _, c := range []struct {
		what   string
		spoil  func(*Record)
		broken []string
	}{
		{"nothing", func(*Record) {}, nil},
		{"a branch that is mended", strand, nil},
		{"a long backlog that shrinks", func(r *Record) { longAway(r); refill(r, 12) }, nil},
		{"a reader with a short backlog at a tablet with a long one", func(r *Record) { keptCursor(r, 2) }, nil},
		{"the same reader at a tablet that is current", func(r *Record) { keptCursor(r, 1) }, []string{"admission/backlog", "delay"}},
		{"a long backlog that grows", func(r *Record) { longAway(r); refill(r, 9) }, []string{"rate/catch-up"}},
		{"an answer before the third sync", func(r *Record) { r.Updates[5].Attempts[0].Ended -= 2 * ms }, []string{"durable/synced"}},
		{"three disks without a post's", func(r *Record) { r.Updates[5].Synced = map[int]Time{1: 0, 3: 0, 4: 0} }, []string{"durable/synced", "prefix/three-disks"}},
		{"a delivery before the third sync", func(r *Record) { r.Readings[0].Events[5].At -= 3 * ms }, []string{"prefix/three-disks"}},
		{"an accepted update lost", func(r *Record) { inEveryReading(r, func(e []Event) []Event { return e[:len(e)-1] }) }, []string{"durable/kept"}},
		{"a stranded update lost", func(r *Record) {
			strand(r)
			inEveryReading(r, func(e []Event) []Event { return e[:len(e)-1] })
		}, []string{"durable/kept"}},
		{"an acceptance while barred", func(r *Record) { r.Bars = []Bar{{From: time.Second, To: 2 * time.Second}} }, []string{"durable/barred"}},
		{"a number out of turn", func(r *Record) { r.Readings[1].Events[5].Cursor.Seq++ }, []string{"prefix/consecutive"}},
		{"changed bytes", func(r *Record) { r.Readings[1].Events[5].Update = Foreign }, []string{"prefix/agreement", "prefix/bytes"}},
		{"two bodies for one number", func(r *Record) { r.Readings[1].Events[5].Update = 4 }, []string{"prefix/agreement"}},
		{"a retry published again", func(r *Record) {
			inEveryReading(r, func(e []Event) []Event {
				return append(e, Event{At: r.End, Stamp: 100 * ms, Cursor: Cursor{len(e) + 1, "1"}})
			})
		}, []string{"prefix/once"}},
		{"a retry given another number", func(r *Record) {
			r.Updates[5].Attempts = append(r.Updates[5].Attempts, Attempt{Verdict: Accepted, Cursor: Cursor{99, "1"}})
		}, []string{"prefix/number"}},
		{"a stream out of order", func(r *Record) {
			r.Updates[5].Attempts, r.Updates[6].Attempts, r.Updates[6].Synced = nil, nil, nil
			inEveryReading(r, func(e []Event) []Event {
				e[5].Update, e[6].Update = 6, 5
				e[5].At, e[5].Stamp = e[6].At, e[6].Stamp
				return e
			})
		}, []string{"prefix/order"}},
		{"a branch with no cause", func(r *Record) { strand(r); r.MayBranch = false }, []string{"prefix/branch", "prefix/number"}},
		{"a branch crossed without notice", func(r *Record) {
			strand(r)
			b := r.Readings[1]
			b.Events = slices.Delete(b.Events, len(b.Events)-3, len(b.Events)-1)
		}, []string{"prefix/agreement"}},
		{"a notice to undo what stands", func(r *Record) {
			r.MayBranch = true
			b := r.Readings[1]
			b.Events = slices.Insert(b.Events, 6, Event{Cursor: Cursor{5, "1"}, Notice: true}, b.Events[5])
		}, []string{"prefix/branch"}},
		{"a fresh start from a term that the stream never had", func(r *Record) { startAfresh(r, "0") }, nil},
		{"a fresh start at a node that was in that term", func(r *Record) { startAfresh(r, "0"); r.Stranded = []int{1} }, []string{"prefix/branch"}},
		{"a fresh start long after the heal", func(r *Record) { startAfresh(r, "0"); r.Healed -= newsTime }, []string{"prefix/branch"}},
		{"a fresh start from a term in the stream", func(r *Record) { startAfresh(r, "1") }, []string{"prefix/branch"}},
		{"a reader left short", func(r *Record) { b := r.Readings[1]; b.Events = b.Events[:len(b.Events)-1] }, []string{"eventual"}},
		{"an outage that leaves nobody short", func(r *Record) { r.Outages = []Outage{{To: 105 * ms}} }, nil},
		{"an update that waits for the post's return", func(r *Record) { r.Outages = []Outage{{To: 104 * ms}} }, []string{"eventual/post-down"}},
		{"a refused update delivered", func(r *Record) { r.Updates[5].Attempts[0].Verdict = Refused }, []string{"admission/refused"}},
		{"an offer never answered", func(r *Record) { r.Updates[5].Attempts[0].Verdict = Hung }, []string{"admission/answered"}},
		{"a short backlog that lingers", func(r *Record) {
			inEveryReading(r, func(e []Event) []Event {
				for i := range e {
					e[i].At += 11 * time.Second
				}
				return e
			})
		}, []string{"admission/backlog", "delay"}},
		{"84% of the load", func(r *Record) { r.Offered = 10 / 0.84 }, []string{"rate"}},
		{"one reader frozen for 4 s", func(r *Record) {
			for i := 800; i < 840; i++ {
				r.Readings[1].Events[i].At = r.Readings[1].Events[840].At
			}
		}, []string{"rate"}},
		{"a queue hidden before the post", func(r *Record) {
			for id := range r.Updates {
				r.Updates[id].Offered -= 5 * time.Second
			}
		}, []string{"delay"}},
		{"a queue before the post, flat out", func(r *Record) {
			*r = *steady(50*ms, 40)
			for id := range r.Updates {
				r.Updates[id].Offered -= 5 * time.Second
			}
		}, nil},
		{"80% of the cut, flat out", func(r *Record) { *r = *steady(62500*time.Microsecond, 40) }, []string{"rate"}},
		{"4 s spent on one long update", func(r *Record) { longUpdate(r, 40) }, nil},
		{"a freeze of 4 s that ends in an update of two packets", func(r *Record) { longUpdate(r, 2) }, []string{"rate"}},
		{"a long update that takes turns, and comes a second late", func(r *Record) { takeTurns(r, time.Second) }, nil},
		{"a long update that takes turns, and comes 7 s late", func(r *Record) { r.End += 7 * time.Second; takeTurns(r, 7*time.Second) }, []string{"admission/backlog", "delay"}},
		{"a recovered update with no old cursor", func(r *Record) { strand(r); setOrigin(r, Cursor{}) }, []string{"prefix/origin"}},
		{"a recovered update with another's old cursor", func(r *Record) { strand(r); setOrigin(r, Cursor{3, "0"}) }, []string{"prefix/origin"}},
		{"a node that is behind and says so", func(r *Record) { r.Claims = []Claim{{At: 20 * time.Second, Stale: 6 * time.Second, Delivered: 100}} }, nil},
		{"a node that is behind and looks live", func(r *Record) { r.Claims = []Claim{{At: 20 * time.Second, Stale: time.Second, Delivered: 100}} }, []string{"status/stale"}},
		{"an order that loses its mark", func(r *Record) { r.Updates[5].Urgent = true }, []string{"marks/urgent"}},
		{"a mark that nobody asked for", func(r *Record) { r.Readings[1].Events[5].Urgent = true }, []string{"marks/urgent"}},
		{"a time before the offer", func(r *Record) { inEveryReading(r, func(e []Event) []Event { e[5].Stamp -= 20 * ms; return e }) }, []string{"marks/time"}},
		{"a time after the acceptance", func(r *Record) {
			inEveryReading(r, func(e []Event) []Event { e[5].At += 50 * ms; e[5].Stamp += 20 * ms; return e })
		}, []string{"marks/time"}},
		{"two times for one update", func(r *Record) { r.Readings[1].Events[5].Stamp += ms }, []string{"marks/time"}},
		{"a recovered update with a new time", func(r *Record) {
			strand(r)
			inEveryReading(r, func(e []Event) []Event { e[len(e)-1].Stamp = r.End; return e })
		}, []string{"marks/time"}},
		{"an order that waits its turn, flat out", func(r *Record) {
			*r = *steady(50*ms, 40)
			r.Updates[1500].Urgent = true
			r.Updates[1500].Offered -= 5 * time.Second
			inEveryReading(r, func(e []Event) []Event { e[1500].Urgent = true; return e })
		}, []string{"delay/urgent"}},
		{"a branch that the post stores long before it publishes it", func(r *Record) { recoverLate(r, ms) }, nil},
		{"one that reaches readers 11 s after that", func(r *Record) { recoverLate(r, 11*time.Second) }, []string{"admission/backlog", "delay", "rate"}},
		{"a reader from latest", func(r *Record) { joinLate(r, 100) }, nil},
		{"one that passes over a new update", func(r *Record) { joinLate(r, 201) }, []string{"prefix/latest"}},
		{"one that gets nothing", func(r *Record) { joinLate(r, 100).Events = nil }, []string{"prefix/latest"}},
		{"one that skips a number", func(r *Record) {
			late := joinLate(r, 100)
			late.Events = slices.Delete(late.Events, 5, 6)
		}, []string{"eventual", "prefix/agreement", "prefix/consecutive"}},
		{"one that is starved", func(r *Record) {
			for i, events := 0, joinLate(r, 100).Events; i < len(events); i++ {
				events[i].At = r.End + time.Second
			}
		}, []string{"admission/backlog", "delay", "rate"}},
		{"a node that exits", func(r *Record) { r.Surprises = []string{"exit status 2"} }, []string{"operation"}},
	} {
		record := light()
		c.spoil(record)
		result := Check(record)
		if got := slices.Sorted(maps.Keys(result.Breaches)); !slices.Equal(got, c.broken) || result.Speed == nil {
			t.Errorf("%s breaks %v, not %v", c.what, got, c.broken)
		}
	}
}

func TestTheCutIsTheNarrowestWayToAnyTablet(t *testing.T) {
	r := Record{Nodes: 5, Links: []Link{{0, 1, 400}, {0, 2, 400}, {1, 3, 40}, {2, 4, 100}, {3, 4, 300}}}
	if r.Cut() != 140 || r.MaxFlow(1) != 440 {
		t.Errorf("the cut is %v, and the flow to 1 is %v", r.Cut(), r.MaxFlow(1))
	}
}
