package picture

import (
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
)

// The post's list is given a routine report only if the post has marked it, so no screen may take any other for a call.
func FuzzThePostMarksEveryRoutineReportThatIsACall(f *testing.F) {
	const alarm = `<event uid="a" type="b-a-o-tbl" time="2000-01-01T00:00:00Z" stale="2000-01-01T00:01:00Z"><point lat="1" lon="2"/></event>`
	var wide []byte
	for _, letter := range []byte(alarm) {
		wide = append(wide, letter, 0)
	}
	for _, body := range []string{
		"SOS", " \n mayday caf\xe9", "SOS\x00", "ſOS", alarm, "\xff\xfe" + string(wide), string(crew.Report{Kind: crew.SOS}.Encode()),
		`{"type":"Feature","properties":{"kind":"note","text":"\u0053OS"}}`,
		`<event uid="a" type="b-t-f" time="2000-01-01T00:00:00Z" stale="2000-01-01T00:01:00Z"><point lat="1" lon="2"/><detail><remarks>&#83;OS</remarks></detail></event>`,
	} {
		f.Add("", []byte(body))
		f.Add("crews/Boat/s", []byte(body))
	}
	f.Fuzz(func(t *testing.T, subject string, body []byte) {
		u := tidecast.Update{Sender: "Boat", Body: body}
		u.Subject = subject
		if r := Read(u); slices.ContainsFunc(r.Words, (*Word).IsSOS) && (!r.BearsOnCalls() || !distress.Concerns(packet.Label{Sender: "Boat"}, body)) {
			t.Errorf("%q is a call that the post would not list", body)
		}
	})
}
