//go:build android || !linux

package vfs

// Born implements Dated.
func (f *Folder) Born(name string) int64 { return f.generation(name) }
