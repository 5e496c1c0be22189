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
	// An alarm that the post has heard by itself is a crew's only if that reports it within twinTime. Any crew could copy it later.
	twinTime = 30 * time.Second
)

// calls has what the crews have said of their calls for help.
type calls struct {
	byUID           map[string]*call
	twins           map[string]twin
	uidsOf, twinsOf map[string][]string // by crew
}

type call struct {
	subjects []string
	words    []callWord // the urgent ones
}

type callWord struct {
	Mark
	allClear, hasSubject bool
}

type twin struct {
	crew string
	at   time.Time
}

func newCalls() calls {
	return calls{byUID: map[string]*call{}, twins: map[string]twin{}, uidsOf: map[string][]string{}, twinsOf: map[string][]string{}}
}

func twinOf(e cot.Event) string {
	if !e.IsEmergency() || !e.HasTime() {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %q %d", e.UID, e.Type, e.Time.UnixMilli())))
}

// OfWords is the tenure of what a crew's report says in a panel or in chat. Only those of a call for help end by the crew's later ones.
func OfWords(u tidecast.Update) Tenure {
	t, _ := readCall(u)
	return t
}

func readCall(u tidecast.Update) (t Tenure, twin string) {
	from := cot.Crew(u.Sender)
	if !u.Urgent && !bytes.Contains(u.Body, []byte("b-a-")) && crew.OwnSubject(u.Subject) != string(crew.SOS) {
		return t, ""
	} else if r, ok := crew.Parse(u.Subject, u.Body); ok && (r.Kind == crew.SOS || r.Kind == crew.Safe) {
		return Tenure{Call: from.Own(string(crew.SOS)), AllClear: r.Kind == crew.Safe}, ""
	} else if e, err := cot.Parse(u.Body); err == nil && e.IsEmergency() {
		return Tenure{Call: from.Own(e.UID), AllClear: e.IsCancel()}, twinOf(e)
	}
	return t, ""
}

func (j *Judge) hear(u tidecast.Update) report {
	t, key := readCall(u)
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
	if _, known := j.calls.twins[key]; key != "" && !known {
		j.calls.twinsOf[u.Sender] = keepLast(j.calls.twins, j.calls.twinsOf[u.Sender], mostTwins, key, twin{u.Sender, u.Time})
	}
	j.due.All = true
	return report{u, t}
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
func (j *Judge) TwinsCrew(m Mark, t Tenure) string {
	if other := j.calls.twins[t.Twin]; other.at.Sub(time.UnixMilli(m.At)) <= twinTime {
		return other.crew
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
