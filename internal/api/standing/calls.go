package standing

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/crew"
)

const (
	// Of each crew mostCalls are kept, each with mostWords, and mostTwins. Past those, old words may sound again.
	mostCalls, mostWords, mostTwins = 256, 64, 4096
	mostDevices                     = 64
	// An alarm that the post has heard by itself is a crew's only if it is from the crew's own device.
	// If the crew had not given that device as its own before, it must report the alarm within twinTime.
	twinTime = 30 * time.Second
	// RepeatLife is how soon an alarm must come again to be the same alarm.
	RepeatLife = 2 * time.Minute
)

// calls has what the crews have said of their calls for help.
type calls struct {
	byUID           map[string]*call
	twins           map[string]twin
	uidsOf, twinsOf map[string][]string // by crew
	// owners has the crews that have given each device's position as their own, and devices how many each crew has.
	owners  map[string][]owner
	devices map[string]int
}

// owner has had its device since then, by the post's clock.
type owner struct {
	crew  string
	since int64
}

type call struct {
	subjects []string
	words    []callWord // the urgent ones
	// saidAt is the time of its last event by the device's clock, and heardAt by the post's.
	saidAt, heardAt int64
}

type callWord struct {
	Mark
	allClear, hasSubject bool
}

// twin is a crew's report of an alarm or its cancellation.
type twin struct {
	Mark
	call string
}

func newCalls() calls {
	return calls{
		byUID: map[string]*call{}, twins: map[string]twin{}, uidsOf: map[string][]string{}, twinsOf: map[string][]string{},
		owners: map[string][]owner{}, devices: map[string]int{},
	}
}

// Twin is the same for an alarm that the post heard by itself, and for a crew's report of that alarm.
type Twin struct {
	Device string `json:"device"`
	// Alarm is the same for a beacon's repeats, and Sending is not.
	Alarm   string `json:"alarm"`
	Sending string `json:"sending"`
	// SaidAt is by the device's clock.
	SaidAt int64 `json:"said_at,omitzero"`
}

func twinOf(e cot.Event) Twin {
	if !e.IsEmergency() || !e.HasTime() {
		return Twin{}
	}
	return Twin{digest(e.Raiser()), digest(e.UID, e.Type, e.Raiser(), e.Remarks), digest(e.UID, e.Type, fmt.Sprint(e.Time.UnixMilli())), e.Time.UnixMilli()}
}

func digest(parts ...string) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q", parts)))
}

// OfWords is the tenure of what a crew's report says in a panel or in chat. Only those of a call for help end by the crew's later ones.
func OfWords(u tidecast.Update) Tenure {
	t, _ := readCall(u)
	return t
}

func readCall(u tidecast.Update) (t Tenure, twin Twin) {
	from := cot.Crew(u.Sender)
	if !u.Urgent && !bytes.Contains(u.Body, []byte("b-a-")) && crew.OwnSubject(u.Subject) != string(crew.SOS) {
		return t, twin
	} else if r, ok := crew.Parse(u.Subject, u.Body); ok && (r.Kind == crew.SOS || r.Kind == crew.Safe) {
		return Tenure{Call: from.Own(string(crew.SOS)), AllClear: r.Kind == crew.Safe}, twin
	} else if e, err := cot.Parse(u.Body); err == nil && e.IsEmergency() {
		return Tenure{Call: from.Own(e.UID), AllClear: e.IsCancel()}, twinOf(e)
	}
	return t, twin
}

func (j *Judge) hear(u tidecast.Update) report {
	j.noteDevice(u)
	t, keys := readCall(u)
	if t.Call == "" {
		return report{Update: u}
	}
	c := j.calls.byUID[t.Call]
	if c == nil {
		c = new(call)
		j.calls.uidsOf[u.Sender] = keepLast(j.calls.byUID, j.calls.uidsOf[u.Sender], mostCalls, t.Call, c)
	}
	if u.Subject != "" && !slices.Contains(c.subjects, u.Subject) {
		c.subjects = append(c.subjects, u.Subject)
	}
	if m := MarkOf(u); u.Urgent && !slices.ContainsFunc(c.words, func(w callWord) bool { return w.Seq == m.Seq }) {
		c.words = append(c.words, callWord{m, t.AllClear, u.Subject != ""})
		slices.SortFunc(c.words, func(a, b callWord) int { return b.Compare(a.Mark) })
		c.words = c.words[:min(len(c.words), mostWords)]
	}
	if keys.SaidAt > c.saidAt {
		c.saidAt, c.heardAt = keys.SaidAt, millis(u.Time)
	}
	for _, key := range []string{keys.Sending, keys.Alarm} {
		heard := twin{MarkOf(u), t.Call}
		if old, known := j.calls.twins[key+u.Sender]; key != "" && !known {
			j.calls.twinsOf[u.Sender] = keepLast(j.calls.twins, j.calls.twinsOf[u.Sender], mostTwins, key+u.Sender, heard)
		} else if known && key == keys.Alarm && old.Before(heard.Mark) {
			j.calls.twins[key+u.Sender] = heard
		}
	}
	j.due.All = true
	return report{u, t}
}

