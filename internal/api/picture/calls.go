package picture

import (
	"slices"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/site"
)

// RepeatLife is how soon an alarm must come again to be the same alarm.
const RepeatLife = 2 * time.Minute

// LastCall is a crew's last word on a call for help: an alarm, a breach or their cancellation. It may be nil.
func (s Sight) LastCall() (last *Said) {
	for _, said := range []*Said{s.Cancellation, s.Breach, s.Alarm} {
		if last == nil || last.Before(said) {
			last = said
		}
	}
	return last
}

// fateOfCall lets an all-clear stand only as the last word. An SOS stands until its call has ended, since a second may say less than the first.
func (p *Picture) fateOfCall(message *Said) Fate {
	unit, reaches := p.unit(KeyOfUID(message.Call)), func(w *Word) bool { return len(w.To) == 0 || slices.Equal(w.To, message.To) }
	call := unit.For(reaches)
	last, end := call.LastCall(), call.Cancellation
	isLateEnd := func(s Said) bool { // which a later call has superseded
		return s.Kind == Cancellation && s.Superseded && !s.MayBeOlder() && s.Fate != Withdrawn && reaches(s.Word) && s.isStampedLike(message.Word) && message.Stamp.Compare(s.Stamp) < 0
	}
	switch {
	case p.isDeleted(message.Word, message.Call):
		return Removed
	case last == nil && message.Footing == Heard && len(call.Void) > 0: // its tablet has since called again, and been revoked
		return Over
	case last == nil || last.Is(message.Word) || message.Footing > Heard && !last.Sent.After(message.Sent), message.mayEnd(last):
		return Stands
	case message.AllClear || last == end || last.Fate == Removed:
		return Over
	case slices.ContainsFunc(unit.Words, isLateEnd):
		return Over
	case end != nil && !end.isInDoubt() && message.Word.Before(end.Word) && (!end.Stamp.IsZero() || !message.Sent.After(end.Sent)):
		return Over
	}
	return Stands
}

// fateOfWords ends a crew's call in words when the crew says that it is safe. The stream and the crew's clock must agree that that came later.
func (p *Picture) fateOfWords(call *Word) Fate {
	p.linkUp(call) // an earlier release's file has no such link
	end := p.unit(keyOfSOS(call.Sender)).For(Anybody).Cancellation
	if end != nil && !end.isInDoubt() && call.Before(end.Word) && !call.Sent.After(end.Sent) {
		return Over
	}
	return Stands
}

func (w *Word) isCrewsCallInWords() bool { return w.Sender != "" && w.Call == "" && w.IsSOS() }

func keyOfSOS(sender string) Key { return KeyOfUID(cot.Crew(sender).Own(string(crew.SOS))) }

// isFirstCopyShown takes a crew's message that has come again. That is for the screens on which an older retry had ended it.
func (p *Picture) isFirstCopyShown(again *Word) bool {
	first := p.unit(KeyOfMessage(again.Name.String())).For(Anybody).Message
	return first.Stands() && (first.Call == "" || p.fateOfCall(first) == Stands)
}

// isDeleted reports that the post has deleted a uid since a word.
func (p *Picture) isDeleted(w *Word, uid string) bool {
	return slices.ContainsFunc(inOrder(p.store.words(KeyOfUID(uid))), func(end *Word) bool {
		return end.Kind == Deletion && end.Sender == "" && end.Footing != Void && w.Before(end)
	})
}

// fateOfPhoto removes it with the last of the notes that it came with.
func (p *Picture) fateOfPhoto(u Unit) (fate Fate) {
	for _, s := range u.Words {
		if s.Kind != caption {
			continue
		} else if s.Fate == Stands && !p.isDeleted(s.Word, s.Call) {
			return Stands
		}
		fate = Removed
	}
	return fate
}

// owns reports that the post has said whose a device is. A crew's word is not enough, or a thief could end any tracker's alarm.
func (p *Picture) owns(crew, device string) bool {
	owner := p.subject(DeviceSubject(device)).latest
	return crew == p.own || owner != nil && (site.Crew{Member: site.Member{Name: crew}, CallSign: crew}).IsNamedBy(string(owner.Body)) && p.fateBySubject(owner) == Stands
}

// CallSign is the one that the post has given a tablet, or empty.
func (p *Picture) CallSign(name string) string {
	p.mu.Lock()
	defer p.unlock()
	return p.callSign(name)
}

func (p *Picture) callSign(name string) string {
	if sign := p.subject(site.RosterSubject(name, site.CallSignField)).latest; sign != nil && p.fateBySubject(sign) == Stands {
		return site.CleanName(string(sign.Body))
	}
	return ""
}

// findTwin takes an alarm or a cancellation that the post has heard by itself. Both copies have the device's own times.
func (p *Picture) findTwin(u Unit, heard *Said) {
	if heard.Event == nil {
		return
	}
	for _, twin := range u.Words {
		if twin.Kind != twinAlarm && twin.Kind != twinEnd || twin.Fate == Withdrawn || twin.Event.Raiser() != heard.Event.Raiser() && twin.Kind == twinAlarm && heard.Kind == Alarm {
			continue
		}
		said, call := twin.Event.Time, p.unit(KeyOfUID(cot.Crew(twin.Sender).Own(u.Key.UID()))).For(Anybody)
		isSame := said.Equal(heard.Event.Time) && twin.Event.Type == heard.Event.Type
		isLater := !said.Before(heard.Event.Time) && !heard.arrival().After(twin.Time) && (said.After(heard.Event.Time) || twin.Kind == twinEnd)
		// A beacon's repeat need not wait for its own report while the crew's call is on show.
		since := heard.Time.Sub(twin.Time)
		isRepeat := twin.Event.Type == heard.Event.Type && twin.Event.Remarks == heard.Event.Remarks && since >= 0 && since < RepeatLife && call.Alarm.Stands()
		if (isSame || isLater || isRepeat) && p.owns(twin.Sender, heard.Event.Raiser()) {
			heard.Fate, heard.TwinOf = Twinned, twin.Sender
			return
		} else if isLater && twin.Kind == twinEnd && heard.Kind == Alarm && !call.Alarm.Stands() {
			heard.TwinOf = twin.Sender
		}
	}
}

// Caller is the position that a crew's call for help is to be shown at, since the crew may be adrift, or may have had no fix when
// it called. It is nil if the call's own place is the best.
func (p *Picture) Caller(call *Word, isPlaced bool) *Word {
	p.mu.Lock()
	defer p.unlock()
	from := cot.Crew(call.Sender)
	at := p.unit(KeyOfUID(from.Contact("").UID)).For(Anybody).Thing
	// The tablet's position stands in for another device's only if the call has no place, or the tablet's own ATAK has called.
	if e := call.Event; e != nil && (at == nil || at.Event == nil || at.Event.UID != e.Raiser()) {
		own := p.unit(KeyOfUID(from.Own(e.Raiser()))).For(Anybody)
		isTablets := at != nil && at.Event == nil && !e.IsOtherAlert() && own.Unplaced == nil
		if own.Thing.Stands() || isPlaced && !isTablets {
			at = own.Thing
		}
	}
	if !at.Stands() || isPlaced && !at.moves(call) {
		return nil
	}
	return at.Word
}
