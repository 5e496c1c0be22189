package packet

import (
	"bytes"
	"slices"
	"strings"
)

// callHead is how much of a report is searched for the signs of a call.
const callHead = 4 << 10

// callSigns are in each form of a call for help or of its end: words, the map's report, and an event from ATAK.
var callSigns = [][]byte{[]byte("sos"), []byte("mayday"), []byte(`"safe"`), []byte("b-a-"), []byte("<emergency")}

// MayConcernACall is a quick test of a crew's report. A routine one that fails it is no call for help, whatever it says.
func MayConcernACall(body []byte) bool {
	if body = body[:min(len(body), callHead)]; bytes.IndexByte(body, 0) >= 0 { // a file
		return false
	}
	body = bytes.ToLower(body)
	return slices.ContainsFunc(callSigns, func(sign []byte) bool { return bytes.Contains(body, sign) })
}

// BearsOnCalls picks the routine updates that may raise, mark or end a call for help. Skips lead to them, so the post lists its calls without reading all of its log.
func (l Label) BearsOnCalls(body []byte) bool {
	isUnder := func(prefix string) bool { return strings.HasPrefix(l.Subject, prefix) }
	return isUnder(EndedPrefix) || isUnder(SeenPrefix) || isUnder(DevicePrefix) || l.Sender != "" && MayConcernACall(body)
}
