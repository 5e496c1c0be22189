package apiwire

import (
	"time"
	"unicode/utf8"

	"tidecast"
)

// Update is a tidecast.Update as JSON. It has Text where the body is UTF-8, and otherwise Base64.
type Update struct {
	Seq       uint64          `json:"seq"`
	Cursor    tidecast.Cursor `json:"cursor"`
	Text      *string         `json:"text,omitzero"`
	Base64    []byte          `json:"base64,omitzero"`
	Recovered bool            `json:"recovered,omitzero"`
	Origin    tidecast.Cursor `json:"origin,omitzero"`
	Urgent    bool            `json:"urgent,omitzero"`
	Time      time.Time       `json:"time,omitzero"`
}

// NewUpdate prepares an update for the wire.
func NewUpdate(u tidecast.Update) Update {
	update := Update{Seq: u.Cursor.Seq, Cursor: u.Cursor, Recovered: u.Recovered, Origin: u.Origin, Urgent: u.Urgent, Time: u.Time.UTC()}
	if utf8.Valid(u.Body) {
		update.Text = new(string(u.Body))
	} else {
		update.Base64 = u.Body
	}
	return update
}
