package apiwire

import (
	"time"

	"tidecast"
)

// Call is a call for help that stands. Its Sender is empty if the post has heard it through cot-in, and CallSign is then the device's.
type Call struct {
	Seq      uint64        `json:"seq"`
	Name     tidecast.Name `json:"name"`
	Sender   string        `json:"sender"`
	CallSign string        `json:"call_sign,omitzero"`
	Time     time.Time     `json:"time,omitzero"`
	Text     string        `json:"text,omitzero"`
	// Seen is when it was first marked or replied to, or zero.
	Seen time.Time `json:"seen,omitzero"`
	// Partial says that the post cannot read all of the urgent updates, so there may be other calls.
	Partial bool `json:"partial,omitzero"`
}
