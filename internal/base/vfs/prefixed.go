package vfs

import "strings"

// Prefixed is the files of a folder whose names start alike, as a folder of their own.
func Prefixed(folder FS, prefix string) FS { return prefixed{folder, prefix} }

type prefixed struct {
	FS
	prefix string
}

func (p prefixed) Open(name string, create bool) (File, error) {
	return p.FS.Open(p.prefix+name, create)
}

func (p prefixed) Remove(name string) error { return p.FS.Remove(p.prefix + name) }

func (p prefixed) Rename(from, to string) error { return p.FS.Rename(p.prefix+from, p.prefix+to) }

func (p prefixed) List() (own []string, err error) {
	names, err := p.FS.List()
	for _, name := range names {
		if rest, ok := strings.CutPrefix(name, p.prefix); ok {
			own = append(own, rest)
		}
	}
	return own, err
}

// FullName is what a file is called in the folder that has no prefix.
func FullName(folder FS, name string) string {
	if p, ok := folder.(prefixed); ok {
		return FullName(p.FS, p.prefix+name)
	}
	return name
}
