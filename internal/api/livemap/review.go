package livemap

import (
	"cmp"
	"slices"
	"strconv"

	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
)

// The board follows the picture, and adds what only this tablet knows: what has rung, and what the crew has dismissed.

func alertOf(w *picture.Word) alert {
	a := alert{mark: markOf(w), tenure: tenureOf(w), Text: wordsOf(w), Time: w.Time, Sender: w.Sender, UID: w.UID, OutOfTurn: w.IsOutOfTurn(), IsCall: w.IsSOS(), Guessed: w.Imported && w.ToUnsure}
	if _, isEnding := picture.Ending(w.Subject); w.Sender == "" {
		a.Removal, a.MayRepeat = w.Removes || isEnding, w.MayRepeat && !w.Imported
	} else {
		a.Made, a.Routine = reportOf(w).Made, !w.Urgent && w.IsSOS()
	}
	if a.Chat = w.Event != nil && w.Event.IsChat() && w.Sender == ""; w.Recovered {
		a.Carrier = placeAt(w.Cursor)
	}
	if w.IsStranded() {
		a.Astray = unconfirmed
	} else if w.Footing == picture.Void {
		a.Astray = withdrawn
	}
	return a
}

// featureKeyOf is that of the first thing that a message's update draws.
func featureKeyOf(w *picture.Word) string {
	if w.Sender != "" && w.Subject != "" {
		return w.Subject
	}
	for _, drawn := range picture.Read(w.Update).Words {
		if drawn.Kind < picture.Message && w.Sender != "" {
			return reportKey + drawn.UID
		} else if drawn.Kind < picture.Message {
			return keyOfFeature(drawn)
		}
	}
	return ""
}

func (a *atlas) reviewMessage(unit picture.Unit) {
	sight := unit.For(a.isForUs)
	said := sight.Message
	if said == nil && len(sight.Void) > 0 {
		said = sight.Void[0]
	}
	if said == nil || !said.Urgent && !said.IsSOS() {
		return
	}
	key := a.board.keyOf(said.Word)
	old, isKnown := a.board.alerts[key]
	if isKnown && said.Sender != "" {
		a.board.version++ // its answers may have changed, and are listed with it
	}
	if !isKnown && said.Event != nil && said.Event.IsChat() && !said.IsSOS() { // which is among the messages
		return
	}
	if isKnown && old.Dropped || !isKnown && a.board.hasForgotten && (unit.Acknowledged || !said.Stands()) {
		return
	}
	fresh := old
	if isKnown && (said.Imported || !old.Guessed && old.Seq == said.Cursor.Seq && old.Name == said.Name && old.Place == markOf(said.Word).Place && old.Cancels == said.Removes && old.MayBeOlder == said.MayBeOlder()) {
		fresh.Astray, fresh.Stranded = alertOf(said.Word).Astray, said.Footing >= picture.Stranded
	} else {
		fresh = alertOf(said.Word)
		fresh.Key, fresh.Feature = key, featureKeyOf(said.Word)
		fresh.Dismissed, fresh.Owed, fresh.Receipt, fresh.Own, fresh.Repeat = old.Dismissed, old.Owed, old.Receipt, old.Own, old.Repeat
	}
	if fresh.Fate = said.Fate; said.Fate == picture.Withdrawn {
		fresh.Fate = old.Fate
	} else if said.Fate == picture.ForOthers && old.HasRung && old.Fate == picture.Stands && !old.Removal && !old.Guessed { // a retry on another side of a split may have meant other crews
		fresh.Fate = picture.Stands
	}
	fresh.ForOthers = fresh.Fate == picture.ForOthers || said.ForOthers && !old.HasRung && fresh.Fate != picture.Stands
	switch {
	case !isKnown || old.Astray == withdrawn && fresh.Astray != withdrawn:
		a.raise(&fresh, unit.Acknowledged && !isKnown)
	case fresh.Astray == withdrawn && old.Astray != withdrawn:
		fresh = fresh.warning()
	case fresh.Astray == "" && old.Astray != "" && (old.Owed != "" || old.Receipt != ""): // it has another post, which has yet to hear of that
		fresh.Owed, fresh.Receipt = strconv.FormatUint(fresh.Seq, 10), ""
	}
	if isKnown && fresh.Sender != "" && fresh.Sender == a.name && said.IsSOS() && old.Fate == picture.Stands && fresh.Fate == picture.Removed {
		a.ownRemoved = new(fresh)
	}
	if !isKnown || fresh != old {
		a.board.show(fresh)
	}
}

const removalKey = "own call removed"

// tellOfRemoval keeps silent while another of the crew's calls stands, since it has still called for help.
func (a *atlas) tellOfRemoval() {
	removed := a.ownRemoved
	if a.ownRemoved = nil; removed == nil {
		return
	}
	for key := range a.calls {
		if slices.ContainsFunc(a.picture.Calls(a.picture.Look(key)), func(c picture.Call) bool { return c.Sender == a.name }) {
			return
		}
	}
	a.board.show(removalNotice(*removed))
}

