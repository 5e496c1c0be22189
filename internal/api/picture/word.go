package picture

import (
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// Kind is what a word does to its uid. Saved pictures hold these numbers.
type Kind uint8

const (
	// Thing puts a unit, a marker or a drawing in its place, and Note is a crew's report that has none.
	Thing Kind = iota + 1
	Note
	// Unplaced says that a thing's source has given it no place, and Lost that it has disconnected. It stays where it was.
	Unplaced
	Lost
	Breach
	Alarm
	// A Cancellation ends breaches and alarms. A Deletion ends things, and if it is the post's, those too.
	Cancellation
	Deletion
	// Message is an order, its cancellation, or what somebody says.
	Message

	// These are a crew's report of an alert that the post may have heard too, and the note that a photo came with.
	twinAlarm
	twinEnd
	caption
	// acknowledgement says that the crew has read a message.
	acknowledgement
	// answer says that a person at the post has seen a message, and may have their reply.
	answer
	// plain is listed, and neither rings nor is drawn. Its UID is its shelf.
	plain

	// A subject has its latest value, its latest sweep of all that it drew before, the state's verdict on it, and its value that has expired.
	value
	alarmValue
	sweep
	verdict
	expiry
	// link says that what its UID names depends on the key that it is kept under.
	link
)

// Form is what a word's Body is.
type Form uint8

const (
	// Whole is the update's own body, whatever that is.
	Whole Form = iota
	Event
	// Feature is one of GeoJSON, and Report is what crew.Parse reads.
	Feature
	Report
	// File is a body that is not text. It is not kept: see Size and Photo.
	File
)

// Footing is how a word stands to the stream.
type Footing uint8

const (
	InStream Footing = iota
	// Heard is a report that is not known to have reached the post. It has no Cursor.
	Heard
	// Stranded is of a branch that the stream has left, and Unvouched of one that shares nothing with the stream. They count until they come again.
	Stranded
	Unvouched
	// Void is of a revoked post. It counts for nothing, and is kept so that a screen can take it back.
	Void
)

// Word is one thing that an update says. It never changes once the picture has it.
type Word struct {
	tidecast.Update `json:"-"`
	Kind            Kind    `json:"kind"`
	Form            Form    `json:"form,omitzero"`
	Footing         Footing `json:"footing,omitzero"`
	// Fork is the last update that a stranded word's branch shares with the stream.
	Fork uint64 `json:"fork,omitzero"`
	// UID is what it is about, as ATAK gets that. A crew's all begin with its name, so no crew can end another's words.
	UID string `json:"uid,omitzero"`
	// ID is a message's, or a note's, in ATAK.
	ID string `json:"id,omitzero"`
	// To is empty if it is for everybody.
	To []string `json:"to,omitzero"`
	// Arrived is when a bridge read it, if the bridge has said.
	Arrived time.Time `json:"arrived,omitzero"`
	// Bridge tells apart those that have heard events for the post. It is 0 for any other word, and for an earlier release's bridge.
	Bridge uint32 `json:"bridge,omitzero"`
	// Shared says that a bridge gave its subject. One topic carries many things, so the bridge's next update does not end it.
	Shared bool `json:"shared,omitzero"`
	// Call is the uid of the call for help that a message raises, or with AllClear ends. A caption has its note's.
	Call     string `json:"call,omitzero"`
	AllClear bool   `json:"all_clear,omitzero"`
	// Size is a file's, in bytes. Photo is the SHA-256 in hex of one that is a picture.
	Size  int    `json:"size,omitzero"`
	Photo string `json:"photo,omitzero"`
	// IsOneOfMany says that its update has other features too.
	IsOneOfMany bool `json:"one_of_many,omitzero"`
	// Sum is a checksum of its update's body.
	Sum uint32 `json:"sum,omitzero"`
	// FromState says that it is of a crew's subject, and that the state gave it. Only the state knows the order of a crew's reports for sure.
	FromState bool `json:"from_state,omitzero"`

	// Imported says that it was made from what a screen had saved. Its update says more.
	// HadEnded says that the screen knew such a word to have ended.
	Imported bool `json:"imported,omitzero"`
	HadEnded bool `json:"had_ended,omitzero"`

	// Shape tells apart the things that ATAK will not turn into each other. The rest answer for the words that this one has replaced too:
	// Reshaped says that their shapes differ, FreshUntil is the last of their stale times, and WasRoutine says that one was a subject's value and no order.
	WasRoutine bool      `json:"was_routine,omitzero"`
	Shape      string    `json:"shape,omitzero"`
	Reshaped   bool      `json:"reshaped,omitzero"`
	FreshUntil time.Time `json:"fresh_until,omitzero"`

	// Event is set for that Form.
	Event *cot.Event `json:"-"`
	// isInDispute is set in what Look has found to be in no sure order with another bridge's event.
	isInDispute bool
	// ends is set in what Look has made into the cancellation of this crew's order.
	ends *Word
}

// Key names the words that are judged together: those of a uid, of a message, or of a subject.
type Key string

const unitKeys, messageKeys, subjectKeys, linkKeys, shelfKeys = "u", "m", "s", "l", "p"

func KeyOfUID(uid string) Key { return Key(unitKeys + uid) }

func KeyOfMessage(uid string) Key { return Key(messageKeys + uid) }

func keyOfSubject(subject string) Key { return Key(subjectKeys + subject) }

// UID is that of the key's words.
func (k Key) UID() string { return string(k[1:]) }

func (k Key) IsMessage() bool { return k[:1] == messageKeys }

func (k Key) isShown() bool { return k[:1] == unitKeys || k.IsMessage() }

func (w *Word) Key() Key {
	switch w.Kind {
	case plain:
		return Key(shelfKeys + w.UID)
	case Message, answer, acknowledgement:
		return KeyOfMessage(w.UID)
	case value, alarmValue, sweep, verdict, expiry:
		return keyOfSubject(w.UID)
	}
	return KeyOfUID(w.UID)
}

// Is reports that two words are of one update. A second copy, which is news to a crew, is another.
func (w *Word) Is(other *Word) bool {
	return w.Name == other.Name && w.Again == other.Again && (!w.Again || w.Place() == other.Place() && w.Cursor.Seq == other.Cursor.Seq)
}

// IsStranded is false for a word that is void.
func (w *Word) IsStranded() bool { return w.heading().isStranded() }

func (w *Word) isAlert() bool { return w.Kind == Alarm || w.Kind == Breach }

// Until is when its subject expires, or zero. What a bridge has published outlasts that, since a silent unit's last place is needed.
func (w *Word) Until() time.Time {
	if w.Expires <= 0 || w.Shared || w.Time.IsZero() || w.lastsWith() == "" {
		return time.Time{}
	}
	return w.Time.Add(w.Expires)
}

// lastsWith is the subject whose next update, removal or expiry ends it. What a crew has said stays said.
func (w *Word) lastsWith() string {
	if w.Kind == Message && w.Sender != "" || w.Kind >= twinAlarm && w.Kind <= acknowledgement {
		return ""
	}
	return w.Subject
}

// These begin the subjects that end one update, and that say which crew a device belongs to.
const endings, devices = packet.EndedPrefix, packet.DevicePrefix

// EndingOf is the subject under which the post takes an update off every screen. Being in the state, that reaches a late tablet at once.
func EndingOf(name tidecast.Name) string { return endings + name.String() }

// Ending returns the update that a subject ends. Its body is for people and other programs, and draws nothing.
func Ending(subject string) (name tidecast.Name, isEnding bool) {
	text, found := strings.CutPrefix(subject, endings)
	return name, found && name.UnmarshalText([]byte(text)) == nil
}

// DeviceSubject is where the post says whose a device is. Its value is the crew's name.
func DeviceSubject(uid string) string { return devices + uid }

// isSetting is true of a subject whose value is kept, and is no message.
func isSetting(subject string) bool {
	return strings.HasPrefix(subject, devices) || strings.HasPrefix(subject, site.RosterPrefix)
}

func isCrews(subject string) bool { return strings.HasPrefix(subject, crew.Prefix) }

func isBridges(subject string) bool {
	return strings.HasPrefix(subject, "cot/") || strings.HasPrefix(subject, "mqtt/")
}
