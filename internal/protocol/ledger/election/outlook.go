package election

// MayNeedPromote reports a poll whose answers so far would hold it up even if all the rest came.
func (e *Election) MayNeedPromote() bool { return e.poll != nil && e.mayLackMembers(e.poll) }
