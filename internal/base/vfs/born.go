package vfs

// Dated is an FS that can tell a file from a copy of it.
type Dated interface {
	// Born is when a file was made, which renaming keeps and copying does not. It is 0 where the disk does not say.
	Born(name string) int64
}
