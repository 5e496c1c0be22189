//go:build !linux

package threads

// Slacken does nothing: only Linux has timer slack.
func Slacken() {}
