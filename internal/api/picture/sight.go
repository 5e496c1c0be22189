package picture

import (
	"slices"
	"time"

	"tidecast/internal/base/cot"
)

// Fate is how a word has ended, if it has.
type Fate string

const (
	Stands Fate = ""
	// Replaced is by its subject's next update, and Absent by the state alone.
	Replaced Fate = "replaced"
	Absent   Fate = "absent"
	Expired  Fate = "expired"
	// Removed is by the post, and Over by its own sender's later word.
	Removed Fate = "removed"
	Over    Fate = "over"
	// Twinned is for the post's copy of an alarm that its crew has reported too. The crew's stands for it.
	Twinned Fate = "twinned"
	// Withdrawn is for a word that is void.
	Withdrawn Fate = "withdrawn"
	// ForOthers is for an order that has not ended, and is not this crew's.
	ForOthers Fate = "others"
)

// Said is a word, and how it stands.
type Said struct {
	*Word
	Fate Fate
	// TwinOf is the crew that has reported this alarm of the post's too. Unless it is Twinned, nothing shows that the device is that crew's,
	// and this is set only once the crew says that the alarm is over.
	TwinOf string
	// isValue says that it is the latest of its crew's subject.
	isValue bool
}

// Stands is false for nil.
func (s *Said) Stands() bool { return s != nil && s.Fate == Stands }

// Before is false if either is nil.
func (s *Said) Before(other *Said) bool {
	if s == nil || other == nil {
		return false
	} else if s.isValue != other.isValue && s.Subject == other.Subject {
		return other.isValue
	}
	return s.Word.Before(other.Word)
}

// Unit is all that has been said of a uid, or the copies of a message.
type Unit struct {
	Key   Key
	Words []Said
	// Acknowledged says that the crew has read the message.
	Acknowledged bool
}

// Look is empty for a key that has no words.
func (p *Picture) Look(key Key) Unit {
	p.mu.Lock()
	defer p.unlock()
	u := p.unit(key)
	u.Words = p.withDoubts(u.Words)
	for i := range u.Words {
		switch s := &u.Words[i]; {
		case s.Kind == Message && s.Sender == "":
			p.address(s)
		case s.Fate != Stands:
		case s.Kind == Message && s.Again && s.Sender != "" && p.isFirstCopyShown(s.Word):
			s.Fate = Replaced
		case s.Kind == Message && s.Call != "":
			s.Fate = p.fateOfCall(s)
		case slices.ContainsFunc(s.formerUIDs(), func(uid string) bool { return p.isDeleted(s.Word, uid) }):
			s.Fate = Removed
		case s.isCrewsCallInWords():
			s.Fate = p.fateOfWords(s.Word)
		case s.Kind == Note && s.Photo != "":
			s.Fate = p.fateOfPhoto(u)
		case s.Sender == "" && (s.Kind == Alarm || s.Kind == Cancellation):
			p.findTwin(u, s)
		}
	}
	u.Acknowledged = slices.ContainsFunc(u.Words, func(s Said) bool { return s.Kind == acknowledgement })
	u.Words = slices.DeleteFunc(u.Words, func(s Said) bool { return s.Kind > Message })
	return u
}

func (p *Picture) unit(key Key) Unit { return Unit{Key: key, Words: p.judge(key)} }

// judge gives each word the fate that its subject gives it, or the post by its name.
func (p *Picture) judge(key Key) (all []Said) {
	words := inOrder(p.store.words(key))
	for _, w := range words {
		s := Said{Word: w}
		if w.lastsWith() != "" {
			latest := p.subject(w.Subject).latest
			s.Fate, s.isValue = p.fateOfThing(w, words), isCrews(w.Subject) && latest != nil && latest.Is(w)
		}
		if w.Footing == Void {
			s.Fate = Withdrawn
		} else if w.Kind != acknowledgement && p.subject(EndingOf(w.Name)).latest != nil {
			s.Fate = Removed
		} else if w.HadEnded && s.Fate == Stands {
			s.Fate = Replaced
		}
		all = append(all, s)
	}
	return all
}

// fateOfThing lets a thing keep its place for as long as its subject goes on naming it with none.
func (p *Picture) fateOfThing(w *Word, beside []*Word) Fate {
	if w.Kind != Thing {
		return p.fateBySubject(w)
	}
	s, last := p.subject(w.Subject), w
	for _, other := range beside {
		isLater := last.Before(other) || isCrews(w.Subject) && s.latest != nil && s.latest.Is(other)
		if other.Kind == Unplaced && other.Subject == w.Subject && other.Footing != Void && isLater {
			last = other
		}
	}
	listed := w
	if w.Shared { // a list that has it with no place has not dropped it
		listed, last = last, w
	}
	if listed.isStraight() && listed.Cursor.Seq < s.sweepSeq || s.sweep != nil && listed.Before(s.sweep) && (s.sweep.Shared || listed.BeforeInState(s.sweep)) {
		return Replaced
	}
	return p.fateBySubject(last)
}