func (j *Judge) noteDevice(u tidecast.Update) {
	if crew.OwnSubject(u.Subject) != string(crew.Position) {
		return
	}
	e, err := cot.Parse(u.Body)
	if err != nil || !e.IsDevice() {
		return
	}
	device, claim := digest(e.UID), owner{u.Sender, millis(u.Time)}
	owners := j.calls.owners[device]
	if at := slices.IndexFunc(owners, func(o owner) bool { return o.crew == claim.crew }); at >= 0 && claim.since < owners[at].since {
		owners[at], j.due.All = claim, true
	} else if at < 0 && j.calls.devices[u.Sender] < mostDevices {
		j.calls.owners[device], j.due.All = append(owners, claim), true
		j.calls.devices[u.Sender]++
	}
}

// keepLast adds to a map and to one crew's keys in it, and drops that crew's oldest if it has too many.
func keepLast[V any](all map[string]V, own []string, most int, key string, value V) []string {
	if all[key] = value; len(own) == most {
		delete(all, own[0])
		own = own[1:]
	}
	return append(own, key)
}

// TwinsCrew names the crew whose report stands for an alarm that the post has heard by itself, if any does.
// A beacon's repeat need not wait for its own report while the crew's call is on show, or once the crew has said more of it.
func (j *Judge) TwinsCrew(m Mark, t Tenure) string {
	for _, o := range j.calls.owners[t.Twin.Device] {
		wasOwned := o.since <= m.At
		if same, known := j.calls.twins[t.Twin.Sending+o.crew]; known && (wasOwned || same.At-m.At <= twinTime.Milliseconds()) {
			return o.crew
		}
		like := j.calls.twins[t.Twin.Alarm+o.crew]
		if c := j.calls.byUID[like.call]; c != nil && wasOwned && t.Twin.SaidAt < c.saidAt && m.At <= c.heardAt {
			return o.crew
		}
		last, since := j.lastWord(like.call), m.At-like.At
		if last.Seq > 0 && !last.allClear && !j.IsRemoved(last.Mark, like.call) && since >= 0 && since < RepeatLife.Milliseconds() {
			return o.crew
		}
	}
	return ""
}

// lastWord has the number 0 if none is known.
func (j *Judge) lastWord(uid string) (last callWord) {
	c := j.calls.byUID[uid]
	if c == nil {
		return last
	}
	candidates := slices.DeleteFunc(slices.Clone(c.words), func(w callWord) bool { return w.hasSubject })
	for _, subject := range c.subjects {
		if s := j.crews.bySubject[subject]; s != nil {
			if r, _ := s.shown(); r.tenure.Call == uid {
				candidates = append(candidates, callWord{MarkOf(r.Update), r.tenure.AllClear, true})
			}
		}
	}
	for _, w := range candidates {
		if last.Before(w.Mark) {
			last = w
		}
	}
	return last
}

// IsCalling reports that the crew's last word on a call is an SOS.
func (j *Judge) IsCalling(uid string) bool {
	last := j.lastWord(uid)
	return last.Seq > 0 && !last.allClear
}

// RemovedCall returns the crew's last word on a call, if that is an SOS which the post has taken off every screen.
func (j *Judge) RemovedCall(uid string) (_ Mark, isRemoved bool) {
	last := j.lastWord(uid)
	return last.Mark, last.Seq > 0 && !last.allClear && j.IsRemoved(last.Mark, uid)
}

// fateOfCall lets an all-clear stand only as the last word. An SOS stands until its call has ended, since a second may say less than the first.
func (j *Judge) fateOfCall(m Mark, t Tenure, was Fate) Fate {
	last := j.lastWord(t.Call)
	isEnd := func(w callWord) bool { return w.allClear || j.IsRemoved(w.Mark, t.Call) }
	switch {
	case j.IsRemoved(m, t.Call):
		return Over
	case last.Name == m.Name:
		return Stands
	case last.Seq == 0 || m.Stranded && last.SentAt <= m.SentAt:
		return was
	case t.AllClear || isEnd(last) || slices.ContainsFunc(j.calls.byUID[t.Call].words, func(w callWord) bool { return m.SentAt <= w.SentAt && m.Before(w.Mark) && isEnd(w) }):
		return Over
	}
	return was
}
