// Package rebind binds an address that may only just have been closed, or that the machine has yet to be given.
//
// A child that any goroutine starts holds copies of the process's sockets until it runs its program. So an address
// can stay in use for a moment after Close has returned. So can that of a program which was killed.
package rebind

import (
	"errors"
	"syscall"
	"time"
)

// Tries are counted, and not timed, so that a machine that stalls does not use them up.
const tries, pause = 100, 10 * time.Millisecond

// Patiently calls bind until it no longer finds the address in use, for about a second.
func Patiently[Socket any](bind func() (Socket, error)) (Socket, error) {
	for try := 1; ; try++ {
		if socket, err := bind(); try == tries || !errors.Is(err, syscall.EADDRINUSE) {
			return socket, err
		}
		time.Sleep(pause)
	}
}
