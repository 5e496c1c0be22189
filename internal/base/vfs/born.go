package vfs

import "time"

// Dated is an FS that can tell a file from a copy of it.
type Dated interface {
	// Born is when a file was made, which renaming keeps and copying does not. It is 0 where the disk does not say.
	Born(name string) int64
}

// Timed is an FS that can tell whether a file has been written to since it was made.
type Timed interface {
	// WrittenAtAge is how long after its birth a file was last written. A copy that keeps the original's times makes that negative.
	WrittenAtAge(name string) (age time.Duration, known bool)
}
