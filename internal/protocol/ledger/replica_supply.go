package ledger

// Supply is the stream as the scheduler sees it: the live run, and before that what the log has shed while a current
// neighbour lacked it. No receipt or claim counts those packets, since they are only in memory.
type Supply struct{ *replica }

// Supply returns the scheduler's store.
func (l *replica) Supply() Supply { return Supply{l} }

// Floor is the first packet that can be sent. Packet may return nil for any before it.
func (s Supply) Floor() uint64 { return s.history.backlog.SupplyFloor() }

// Packet appends packet n to into, or returns nil if it cannot be read.
func (s Supply) Packet(n uint64, into []byte) []byte {
	if raw := s.history.backlog.Owed(n); raw != nil && n < s.office.sendable() {
		return append(into, raw...)
	}
	return s.replica.Packet(n, into)
}
