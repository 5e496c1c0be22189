package catcher

import (
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/vfs"
)

const (
	processName = "tidecast-catcher"
	lineFD      = 3
	// A client is read for lastCall after it is told that the connection has ended, and for mostCaught bytes.
	lastCall, mostCaught = time.Second, 16 << 20
	// mostSockets fit a file's name.
	mostSockets = 9999
)

// The second process is the same program, under another name. This runs before any main, so a test's program serves too.
func init() {
	if len(os.Args) == 2 && os.Args[0] == processName {
		signal.Ignore(syscall.SIGTERM, syscall.SIGHUP, syscall.SIGINT) // systemd sends one to what outlives a service, and then waits
		save(os.Args[1], awaitDeath())
		os.Exit(0)
	}
}

type heldSocket struct {
	holding
	fd int
}

// awaitDeath returns the sockets that the program had then, the oldest first.
func awaitDeath() (all []heldSocket) {
	for text, rights := make([]byte, 4096), make([]byte, unix.CmsgSpace(4)); ; {
		size, rightsSize, _, _, err := unix.Recvmsg(lineFD, text, rights, 0)
		var h heldSocket
		if err == unix.EINTR {
			continue
		} else if err != nil || json.Unmarshal(text[:size], &h.holding) != nil {
			return all
		}
		if messages, _ := unix.ParseSocketControlMessage(rights[:rightsSize]); len(messages) > 0 {
			fds, _ := unix.ParseUnixRights(&messages[0])
			h.fd = fds[0]
			all = append(all, h)
		} else {
			all = slices.DeleteFunc(all, func(old heldSocket) bool { return old.ID == h.ID && unix.Close(old.fd) == nil })
		}
	}
}

// save lets go of every socket before it writes anything, so that no disk can keep a client from calling the next run.
func save(stem string, all []heldSocket) {
	for _, h := range all {
		if h.IsListener {
			_ = unix.SetNonblock(h.fd, true)
			for fd, _, err := unix.Accept4(h.fd, 0); err == nil && len(all) < mostSockets; fd, _, err = unix.Accept4(h.fd, 0) {
				all = append(all, heldSocket{holding{ID: newID()}, fd})
			}
			_ = unix.Close(h.fd) // for the next run
		}
	}
	var savers sync.WaitGroup
	for i, h := range slices.DeleteFunc(all, func(h heldSocket) bool { return h.IsListener }) {
		savers.Go(func() {
			if data := h.drain(); len(data) > 0 { // if it cannot be saved, the next run still knows that this one died
				_ = vfs.Replace(fmt.Sprintf("%s%0*d-%s", stem, placeDigits, i, h.ID), func(draft *os.File) error { _, err := draft.Write(data); return err })
			}
		})
	}
	savers.Wait()
}

// drain closes the socket.
func (h heldSocket) drain() []byte {
	if strings.HasPrefix(h.ID, datagramsMark) {
		return h.drainDatagrams()
	}
	_ = unix.Shutdown(h.fd, unix.SHUT_WR) // so that the client stops writing
	var data []byte
	for buffer, last := make([]byte, 64<<10), time.Now().Add(lastCall); len(data) < mostCaught; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(h.fd), Events: unix.POLLIN}}, int(max(time.Until(last), 0).Milliseconds()))
		size, _, err := unix.Recvfrom(h.fd, buffer, unix.MSG_DONTWAIT)
		if data = append(data, buffer[:max(size, 0)]...); size <= 0 && (err != unix.EAGAIN || time.Now().After(last)) { // a reset ends it too
			break
		}
	}
	if _ = unix.Close(h.fd); h.Secret != nil { // nothing was written
		return h.Secret.open(data, mostRecords)
	}
	return data
}

func (h heldSocket) drainDatagrams() []byte {
	var all []Datagram
	for buffer, control, total := make([]byte, 64<<10), make([]byte, 256), 0; total < mostCaught; {
		size, controlSize, _, _, err := unix.Recvmsg(h.fd, buffer, control, unix.MSG_DONTWAIT)
		if err != nil {
			break
		}
		all, total = append(all, Datagram{slices.Clone(buffer[:size]), slices.Clone(control[:controlSize])}), total+1+size
	}
	if _ = unix.Close(h.fd); all == nil { // nothing was written
		return nil
	}
	text, _ := json.Marshal(all) // bytes always encode
	return text
}
