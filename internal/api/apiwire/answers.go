package apiwire

import (
	"bytes"
	"encoding/json"
	"strconv"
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
	Untaken    bool             `json:"untaken,omitzero"`
	Repeat     bool             `json:"repeat,omitzero"`
	Unreadable uint64           `json:"unreadable,omitzero"`
	Last       uint64           `json:"last,omitzero"`
}

// NewOutcome prepares an outcome for the wire.
func NewOutcome(o tidecast.Outcome) Outcome {
	return Outcome{
		o.Verdict, o.Cursor.Seq, o.Cursor, o.Waited.Round(time.Microsecond).Seconds(), o.Reason, o.RetryAfter.Seconds(),
		o.Untaken, o.Repeat, o.Unreadable, o.Last,
	}
}

// Native undoes NewOutcome.
func (o Outcome) Native() tidecast.Outcome {
	duration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return tidecast.Outcome{
		Verdict: o.Verdict, Cursor: o.Cursor, Waited: duration(o.Waited), Reason: o.Reason, RetryAfter: duration(o.RetryAfter),
		Untaken: o.Untaken, Repeat: o.Repeat, Unreadable: o.Unreadable, Last: o.Last,
	}
}

// A stream has a line for each update, and nearly all are plain acceptances. Those are written and read by hand,
// since encoding/json would take longer over them than the mesh does over the updates.
const (
	beforeSeq    = `{"verdict":"accepted","seq":`
	beforeCursor = `,"cursor":"`
	beforeWait   = `","waited_s":`
	lineEnd      = "}\n"
)

// AppendLine appends the outcome as a line of JSON.
func (o Outcome) AppendLine(out []byte) []byte {
	if o.Seq == 0 || o != (Outcome{Verdict: tidecast.Accepted, Seq: o.Cursor.Seq, Cursor: o.Cursor, Waited: o.Waited}) {
		line, _ := json.Marshal(o) // this type always encodes
		return append(append(out, line...), '\n')
	}
	out = strconv.AppendUint(append(out, beforeSeq...), o.Seq, 10)
	out, _ = o.Cursor.AppendText(append(out, beforeCursor...))
	out = strconv.AppendFloat(append(out, beforeWait...), o.Waited, 'f', -1, 64)
	return append(out, lineEnd...)
}

// ParseOutcomeLine undoes AppendLine.
func ParseOutcomeLine(line []byte) (Outcome, error) {
	if rest, accepted := bytes.CutPrefix(line, []byte(beforeSeq)); accepted {
		_, rest, _ = bytes.Cut(rest, []byte(beforeCursor))
		place, wait, _ := bytes.Cut(rest, []byte(beforeWait))
		cursor, cursorErr := tidecast.ParseCursor(string(place))
		waited, waitErr := strconv.ParseFloat(string(bytes.TrimSuffix(wait, []byte(lineEnd))), 64)
		if cursorErr == nil && waitErr == nil {
			return Outcome{Verdict: tidecast.Accepted, Seq: cursor.Seq, Cursor: cursor, Waited: waited}, nil
		}
	}
	var o Outcome
	err := json.Unmarshal(line, &o)
	return o, err
}
