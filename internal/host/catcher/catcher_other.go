//go:build !linux

package catcher

import (
	"crypto/tls"
	"net"
)

// Catcher catches nothing here, where no ATAK runs.
type Catcher struct{}

func Start(string, func(error), func([]Caught) bool) *Catcher        { return nil }
func (*Catcher) HoldListener(*net.TCPListener) (release func())      { return func() {} }
func (*Catcher) HoldDatagrams(string, *net.UDPConn) (release func()) { return func() {} }
func (*Catcher) Stop()                                               {}

// Tap takes what it reads.
type Tap struct {
	ID     string
	socket *net.TCPConn
	tls    *handshake
}

func (*Catcher) Tap(socket *net.TCPConn) *Tap { return &Tap{ID: newID(), socket: socket} }
func (t *Tap) Read(into []byte) (int, error)  { return t.socket.Read(into) }
func (*Tap) Hold(*tls.Conn)                   {}
func (*Tap) Place() int                       { return 0 }
func (*Tap) Kept() int                        { return 0 }
func (*Tap) IsFull() bool                     { return false }
func (*Tap) Settle(int)                       {}
func (*Tap) Close()                           {}
