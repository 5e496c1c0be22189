package warm

//go:noescape
func fetch(origin uintptr, lines *batch)

func fetchRange(from, to uintptr)
