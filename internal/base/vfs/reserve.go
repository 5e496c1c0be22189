package vfs

// Reserve sets room aside for a range of a file, where the system can, and leaves the file's size as
// it is. Each sync of a growing file then writes less of the file system's own records to the device.
func Reserve(file File, offset, length int64) {
	if f, ok := file.(interface{ reserve(offset, length int64) }); ok {
		f.reserve(offset, length)
	}
}

// Release gives back the room of a range of a file that holds only zeros, where the system can.
func Release(file File, offset, length int64) {
	if f, ok := file.(interface{ release(offset, length int64) }); ok {
		f.release(offset, length)
	}
}
