package apiwire

import (
	"errors"
	"time"
	"unicode/utf8"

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
}

// NewOutcome prepares an outcome for the wire.
func NewOutcome(o tidecast.Outcome) Outcome {
	return Outcome{o.Verdict, o.Cursor.Seq, o.Cursor, o.Waited.Round(time.Microsecond).Seconds(), o.Reason, o.RetryAfter.Seconds()}
}

// Native undoes NewOutcome.
func (o Outcome) Native() tidecast.Outcome {
	duration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return tidecast.Outcome{
		Verdict: o.Verdict, Cursor: o.Cursor, Waited: duration(o.Waited), Reason: o.Reason, RetryAfter: duration(o.RetryAfter),
	}
}

// Update is a tidecast.Update as JSON. It has Text where the body is UTF-8, and otherwise Base64.
type Update struct {
	Seq       uint64          `json:"seq"`
	Cursor    tidecast.Cursor `json:"cursor"`
	Text      *string         `json:"text,omitzero"`
	Base64    []byte          `json:"base64,omitzero"`
	Recovered bool            `json:"recovered,omitzero"`
}

// NewUpdate prepares an update for the wire.
func NewUpdate(u tidecast.Update) Update {
	update := Update{Seq: u.Cursor.Seq, Cursor: u.Cursor, Recovered: u.Recovered}
	if utf8.Valid(u.Body) {
		update.Text = new(string(u.Body))
	} else {
		update.Base64 = u.Body
	}
	return update
}

// The kinds of Problem that a reader can act on.
const (
	Branch    = "branch"
	Trimmed   = "trimmed"
	OtherSite = "other_site"
)

// Problem is an error as JSON.
type Problem struct {
	Reason string           `json:"reason"`
	Kind   string           `json:"kind,omitzero"`
	Resume *tidecast.Cursor `json:"resume,omitzero"`
	First  uint64           `json:"first,omitzero"`
}

// NewProblem prepares an error for the wire.
func NewProblem(err error) Problem {
	problem := Problem{Reason: err.Error()}
	if branch, ok := errors.AsType[*tidecast.BranchError](err); ok {
		problem.Kind, problem.Resume = Branch, &branch.Resume
	} else if trimmed, ok := errors.AsType[*tidecast.TrimmedError](err); ok {
		problem.Kind, problem.First = Trimmed, trimmed.First
	} else if errors.Is(err, tidecast.ErrOtherSite) {
		problem.Kind = OtherSite
	}
	return problem
}

// Native undoes NewProblem.
func (p Problem) Native() error {
	switch {
	case p.Kind == Branch && p.Resume != nil:
		return &tidecast.BranchError{Resume: *p.Resume}
	case p.Kind == Trimmed:
		return &tidecast.TrimmedError{First: p.First}
	case p.Kind == OtherSite:
		return tidecast.ErrOtherSite
	}
	return errors.New(p.Reason)
}
