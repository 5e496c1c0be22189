//go:build !linux

package cards

func byIoctl() []Card { return nil }
