package apiwire

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// Fingerprint stands for an update's content.
type Fingerprint uint64

// Unreadable is the Fingerprint of an update that no node in reach has.
const Unreadable Fingerprint = 0

// FingerprintOf ignores zeros at the start, which a power cut leaves before a log's next line.
func FingerprintOf(body []byte) Fingerprint {
	if body == nil {
		return Unreadable
	}
	return Fingerprint(max(xxhash.Sum64(bytes.TrimLeft(body, "\x00")), 1))
}

// Published lists some of one publisher's accepted updates, in order.
type Published struct {
	Fingerprints []Fingerprint `json:"fingerprints"`
	Numbers      []uint64      `json:"numbers"`
	More         bool          `json:"more,omitzero"`
	// Untraced is tidecast.ErrUntraced.
	Untraced bool `json:"untraced,omitzero"`
}
