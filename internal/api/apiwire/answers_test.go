package apiwire

import (
	"encoding/json"
	"testing"
	"time"

	"tidecast"
)

func FuzzAnOutcomesLineIsItsJSON(f *testing.F) {
	f.Add(true, uint64(41), uint32(1), int64(0), "", false)
	f.Add(true, uint64(1)<<63, uint32(0), int64(time.Microsecond), "", false)
	f.Add(true, uint64(7), uint32(1000001), int64(90*time.Minute+1234567), "", true)
	f.Add(false, uint64(0), uint32(0), int64(time.Second), `it said "no"`, false)
	f.Fuzz(func(t *testing.T, accepted bool, seq uint64, term uint32, waited int64, reason string, repeat bool) {
		native := tidecast.Outcome{Verdict: tidecast.Refused, Cursor: tidecast.Cursor{Seq: seq}, Waited: time.Duration(waited), Reason: reason, Repeat: repeat}
		if native.Cursor.Term.Count = term; accepted {
			native.Verdict = tidecast.Accepted
		}
		want, err := json.Marshal(NewOutcome(native))
		line := NewOutcome(native).AppendLine(nil)
		if err != nil || string(line) != string(want)+"\n" {
			t.Fatalf("wrote %s, want %s, %v", line, want, err)
		}
		var decoded Outcome
		if err := json.Unmarshal(line, &decoded); err != nil {
			t.Fatal(err)
		}
		if parsed, err := ParseOutcomeLine(line); err != nil || parsed != decoded {
			t.Fatalf("%s was read as %+v, %v", line, parsed, err)
		}
	})
}
