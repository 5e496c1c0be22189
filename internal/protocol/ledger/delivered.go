package ledger

// DeliveredPackets counts the packets from the start of the stream whose updates readers can have.
func (l *Ledger) DeliveredPackets() uint64 { return l.reading.packets }
