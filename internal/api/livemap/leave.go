package livemap

import (
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
)

// leave is how far an alert has been cleared to sound. It never falls, so an alert that has rung goes on through a restart or an absence.
type leave string

const (
	held        leave = ""
	withWarning leave = "unsure"
	inFull      leave = "sure"
)

var leaveFor = map[backfill.Verdict]leave{backfill.Uncheckable: withWarning, backfill.Checked: inFull, backfill.Recent: inFull}

func (l leave) sounds() bool { return l == inFull }

// vet gives leave to the alerts that have earned it. It is due before any are served.
func (f follower) vet() {
	a := f.atlas
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	verdicts := map[string]backfill.Verdict{}
	for key := range a.board.standing {
		if one := a.board.alerts[key]; one.Leave != inFull {
			verdicts[key] = f.verdictOn(one)
		}
	}
	a.review()
	for key, verdict := range verdicts {
		one, given := a.board.alerts[key], leaveFor[verdict]
		switch {
		case !one.stands() || given == held || given == one.Leave || one.Leave.sounds():
		case verdict == backfill.Recent && !one.AllClear || one.Leave != held || !a.endsWhatNeverRang(one):
			one.Leave, one.HasRung = given, true // the crew may act on one that it has only seen
			a.board.put(one)
		default:
			a.board.put(one.dismissed())
		}
	}
}

func (f follower) verdictOn(one alert) backfill.Verdict {
	switch {
	case f.health.vetting == nil:
		return backfill.Recent
	case one.Astray != "", one.isHeard(): // its number means nothing, and it has a warning of its own
		return backfill.Checked
	}
	return f.health.vetting.Of(one.Seq, f.atlas.picture.HoldingOf(one.Seq, one.OutOfTurn))
}

// endsWhatNeverRang reports a cancellation or an all-clear of something that this crew was never told.
func (a *atlas) endsWhatNeverRang(end alert) bool {
	if end.Alarm != nil {
		return end.IsEnd && !end.HasRung && end.Alarm.Seen.Seq == 0
	} else if end.AllClear {
		return !a.hasRungSinceItsLastEnd(end)
	} else if !end.Removal {
		return false
	}
	for _, other := range a.board.alerts {
		if (other.Subject == end.Subject || picture.EndingOf(other.Name) == end.Subject) && !other.Removal && (other.HasRung || other.Dismissed) {
			return false
		}
	}
	return true
}

// hasRungSinceItsLastEnd reports that the last that this crew was told of the all-clear's sender is a call.
func (a *atlas) hasRungSinceItsLastEnd(end alert) bool {
	var last alert
	for _, other := range a.board.alerts {
		isItsOwn := other.Call == end.Call || other.Call == "" && other.IsCall && other.Sender == end.Sender
		if isItsOwn && other.Key != end.Key && (other.HasRung || other.Dismissed && !other.AllClear) && (last.Key == "" || last.SentAt < other.SentAt || last.SentAt == other.SentAt && !other.AllClear) {
			last = other
		}
	}
	return last.Key != "" && !last.AllClear
}
