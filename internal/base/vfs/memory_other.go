//go:build !linux

package vfs

// InMemory reports that a folder lasts only until the next boot. Only Linux tells.
func InMemory(string) bool { return false }
