package picture

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
)

// SeenWords tell a crew that a person has marked its call as seen.
const SeenWords = "The command post has seen your call."

// markSpan is the stretch of time that a tracker's alarm is named by. A mark covers that stretch and the next, so it never
// covers an alarm that comes ten minutes after the last.
const markSpan = 5 * time.Minute

// AnswerTo is the subject under which the post marks a call as seen. Each reply has a slash and a key of its own after that.
// To a crew both are orders, so they ring there, and have receipts. A caller with no tablet gets only a mark, which is routine.
func AnswerTo(call tidecast.Name) string { return packet.SeenPrefix + call.String() }

// Answered returns the name of the call that a subject answers, as text.
func Answered(subject string) (call string, isAnswer bool) {
	rest, isAnswer := strings.CutPrefix(subject, packet.SeenPrefix)
	call, _, _ = strings.Cut(rest, "/")
	return call, isAnswer
}

// Call is a call for help that stands. The screens, the post's list and its alert all take theirs from Calls.
type Call struct {
	*Word
	// Mark is the name to answer it under. Series is the same for all of a tracker's repeats of one alarm.
	Mark, Series tidecast.Name
	// Answers are the post's, from the oldest.
	Answers []Said
}

// Calls has those among a unit's words: a message that calls for help, or the alarms that the post has heard from a device.
func (p *Picture) Calls(u Unit) (all []Call) {
	sight := u.For(Anybody)
	if m := sight.Message; m.Stands() && m.IsSOS() {
		mark := m.Name
		if m.UID != MessageUID(m.Update) { // chat, whose copies have other names
			mark = nameFrom(m.UID)
		}
		return []Call{{m.Word, mark, mark, p.Answers(mark)}}
	}
	for _, alarm := range u.Alerts() {
		if alarm.Sender != "" || alarm.Kind != Alarm || !alarm.Urgent || alarm.Event == nil {
			continue
		}
		var lastEnd tidecast.Name
		if sight.Cancellation != nil {
			lastEnd = sight.Cancellation.Name
		}
		series := nameFrom(fmt.Sprintf("%q %q %q %q %s", alarm.UID, alarm.To, alarm.Event.Type, alarm.Event.Remarks, lastEnd))
		span := alarm.Time.Unix() / int64(markSpan.Seconds())
		mark, earlier := nameFrom(fmt.Sprint(series, span)), nameFrom(fmt.Sprint(series, span-1))
		ends := p.Answers(removalsOf(alarm.UID))
		if sight.Deletion != nil {
			ends = append(ends, *sight.Deletion)
		}
		answers := slices.DeleteFunc(append(p.Answers(earlier), p.Answers(mark)...), func(answer Said) bool { // which was to an alarm that has since ended
			return slices.ContainsFunc(ends, func(end Said) bool { return answer.BeforeInState(end.Word) })
		})
		all = append(all, Call{alarm.Word, mark, series, answers})
	}
	return all
}

// removalsOf is the name under which the post's removals of a uid's alarms are kept, like answers, since its next alarm takes their place.
func removalsOf(uid string) tidecast.Name { return nameFrom("removals of " + uid) }

func nameFrom(text string) tidecast.Name {
	sum := sha256.Sum256([]byte(text))
	return tidecast.Name(sum[:])
}

// Answers are the post's under a name, from the oldest. A reply may expire or be cancelled, but the call has still been seen. A thief's says nothing of that.
func (p *Picture) Answers(mark tidecast.Name) (all []Said) {
	p.mu.Lock()
	defer p.unlock()
	for _, s := range p.judge(KeyOfMessage(mark.String())) {
		if s.Kind == answer && s.Fate != Withdrawn && s.Footing != Unvouched {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b Said) int { return a.Time.Compare(b.Time) })
	return all
}

// BearsOnCalls is false for an update that cannot raise, mark or end one.
func (r Reading) BearsOnCalls() bool {
	return packet.BearsOnCalls(r.Subject) || r.Removes && isBridges(r.Subject) ||
		slices.ContainsFunc(r.Words, func(w *Word) bool { return w.Kind >= Breach && w.Kind <= Deletion || w.IsSOS() })
}

// IsSOS is true of a message that calls for help, with a button or in words.
func (w *Word) IsSOS() bool {
	switch {
	case w.Kind != Message || w.Sender == "" && (w.Event == nil || !w.Urgent):
		return false
	case w.Event != nil:
		return distress.OfEvent(w.Event) == distress.Raise
	}
	return distress.Of(w.Body) == distress.Raise
}

// SOSWords are the caller's own.
func (w *Word) SOSWords() string {
	if report, isMaps := crew.Parse(w.Subject, w.Body); isMaps {
		return report.Text
	} else if w.Event != nil {
		return w.Event.Remarks
	}
	return string(w.Body)
}

// Caller is what a dispatcher knows the caller as.
func (c Call) Caller() string {
	if c.Sender != "" {
		return c.CallSign
	}
	return cmp.Or(c.Event.Speaker(), c.Event.Raiser())
}
