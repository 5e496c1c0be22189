package apiwire

import (
	"time"

	"tidecast"
)

// CursorBeat is the longest that a stream of cursors is silent. It then has an empty line.
const CursorBeat = time.Second

// GivenCursor is a line of such a stream. It answers the first Asked bytes of the request's body.
type GivenCursor struct {
	Asked  uint64          `json:"asked"`
	Cursor tidecast.Cursor `json:"cursor"`
}
