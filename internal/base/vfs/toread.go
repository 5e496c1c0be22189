package vfs

// OpenToRead opens a file that is not to be changed. A file system that has stopped taking writes can hold up Open, and not this.
// Nor can one that has stopped altogether, once the folder's Watchdog watches.
func OpenToRead(folder FS, name string) (File, error) {
	switch f := folder.(type) {
	case prefixed:
		return OpenToRead(f.FS, f.prefix+name)
	case *Folder:
		return f.openWatched(readOnlyFolder{folder: f}, name)
	}
	return folder.Open(name, false)
}
