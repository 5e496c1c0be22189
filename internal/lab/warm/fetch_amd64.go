package warm

//go:noescape
func fetch(lines *[freeLines]uintptr)

func fetchRange(from, to uintptr)
