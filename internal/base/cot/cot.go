// Package cot reads, mends and frames Cursor on Target events, by the rules that ATAK applies to them.
package cot

import (
	"cmp"
	"strings"
	"time"
)

const (
	// Declaration comes before each event of a stream.
	Declaration = `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>` + "\n"
	// MaxEvent is in bytes. With its declaration, an event must fit ATAK's buffer.
	MaxEvent = 64<<10 - len(Declaration)
	// LongestEvent is what is read. An update has room for that, its stamp and its name.
	LongestEvent = 1<<20 - 128
	// MaxUID is in bytes.
	MaxUID = 256
	// DeleteType is that of an event which deletes another, or says that its device has gone.
	DeleteType = "t-x-d-d"

	pingType, pongType, negotiationTypes = "t-x-c-t", "t-x-c-t-r", "t-x-takp"
	chatType                             = "b-t-f"
	// Alerts are alarms, which a person raises and cancels, and breaches of a geofence.
	alertTypes, cancelType = "b-a-", "b-a-o-can"
	breachType, atomTypes  = "b-a-g", "a-"

	allChat = "All Chat Rooms"
	// alertsOwnUID ends a uid that ATAK uses for nothing but an alert. A tracker may go on to report its position under any other.
	alertsOwnUID = "-9-1-1"
)

// Event is one event, and the parts of it that decide where it goes.
type Event struct {
	XML               []byte // from <event to </event>, in a form that ATAK takes
	UID, Type         string
	Time, Stale       time.Time
	Arrived           time.Time // by the stamp of the bridge that read it, or zero
	Lat, Lon          float64
	Callsign, Remarks string
	// Deletes is the uid that this event removes from the map. Disconnects is one that it only greys out.
	Deletes, Disconnects string
	// To has the uids and callsigns that the event is addressed to, sorted. It is empty if it is for all.
	To []string
	// Partner is the uid of the one person that a chat message is for, or empty.
	Partner string
	// Archived says that ATAK keeps the marker or drawing past its stale time.
	Archived bool
	// Passed says that its bridge has read this cancellation or deletion after a newer alert. It ends nothing.
	Passed bool
	// Bridge is the number of the bridge that read it, if that could not put it in a stamp of the update's.
	Bridge uint32
	// Began is when its first bytes were read from a stream, if the rest came later.
	Began time.Time

	room                            struct{ id, name, sender string } // of a chat message
	link                            string                            // the uid in its last link
	team, role                      string                            // of a device
	emergency, cancel, chat, device bool
	timeless                        bool // its Time is made up
}

// Subject is the uid of the thing that the event is about.
func (e Event) Subject() string {
	if linked := e.Deletes + e.Disconnects; linked != "" {
		return linked
	}
	return e.UID
}

// Label is its subject in the state. Events of one uid that do not replace each other have different ones.
func (e Event) Label() string {
	label := "cot/" + e.Subject()
	if e.Disconnects != "" {
		label += "/lost"
	} else if e.Deletes != "" && strings.HasPrefix(e.UID, keptPrefix) {
		label += "/deleted"
	} else if e.IsBreach() {
		label += "/breach"
	} else if e.IsOtherAlert() {
		label += "/alert"
	}
	if len(e.To) > 0 {
		label += "/to/" + strings.Join(e.To, ",")
	}
	return label
}

// IsPing reports that the sender wants a Pong.
func (e Event) IsPing() bool { return e.Type == pingType }

// IsControl reports that the event is about its connection, and for nobody beyond.
func (e Event) IsControl() bool {
	return e.IsPing() || e.Type == pongType || strings.HasPrefix(e.Type, negotiationTypes)
}

// IsChat reports a chat message.
func (e Event) IsChat() bool { return e.chat || e.Type == chatType }

// IsUrgent reports an event that goes ahead of others.
func (e Event) IsUrgent() bool { return e.IsEmergency() || e.IsChat() }

// HasTime reports that its sender gave it its Time.
func (e Event) HasTime() bool { return !e.timeless }

// IsReceipt reports that the event only says that a chat message arrived, or was read.
func (e Event) IsReceipt() bool { return strings.HasPrefix(e.Type, chatType+"-") && !e.chat }

// IsReadReceipt reports that somebody has read the chat message whose id is this event's uid.
func (e Event) IsReadReceipt() bool { return e.Type == chatType+"-r" }

// IsPosition reports that the event says where a unit is, and nothing that a later one would not.
func (e Event) IsPosition() bool {
	return strings.HasPrefix(e.Type, atomTypes) && !e.IsEmergency() && !e.IsChat()
}

// IsDevice reports the position that a TAK client gives for itself, as opposed to a marker that it placed.
func (e Event) IsDevice() bool { return e.device && strings.HasPrefix(e.Type, atomTypes) }

// Raiser is the uid of the device that an alarm is from. ATAK's cancellation names that only in its own uid.
func (e Event) Raiser() string { return cmp.Or(e.link, strings.TrimSuffix(e.UID, alertsOwnUID)) }
