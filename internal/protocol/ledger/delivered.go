package ledger

// DeliveredPackets is how far the stream can be read here, and whether no gap lies behind that. What
// the node has shed is no gap, since it once had it or is not meant to.
func (l *Ledger) DeliveredPackets() (packets uint64, whole bool) {
	return l.reading.packets, l.log.Missing(l.log.Trimmed()) >= l.reading.packets
}
