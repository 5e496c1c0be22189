//go:build !amd64

package warm

func fetch(_, _ uintptr) {}
