package vfs

import "io/fs"

// ReadOnly is a view of a folder through which nothing can be changed.
func ReadOnly(folder FS) FS { return readOnlyView{folder: folder} }

type readOnlyView struct {
	readOnly
	folder FS
}

func (v readOnlyView) List() ([]string, error) { return v.folder.List() }

func (v readOnlyView) Open(name string, _ bool) (File, error) {
	file, err := v.folder.Open(name, false)
	if err != nil {
		return nil, err
	}
	return viewedFile{file}, nil
}

type viewedFile struct{ File }

func (viewedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (viewedFile) Truncate(int64) error               { return fs.ErrPermission }
func (viewedFile) Sync() error                        { return nil }
