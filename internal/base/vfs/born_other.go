//go:build android || !linux

package vfs

// Born implements Dated.
func (*Folder) Born(string) int64 { return 0 }
