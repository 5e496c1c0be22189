package livemap

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
)

// unseenPatience is how often an SOS rings at the post until somebody marks it as seen.
const unseenPatience = time.Minute

// answer is the post's word to a crew that has called.
type answer struct {
	Time time.Time `json:"time"`
	// Text is empty for a bare mark, and for a reply that has ended.
	Text string `json:"text,omitzero"`
}

func answersOf(words []picture.Said) (all []answer) {
	for _, w := range words {
		one := answer{w.Time, textOf(w.Word)}
		if one.Text == picture.SeenWords || !w.Stands() {
			one.Text = ""
		}
		all = append(all, one)
	}
	return all
}

// standingCall is a key of the picture that has calls for help.
type standingCall struct {
	// due is when they ring again at the post, unless they are marked as seen by then.
	due time.Time
	// names are those of its updates.
	names []tidecast.Name
}

// noteCalls takes each unit that is reviewed. Calls and their answers are served with the alerts.
func (a *atlas) noteCalls(unit picture.Unit) {
	old, had := a.calls[unit.Key]
	has := len(a.picture.Calls(unit)) > 0
	if delete(a.calls, unit.Key); has {
		call := standingCall{due: cmp.Or(old.due, time.Now().Add(unseenPatience))}
		for _, w := range unit.Words {
			call.names = append(call.names, w.Name)
		}
		a.calls[unit.Key] = call
	}
	if isOnlyMarks := unit.Key.IsMessage() && len(unit.Words) == 0; had || has || isOnlyMarks {
		a.board.version, a.callsChanged = a.board.version+1, true
	}
}

func (a *atlas) callNames() (all []tidecast.Name) {
	for _, call := range a.calls {
		all = append(all, call.names...)
	}
	return all
}

func (a *atlas) alertKeyOf(call picture.Call) string {
	if call.Kind == picture.Alarm {
		return alarmKeyOf(call.Word)
	}
	return a.board.keyOf(call.Word)
}

// callOf finds the call for help that an alert shows, while that stands.
func (a *atlas) callOf(one alert) (picture.Call, bool) {
	key := picture.KeyOfMessage(cmp.Or(one.UID, one.Key))
	if one.Alarm != nil {
		key = picture.KeyOfUID(one.UID)
	}
	if _, has := a.calls[key]; has {
		for _, call := range a.picture.Calls(a.picture.Look(key)) {
			if a.alertKeyOf(call) == one.Key {
				return call, true
			}
		}
	}
	return picture.Call{}, false
}

// ringCalls has the post's screen follow the picture's calls: one that is marked is silent, and any other rings again in time.
func (a *atlas) ringCalls() {
	for key, standing := range a.calls {
		isDue := !time.Now().Before(standing.due)
		if isDue {
			standing.due = time.Now().Add(unseenPatience)
			a.calls[key] = standing
		}
		if !a.isPost || !isDue && !a.callsChanged {
			continue
		}
		for _, call := range a.picture.Calls(a.picture.Look(key)) {
			switch one := a.board.alerts[a.alertKeyOf(call)]; {
			case len(call.Answers) > 0 && one.stands() && one.Text != "":
				a.board.put(one.dismissed())
			case len(call.Answers) == 0 && isDue && one.Dismissed && one.Text != "" && one.Sender != a.name:
				a.board.put(one.raisedAgain())
			}
		}
	}
	a.callsChanged = false
}

// ownCall is this crew's last SOS from the map, as the post has answered it.
type ownCall struct {
	Made    int64    `json:"made_ms"`
	Answers []answer `json:"answers,omitzero"`
	report  report
}

// among finds when the call was made if an earlier release sent it, since those did not say. It is the crew's last
// before the node had it. A later press with the same words is another call, which nobody may have seen.
func (c ownCall) among(sent []message) ownCall {
	for _, m := range slices.Backward(sent) {
		if c.Made == 0 && m.Kind == crew.SOS && !m.waits() && m.Time.UnixMilli() <= c.report.Sent.UnixMilli() && shortened(m.Text) == c.report.Text {
			c.Made = m.Time.UnixMilli()
		}
	}
	return c
}

type sighting struct {
	Key  string        `json:"key"`
	Name tidecast.Name `json:"name"`
	// Crew is empty for a caller that has no tablet.
	Crew string `json:"crew"`
}

func (d dispatcher) markSeen(ctx context.Context, s sighting) error {
	if s.Name.IsZero() {
		return errors.New("it needs a call")
	}
	query := url.Values{"subject": {picture.AnswerTo(s.Name)}}
	if s.Crew != "" {
		query.Set("urgent", "true")
		query.Set("to", s.Crew)
	}
	return d.publish(ctx, s.Key, query, []byte(picture.SeenWords))
}
