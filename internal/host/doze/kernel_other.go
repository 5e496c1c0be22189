//go:build !linux

package doze

func loweringWakes() bool { return false }
