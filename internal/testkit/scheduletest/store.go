package scheduletest

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

// Content is packet n of the stream.
func Content(n uint64) []byte { return fmt.Appendf(nil, "packet %d", n) }

// Store is a schedule.Store that fails its test unless it is given the stream in order.
type Store struct {
	T          testing.TB
	Prefix     uint64
	Trimmed    uint64
	Forged     uint64
	Unreadable bool
}

// Missing implements schedule.Store.
func (s *Store) Missing(from uint64) uint64 { return max(from, s.Prefix) }

// Verified implements schedule.Store.
func (s *Store) Verified(from uint64) uint64 { return s.Missing(from) }

// Forgeries implements schedule.Store.
func (s *Store) Forgeries() uint64 { return s.Forged }

// Floor implements schedule.Store.
func (s *Store) Floor() uint64 { return s.Trimmed }

// Packet implements schedule.Store.
func (s *Store) Packet(n uint64, into []byte) []byte {
	if n < s.Trimmed || n >= s.Prefix || s.Unreadable {
		return nil
	}
	return append(into, Content(n)...)
}

// Put implements schedule.Store.
func (s *Store) Put(_ time.Duration, n uint64, packet []byte) {
	if n != s.Prefix || !bytes.Equal(packet, Content(n)) {
		s.T.Fatalf("with a prefix of %d, packet %d was put as %q", s.Prefix, n, packet)
	}
	s.Prefix++
}
