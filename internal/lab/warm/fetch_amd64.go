package warm

func fetch(from, to uintptr)
