package vfs

// Uncache has the next read of a synced range come from the medium, where the system allows, and not from its cache.
func Uncache(file File, offset, length int64) {
	if f, ok := file.(interface{ Uncache(offset, length int64) }); ok {
		f.Uncache(offset, length)
	}
}
