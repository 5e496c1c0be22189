//go:build !amd64

package warm

func fetch(uintptr, *batch) {}

func fetchRange(_, _ uintptr) {}
