package reading

// Place is the packet in which update seq ends, if the node holds that packet.
func (u *Urgent) Place(seq uint64) uint64 { return u.stream.PlaceOf(seq - 1) }
