package trial

import "tidecast/internal/base/radio"

// Rule is a way to charge air time.
type Rule string

const (
	// ByTheByte charges everyone each byte that they send. A link carries a full frame's bytes for each
	// frame of its rate.
	ByTheByte Rule = "bytes"
	// ByTheFrame is the scenarios' own rule: any frame costs the same, and holds one update. The peers
	// have no such frames, so they still pay by the byte, at a price that makes an update cost about one.
	ByTheFrame Rule = "frames"
)

// peerFraming is about what a peer adds to an update.
const peerFraming = 36

// FrameBytes is how many of a peer's bytes cost one frame of air time.
func (r Rule) FrameBytes() float64 {
	if r == ByTheByte {
		return radio.MaxFrame
	}
	return UpdateBytes + peerFraming
}

// byteShare is the rule as tidecast's radio takes it.
func (r Rule) byteShare() float64 {
	if r == ByTheByte {
		return 1
	}
	return 0
}
