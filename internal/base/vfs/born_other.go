//go:build android || !linux

package vfs

import "os"

// BornAt is not known here.
func BornAt(*os.File) int64 { return 0 }

// Born implements Dated.
func (f *Folder) Born(name string) int64 { return f.generation(name) }
