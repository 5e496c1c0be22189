//go:build !linux

package cards

import "syscall"

// Confine leaves the choice of a card to the routing table.
func Confine(syscall.RawConn, int) error { return nil }
