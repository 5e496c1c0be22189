package packet

import (
	"cmp"
	"fmt"
)

// Term names one life of a post. The nonce keeps two lives apart when a rolled-back count repeats.
type Term struct {
	Count uint32
	Nonce uint64
}

// Compare orders terms from the oldest to the newest.
func (t Term) Compare(other Term) int {
	return cmp.Or(cmp.Compare(t.Count, other.Count), cmp.Compare(t.Nonce, other.Nonce))
}

// After reports whether t is newer than other.
func (t Term) After(other Term) bool { return t.Compare(other) > 0 }

// IsZero reports whether t names no term.
func (t Term) IsZero() bool { return t == Term{} }

func (t Term) String() string { return fmt.Sprintf("%d-%016x", t.Count, t.Nonce) }