// removalNotice tells a crew that nobody is shown its call any more. It is of no update, so nothing is to acknowledge it.
func removalNotice(call alert) alert {
	const words = "The command post has taken your SOS off every map. Send it again if you still need help."
	return alert{Key: removalKey, Text: words, mark: mark{Seq: max(call.Seq, 1)}, Sender: call.Sender, Routine: true, Leave: inFull}
}

// warning is a thief's alert. One that the crew has acknowledged sounds again, since it may be acting on that.
func (a alert) warning() alert {
	if a.Dismissed && a.Fate != picture.Expired && !a.ForOthers {
		a.Fate = picture.Stands
	}
	a.Astray, a.Dismissed, a.Own, a.Owed, a.Receipt = withdrawn, false, false, "", ""
	return a
}

// raise decides whether a new alert is to sound.
func (a *atlas) raise(fresh *alert, isAcknowledged bool) {
	fresh.Dismissed, fresh.Owed, fresh.Receipt = isAcknowledged || fresh.Sender != "" && fresh.Sender == a.name, "", ""
	if label := (ownOrder{fresh.Subject, fresh.Cancels}); a.own[label] {
		delete(a.own, label)
		fresh.Own, fresh.Dismissed = true, !a.isCrew
	}
	if fresh.Removal && !fresh.Dismissed && a.hasAcknowledgedTheLike(*fresh) {
		fresh.Dismissed, fresh.Repeat = true, true
	}
}

// expireWithdrawn lets nothing but time end the warning about a thief's order.
func (a *atlas) expireWithdrawn() {
	now, _ := a.picture.Now()
	for key := range a.board.standing {
		if one := a.board.alerts[key]; one.Astray == withdrawn && now.HasPassed(one.Until) {
			one.Fate = picture.Expired
			a.board.put(one)
		}
	}
}

// reviewAlarms gives each of a uid's alarms and breaches, for each list of addressees, one alert with its last word.
func (a *atlas) reviewAlarms(unit picture.Unit) {
	isAlert := func(s picture.Said) bool { return s.Kind == picture.Alarm || s.Kind == picture.Breach }
	words := slices.DeleteFunc(slices.Clone(unit.Words), func(s picture.Said) bool { return s.Sender != "" || s.Kind < picture.Breach })
	latest := map[string]*picture.Said{}
	for i, said := range words {
		key := alarmKeyOf(said.Word)
		if said.Fate == picture.Withdrawn && said.Kind != picture.Deletion {
			a.warnOfAlarm(key, said.Word, unit)
		} else if isAlert(said) && (latest[key] == nil || latest[key].Before(&said)) {
			latest[key] = &words[i]
		}
	}
	if end := unit.For(picture.Anybody).Cancellation; len(latest) == 0 && end != nil && end.Sender == "" {
		latest[alarmKeyOf(end.Word)] = end // whose alarm may be in the history
	}
	standing, told := unit.Alerts(), map[*picture.Word]bool{}
	for _, key := range a.board.alarmsOf(unit.Key.UID(), latest) {
		raised := latest[key]
		if raised == nil { // all that was said of it is void
			a.board.clearAlarm(key)
			continue
		}
		last, others := raised, []alert(nil)
		for i, end := range words {
			if !isAlert(end) && end.Fate != picture.Withdrawn && reaches(end.Word, raised.Word) {
				if others = append(others, alertOf(end.Word)); last.Before(&end) {
					last = &words[i]
				}
			}
		}
		fresh := alertOf(last.Word)
		fresh.Feature, fresh.Fate, fresh.Device = geojson.KeyOf(last.UID), last.Fate, ""
		switch {
		case last.Fate != picture.Stands:
		case isAlert(*last) && !slices.ContainsFunc(standing, func(s *picture.Said) bool { return s.Is(last.Word) }), told[last.Word]:
			fresh.Fate = picture.Over
		case last.TwinOf != "":
			fresh.SaidOverBy, fresh.Device = last.TwinOf, last.Event.Raiser()
		}
		told[last.Word] = true
		fresh.IsEnd = !isAlert(*last)
		if old := a.board.alerts[key]; last.Imported && old.Name == last.Name {
			fresh.Text = cmp.Or(old.Text, fresh.Text)
		}
		a.board.hear(key, fresh, append(others, alertOf(raised.Word)))
	}
}

// reaches reports that an end is for all of an alert's addressees.
func reaches(end, alert *picture.Word) bool {
	return len(end.To) == 0 || len(alert.To) > 0 && !slices.ContainsFunc(alert.To, func(name string) bool { return !slices.Contains(end.To, name) })
}

// warnOfAlarm gives a thief's word an alert of its own, so that neither it nor the stream's word hides the other.
func (a *atlas) warnOfAlarm(key string, void *picture.Word, unit picture.Unit) {
	old := a.board.alerts[astrayKey+key]
	isBack := slices.ContainsFunc(unit.Words, func(s picture.Said) bool { return s.Footing == picture.InStream && s.Name == void.Name })
	if fresh := alertOf(void); isBack && old.Name == void.Name {
		a.board.put(alert{Key: old.Key, Dismissed: true})
	} else if !isBack && old.Before(fresh.mark) {
		fresh.Key = astrayKey + key
		a.board.show(fresh)
	}
}
