// Package standing decides what still stands, for every screen: the map, its panel, the dispatcher's lists and ATAK.
//
// A screen keeps what it shows in its own form, each thing with the Mark and Tenure of its update, and asks a Judge for that
// thing's Fate. The answer is the node's state, and the updates after it. It does not depend on the order in which they are read.
// See journal/one-judge-for-the-screens.md.
package standing

import (
	"time"

	"tidecast"
)

// Fate is how something has ended, if it has.
type Fate string

const (
	Stands Fate = ""
	// Replaced is by an update that the screen has read. Only a branch undoes it.
	Replaced Fate = "replaced"
	// Absent is by the state alone.
	Absent  Fate = "absent"
	Expired Fate = "expired"
	// Over is for words about a call for help, which the crew's later ones have outdated.
	Over Fate = "over"
)

// Screen keeps the endings that it has read, since it alone knows how much room it has, and how to find again one that it has forgotten.
type Screen interface {
	// Latest is the last update that ends what its subject has shown.
	Latest(subject string) Mark
	// Removal is the post's last deletion of a uid.
	Removal(uid string) Mark
}

// Judge is not safe for concurrent use: its screen's lock guards it.
type Judge struct {
	Clock  Clock
	screen Screen
	state  nodeState
	crews  crews
	calls  calls
	due    Changes
	// reached is the last update that the screen's live reader has read, or passed over.
	reached uint64
}

// Changes says what a screen must ask about again.
type Changes struct {
	// Subjects are the post's, and Reports the crews'.
	Subjects, Reports map[string]bool
	// All says that any fate may have changed. That of a thing which expires always may.
	All bool
}

// NewJudge holds back for up to patience a crew's report that the state may be about to replace.
func NewJudge(screen Screen, patience time.Duration) *Judge {
	j := &Judge{screen: screen, state: newNodeState(), crews: newCrews(patience), calls: newCalls()}
	j.TakeChanges()
	return j
}

func (j *Judge) TakeChanges() (c Changes) {
	if j.due.Subjects != nil && len(j.due.Subjects)+len(j.due.Reports) == 0 {
		c.All, j.due.All = j.due.All, false
		return c
	}
	c, j.due = j.due, Changes{Subjects: map[string]bool{}, Reports: map[string]bool{}}
	return c
}

// Read takes each update that the screen reads, in any order and however often.
func (j *Judge) Read(u tidecast.Update) {
	if !u.Recovered {
		j.Clock.Note(u.Cursor.Seq, u.Time)
	}
	isAhead := u.Subject != "" && j.state.await(u)
	if j.due.All = j.due.All || IsEnding(u.Subject); u.Sender == "" {
		return
	}
	if r := j.hear(u); u.Urgent && isAhead {
		j.takeEarly(r)
	}
}

// Reach is for each update of the live stream, once the screen shows it.
func (j *Judge) Reach(seq uint64, subject string) {
	if j.state.values[subject].seq == seq {
		j.due.Subjects[subject] = true
	}
	j.reached = seq
}

// SkipTo is for a live reader that goes on from an update without reading up to it.
func (j *Judge) SkipTo(seq uint64) {
	j.reached, j.due.All = seq, j.due.All || seq != j.reached
}

// awaitsNext reports that the live reader has yet to bring what the state has in a thing's place. To end the thing now would leave a gap.
func (j *Judge) awaitsNext(m Mark, t Tenure) bool {
	return m.Seq <= j.reached+1 && j.state.values[t.Subject].seq > max(m.Seq, j.reached)
}

// Strand is for a stream that has left a branch. All of it must then be read again, and the state watched afresh.
func (j *Judge) Strand() {
	j.Clock, j.calls = Clock{}, newCalls()
	for _, s := range j.crews.bySubject {
		s.early, s.doubted = report{}, true
	}
	j.Take(tidecast.Event{Kind: tidecast.Reset})
}

// Fate takes the fate that the thing had before, which stays while nothing is known against it.
func (j *Judge) Fate(m Mark, t Tenure, was Fate) Fate {
	isHeld, isKnown := j.state.holds(m, t)
	switch {
	case was == Replaced || m.Superseded || j.isReplaced(m, t.Subject) || j.screen.Latest(EndingOf(m.Name)).Seq > 0:
		return Replaced
	case j.state.has(EndingOf(m.Name)):
		return Absent
	case t.Call != "":
		return j.fateOfCall(m, t, was)
	case was == Over || j.TwinsCrew(m, t) != "":
		return Over
	case j.Clock.hasPassed(t.Until), was == Expired && (!isKnown || !isHeld || !j.Clock.isCurrent):
		return Expired
	case isKnown && !isHeld && (was == Absent || !j.awaitsNext(m, t)), was == Absent && !isKnown:
		return Absent
	}
	return Stands
}

// FateOfFeature is for what is drawn, and not for words. It also takes the last update that gave the thing no place,
// through which it keeps the one that it had.
func (j *Judge) FateOfFeature(m, unplaced Mark, t Tenure, was Fate) Fate {
	listed, last := m, m
	if m.Before(unplaced) && t.Shared {
		listed = unplaced
	} else if m.Before(unplaced) && m.About == unplaced.About {
		last = unplaced
	}
	if t.Subject != "" && listed.Before(j.screen.Latest(sweeps+t.Subject)) {
		return Replaced
	}
	return j.Fate(last, t, was)
}

// ReplacedBy is the number of the last update that may have replaced a thing.
func (j *Judge) ReplacedBy(m Mark, t Tenure) uint64 {
	return max(j.screen.Latest(t.Subject).Seq, j.screen.Latest(sweeps+t.Subject).Seq, j.screen.Latest(EndingOf(m.Name)).Seq)
}

func (j *Judge) isReplaced(m Mark, subject string) bool {
	if subject == "" {
		return false
	}
	return m.Untimed().Before(j.screen.Latest(subject))
}

// IsRemoved reports that the post has taken off every screen a crew's report, which has that uid.
func (j *Judge) IsRemoved(m Mark, uid string) bool {
	return j.Fate(m, Tenure{}, Stands) != Stands || m.Before(j.screen.Removal(uid).Untimed())
}
