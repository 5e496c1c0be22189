package standing

import (
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/api/geojson"
)

// endings begins the subject of an update that ends one other, which the rest of the subject names.
const endings = "ended/"

// EndingOf is the subject under which the post takes an update off every screen. Being in the state, that reaches a late tablet at once.
func EndingOf(name tidecast.Name) string { return endings + name.String() }

// IsEnding reports such an update. Its body is for people and other programs, and changes nothing on a screen.
func IsEnding(subject string) bool {
	name, found := strings.CutPrefix(subject, endings)
	return found && new(tidecast.Name).UnmarshalText([]byte(name)) == nil
}

// Tenure says how long something on a screen lasts, unless an ending names it.
type Tenure struct {
	// It lasts until its Subject's next update, or its expiry.
	Subject string    `json:"subject,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	// Shared says that a bridge gave the subject. One topic carries many things, so the bridge's next update does not end it.
	Shared bool `json:"shared,omitzero"`
	// Lingers says that it outlasts its subject's expiry, since a silent unit's last place is needed.
	Lingers bool `json:"lingers,omitzero"`
	// Cancels says that its update took the subject out of the state, so that it stands while the state lacks that.
	Cancels bool `json:"cancellation,omitzero"`
	Twin    Twin `json:"twin_keys,omitzero"`
	// Call is the uid of the crew's call for help that these words raise, or with AllClear end.
	Call     string `json:"call,omitzero"`
	AllClear bool   `json:"all_clear,omitzero"`
}

func isBridged(subject string) bool {
	return strings.HasPrefix(subject, "cot/") || strings.HasPrefix(subject, "mqtt/")
}

// Of takes one of the post's updates, with its body if that is an event or a message from MQTT. It also reports whether
// the update ends what its subject has shown before, in which case a screen must keep the mark for Screen.Latest.
func Of(u tidecast.Update, event *cot.Event, envelope *geojson.Envelope) (m Mark, t Tenure, ends bool) {
	m, t.Subject, t.Cancels = MarkOf(u), u.Subject, u.Removes
	if event != nil {
		m.Timing, t.Shared, t.Twin = event.Timing(u.Time, u.Recovered), strings.HasPrefix(u.Subject, "cot/"+event.Subject()), twinOf(*event)
	} else if envelope != nil {
		m.Timing, t.Shared = envelope.Timing(u.Time), strings.HasPrefix(u.Subject, "mqtt/")
	}
	if t.Lingers = t.Shared && u.Expires > 0; u.Expires > 0 && !t.Shared {
		t.Until = u.Time.Add(u.Expires)
	}
	return m, t, u.Subject != "" && !t.Shared
}

// SweepOf is a name under which a screen must keep an update's mark for Screen.Latest, or is empty. A removal, and a topic's
// routine collection, end the subject's earlier features whatever comes after them. An urgent one may be another call for help.
func SweepOf(u tidecast.Update, envelope *geojson.Envelope) string {
	if u.Removes || envelope != nil && envelope.IsCollection && !u.Urgent && strings.HasPrefix(u.Subject, "mqtt/") {
		return sweeps + u.Subject
	}
	return ""
}

// sweeps begins no subject.
const sweeps = "\nswept "
