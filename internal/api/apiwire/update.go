package apiwire

import (
	"encoding/json"
	"math"
	"time"
	"unicode/utf8"

	"tidecast"
)

// Update is a tidecast.Update as JSON. It has Text where the body is UTF-8, and otherwise Base64.
type Update struct {
	Seq        uint64           `json:"seq"`
	Cursor     tidecast.Cursor  `json:"cursor"`
	Name       tidecast.Name    `json:"name,omitzero"`
	Subject    string           `json:"subject,omitzero"`
	Removed    bool             `json:"removed,omitzero"`
	Expires    float64          `json:"expires_s,omitzero"`
	Stamp      tidecast.Stamp   `json:"stamp,omitzero"`
	Sender     string           `json:"sender,omitzero"`
	CallSign   string           `json:"call_sign,omitzero"`
	Sent       time.Time        `json:"sent,omitzero"`
	MayRepeat  bool             `json:"may_repeat,omitzero"`
	Passed     bool             `json:"passed,omitzero"`
	Text       *string          `json:"text,omitzero"`
	Base64     []byte           `json:"base64,omitzero"`
	Recovered  bool             `json:"recovered,omitzero"`
	Origin     tidecast.Cursor  `json:"origin,omitzero"`
	Superseded bool             `json:"superseded,omitzero"`
	Unjudged   bool             `json:"unjudged,omitzero"`
	Again      bool             `json:"again,omitzero"`
	Urgent     bool             `json:"urgent,omitzero"`
	Time       time.Time        `json:"time,omitzero"`
	Part       bool             `json:"part,omitzero"`
	Signed     bool             `json:"signed,omitzero"`
	To         tidecast.Address `json:"to,omitzero"`
	For        tidecast.Members `json:"for,omitzero"`
	ForOthers  bool             `json:"for_others,omitzero"`
	ToUnsure   bool             `json:"to_unsure,omitzero"`
}

// NewUpdate prepares an update for the wire.
func NewUpdate(u tidecast.Update) Update {
	update := Update{Seq: u.Cursor.Seq, Cursor: u.Cursor, Recovered: u.Recovered, Origin: u.Origin, Urgent: u.Urgent, Time: u.Time.UTC(), Part: u.Part, Stamp: u.Stamp, Signed: u.Signed}
	update.Subject, update.Removed, update.Expires, update.Sender, update.Sent = u.Subject, u.Removes, u.Expires.Seconds(), u.Sender, u.Sent.UTC()
	update.Name, update.Superseded, update.Unjudged, update.Again, update.MayRepeat, update.Passed = u.Name, u.Superseded, u.Unjudged, u.Again, u.MayRepeat, u.Passed
	if update.To, update.For, update.ForOthers, update.ToUnsure, update.CallSign = u.To, u.For, u.ForOthers, u.ToUnsure, u.CallSign; utf8.Valid(u.Body) {
		update.Text = new(string(u.Body))
	} else {
		update.Base64 = u.Body
	}
	return update
}

// Native undoes NewUpdate.
func (u Update) Native() tidecast.Update {
	update := tidecast.Update{
		Cursor: u.Cursor, Body: u.Base64, Sender: u.Sender, CallSign: u.CallSign, Sent: u.Sent, Recovered: u.Recovered, Origin: u.Origin, Urgent: u.Urgent, Time: u.Time, Part: u.Part,
		Name: u.Name, Superseded: u.Superseded, Unjudged: u.Unjudged, Again: u.Again, MayRepeat: u.MayRepeat, Passed: u.Passed, Signed: u.Signed, For: u.For, ForOthers: u.ForOthers, ToUnsure: u.ToUnsure,
		Label: tidecast.Label{Subject: u.Subject, Removes: u.Removed, Stamp: u.Stamp, To: u.To, Expires: time.Duration(math.Round(u.Expires*1000)) * time.Millisecond},
	}
	if u.Text != nil {
		update.Body = []byte(*u.Text)
	}
	return update
}

// StateEvent is a tidecast.Event other than a value, as JSON.
type StateEvent struct {
	Kind    tidecast.EventKind `json:"kind"`
	Cursor  *tidecast.Cursor   `json:"cursor,omitzero"`
	Partial bool               `json:"partial,omitzero"`
}

// NewStateEvent prepares one for the wire.
func NewStateEvent(e tidecast.Event) StateEvent {
	event := StateEvent{Kind: e.Kind, Partial: e.Partial}
	if e.Kind == tidecast.Exact || e.Cursor.Seq > 0 {
		event.Cursor = &e.Cursor
	}
	return event
}

// ParseEvent reads the JSON of an Update or a StateEvent.
func ParseEvent(text []byte) (tidecast.Event, error) {
	either := struct {
		Update
		Kind    tidecast.EventKind `json:"kind"`
		Partial bool               `json:"partial"`
	}{Kind: tidecast.Value}
	err := json.Unmarshal(text, &either)
	return tidecast.Event{Kind: either.Kind, Update: either.Native(), Partial: either.Partial}, err
}
