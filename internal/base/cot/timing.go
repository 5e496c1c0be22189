package cot

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A stamp is a comment at the very end of an event, which says when a bridge read it.
const (
	stampOpening, stampClosing = "<!--arrived ", "-->" + end
	StampBytes                 = len(stampOpening) + len(timeLayout) + len(stampClosing)
	// passedOpening is as long, so that an event is the same up to its stamp whichever bridge has read it.
	passedOpening = "<!--belated "
	// So is namedOpening, which has a bridge's number, of BridgeBits, in place of the word.
	namedOpening, BridgeBits = "<!--%07x ", 28
)

// Stamp returns an event's XML with the time at which a bridge read it. Parse takes the stamp off again.
func Stamp(xml []byte, arrived time.Time) []byte { return stamp(xml, stampOpening, arrived) }

// Stamped is Stamp, and also says whether the event was passed, or else any Bridge that it has.
func (e Event) Stamped(arrived time.Time) []byte {
	if e.Passed {
		return stamp(e.XML, passedOpening, arrived)
	} else if e.Bridge != 0 {
		return stamp(e.XML, fmt.Sprintf(namedOpening, e.Bridge), arrived)
	}
	return Stamp(e.XML, arrived)
}

func stamp(xml []byte, opening string, arrived time.Time) []byte {
	return slices.Concat(bytes.TrimSuffix(xml, []byte(end)), []byte(opening+formatTime(arrived)+stampClosing))
}

// cutStamp returns an event that has only what the stamp says.
func cutStamp(text []byte) (xml []byte, said Event) {
	at := len(text) - StampBytes
	if at < 0 || !bytes.HasSuffix(text, []byte(stampClosing)) {
		return text, Event{}
	}
	opening, rest := string(text[at:at+len(stampOpening)]), string(text[at+len(stampOpening):])
	bridge, _ := strconv.ParseUint(strings.Trim(opening, "<!- "), 16, BridgeBits)
	arrived, err := time.Parse(timeLayout+stampClosing, rest)
	if err != nil || opening != stampOpening && opening != passedOpening && opening != fmt.Sprintf(namedOpening, bridge) {
		return text, Event{}
	}
	return slices.Concat(text[:at], []byte(end)), Event{Arrived: arrived, Passed: opening == passedOpening, Bridge: uint32(bridge)}
}

// Waited is how long the event took from its bridge into the stream, given the time of its update.
func (e Event) Waited(published time.Time) time.Duration {
	if e.Arrived.IsZero() || published.IsZero() {
		return 0
	}
	return published.Sub(e.Arrived)
}
