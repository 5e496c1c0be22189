//go:build !linux

package rebind

import "syscall"

// AllowAbsent does nothing, since only Linux binds an address that the machine lacks.
func AllowAbsent(_, _ string, _ syscall.RawConn) error { return nil }
