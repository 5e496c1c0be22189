package apiwire

import (
	"time"

	"tidecast"
)

// CallsInDoubt is what is said of a list whose calls are Partial.
const CallsInDoubt = "the post has not read all of the urgent updates yet, so there may be other calls, and any that is listed may have been seen or have ended"

// Call is a call for help that stands. Its Sender is empty if the post has heard it through cot-in, and CallSign is then the device's.
type Call struct {
	// Seq is 0 while the post has only heard it, and has not published it.
	Seq      uint64        `json:"seq"`
	Name     tidecast.Name `json:"name"`
	Sender   string        `json:"sender"`
	CallSign string        `json:"call_sign,omitzero"`
	Time     time.Time     `json:"time,omitzero"`
	Text     string        `json:"text,omitzero"`
	// Seen is when it was first marked or replied to, or zero.
	Seen time.Time `json:"seen,omitzero"`
	// Partial says that there may be other calls, and that this one may have been seen or have ended.
	Partial bool `json:"partial,omitzero"`
}
