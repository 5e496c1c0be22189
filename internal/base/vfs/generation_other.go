//go:build !linux

package vfs

func (*Folder) generation(string) int64 { return 0 }
