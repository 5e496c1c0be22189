package vfs

// OpenToRead opens a file that is not to be changed. A file system that has stopped taking writes can hold up Open, and not this.
func OpenToRead(folder FS, name string) (File, error) {
	switch f := folder.(type) {
	case prefixed:
		return OpenToRead(f.FS, f.prefix+name)
	case *Folder:
		return readOnlyFolder{folder: f}.Open(name, false)
	}
	return folder.Open(name, false)
}
