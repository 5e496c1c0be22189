package apiwire

import (
	"time"

	"tidecast"
)

// OutcomeLines is the content type of a stream's answer: one Outcome to a line.
const OutcomeLines = "application/x-ndjson"

// Outcome is a tidecast.Outcome as JSON.
type Outcome struct {
	Verdict    tidecast.Verdict `json:"verdict"`
	Seq        uint64           `json:"seq,omitzero"`
	Cursor     tidecast.Cursor  `json:"cursor,omitzero"`
	Waited     float64          `json:"waited_s"`
	Reason     string           `json:"reason,omitzero"`
	RetryAfter float64          `json:"retry_after_s,omitzero"`
	Repeat     bool             `json:"repeat,omitzero"`
	Unreadable uint64           `json:"unreadable,omitzero"`
}

// NewOutcome prepares an outcome for the wire.
func NewOutcome(o tidecast.Outcome) Outcome {
	return Outcome{
		o.Verdict, o.Cursor.Seq, o.Cursor, o.Waited.Round(time.Microsecond).Seconds(), o.Reason, o.RetryAfter.Seconds(),
		o.Repeat, o.Unreadable,
	}
}

// Native undoes NewOutcome.
func (o Outcome) Native() tidecast.Outcome {
	duration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return tidecast.Outcome{
		Verdict: o.Verdict, Cursor: o.Cursor, Waited: duration(o.Waited), Reason: o.Reason, RetryAfter: duration(o.RetryAfter),
		Repeat: o.Repeat, Unreadable: o.Unreadable,
	}
}
