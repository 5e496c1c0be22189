//go:build !amd64

package warm

func fetch(*[freeLines]uintptr) {}

func fetchRange(_, _ uintptr) {}