// Sight is the latest word of each kind that somebody is shown. Any of them may be nil, or may have ended.
type Sight struct {
	// Thing may be a Note.
	Thing, Breach, Alarm, Cancellation, Deletion, Message *Said
	// Unplaced and Lost are nil unless they are later than Thing and Deletion.
	Unplaced, Lost *Said
	// Void has the words that have been withdrawn.
	Void []*Said
	// These are as in a Word, and answer for all the things and breaches that there have been.
	Reshaped   bool
	FreshUntil time.Time
}

// Anybody is for a screen that shows words whoever they are for.
func Anybody(*Word) bool { return true }

// For takes the words that isMine picks. The latest of each kind stands, unless a later end covers it.
func (u Unit) For(isMine func(*Word) bool) (s Sight) {
	places := [...]**Said{
		Thing: &s.Thing, Note: &s.Thing, Unplaced: &s.Unplaced, Lost: &s.Lost, Breach: &s.Breach, Alarm: &s.Alarm,
		Cancellation: &s.Cancellation, Deletion: &s.Deletion, Message: &s.Message,
	}
	var ends []*Said
	for _, said := range u.Words {
		if said.Kind > Message || !isMine(said.Word) {
			continue
		} else if said.Fate == Withdrawn {
			s.Void = append(s.Void, &said)
			continue
		}
		s.FreshUntil = laterTime(s.FreshUntil, said.FreshUntil)
		s.Reshaped = s.Reshaped || said.Kind == Thing && (said.Reshaped || s.Thing != nil && s.Thing.Shape != said.Shape)
		if latest := places[said.Kind]; *latest == nil || (*latest).Before(&said) {
			*latest = &said
		}
		if said.Kind == Cancellation || said.Kind == Deletion {
			ends = append(ends, &said)
		}
	}
	for _, said := range []*Said{s.Thing, s.Breach, s.Alarm, s.Unplaced, s.Lost} {
		for _, end := range ends {
			if said.Before(end) && end.covers(said.Word) && said.Fate != Removed && said.Fate != Twinned {
				if said.Fate = Over; end.Kind == Deletion && end.Sender == "" {
					said.Fate = Removed
				}
			}
		}
	}
	for _, doubt := range []**Said{&s.Unplaced, &s.Lost} {
		if (*doubt).Before(s.Thing) || (*doubt).Before(s.Deletion) {
			*doubt = nil
		}
	}
	return s
}

// covers leaves a crew's alert to its cancellation, since the crew's next alarm may have passed its deletion on the way.
func (end *Word) covers(w *Word) bool {
	if w.isAlert() {
		return end.Kind == Cancellation || end.Sender == ""
	}
	return end.Kind == Deletion
}

// EndOf returns an end of an alert, if that has ended for all of its addressees, and otherwise nil.
func (u Unit) EndOf(alert *Said) (end *Word) {
	for _, name := range alert.addressees() {
		at := slices.IndexFunc(u.Words, func(s Said) bool {
			return (s.Kind == Cancellation || s.Kind == Deletion) && s.Fate != Withdrawn && cot.IsFor(s.To, []string{name}) && alert.Before(&s) && s.covers(alert.Word)
		})
		if at < 0 {
			return nil
		}
		end = u.Words[at].Word
	}
	return end
}

// addressees are those of an alert. One that is for everybody has a name that nobody has.
func (w *Word) addressees() []string {
	if !w.isAlert() {
		return nil
	} else if len(w.To) == 0 {
		return []string{""}
	}
	return w.To
}

// Alerts returns each alarm and breach that stands for anybody, from the oldest.
func (u Unit) Alerts() (all []*Said) {
	for _, w := range u.Words {
		for _, name := range w.addressees() {
			s := u.For(func(other *Word) bool { return cot.IsFor(other.To, []string{name}) })
			for _, alert := range []*Said{s.Breach, s.Alarm} {
				if alert.Stands() && !slices.ContainsFunc(all, func(other *Said) bool { return other.Is(alert.Word) }) {
					all = append(all, alert)
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *Said) int { return compareBy((*Word).Before, a.Word, b.Word) })
	return all
}
