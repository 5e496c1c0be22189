package vfs

import "time"

// Dated is an FS that can tell a file from a copy of it.
type Dated interface {
	// Born is when a file was made, which renaming keeps and copying does not. It is 0 where the disk does not say.
	Born(name string) int64
}

// Timed is an FS that can tell whether a file has been written to since it was made.
type Timed interface {
	Ages(name string) (ages Ages, known bool)
}

// Ages says how long after its birth things last happened to a file.
type Ages struct {
	// Written can be set by anybody. A copy that keeps the original's times gives it the original's.
	Written time.Duration
	// Changed follows any write, and any change to the file's times, owner or names. Nobody can set it.
	Changed time.Duration
}
