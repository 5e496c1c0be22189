package catcher

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

const (
	// lockPatience is for the catcher of a run that has just died.
	lockPatience        = 5 * time.Second
	restartGap, lookGap = time.Second, time.Second
	// runSuffix ends the name of a file that names the last run which has served.
	runSuffix = ".run"
)

// Catcher is the program's side. A nil one catches nothing.
type Catcher struct {
	stem, run string
	lock      *os.File
	stop      func()
	take      func([]Caught) bool
	taken     map[string]bool // by path

	mu sync.Mutex
	// line is to the process, or nil while there is none.
	line    *os.File
	process *os.Process
	held    []holding
}

// holding is a message to the process. It brings a socket, or else lets that one go.
type holding struct {
	ID         string
	IsListener bool
	Secret     *secret

	socket syscall.Conn
}

// Start gives take what earlier catchers have saved, before it returns. A catcher that is slow may save more, and take then hears of that too.
// It reports whether it has saved them elsewhere. Their files begin with stem. tell hears of trouble.
func Start(stem string, tell func(error), take func([]Caught) (isSaved bool)) *Catcher {
	c := &Catcher{stem: stem, run: newID(), take: take, taken: map[string]bool{}}
	var err error
	c.lock, err = os.OpenFile(stem+".catcher", os.O_CREATE|os.O_RDWR, 0o600)
	for began := time.Now(); err == nil && c.isLockedByAnother() && time.Since(began) < lockPatience; {
		time.Sleep(10 * time.Millisecond)
	}
	lastRun, _ := os.ReadFile(stem + runSuffix) // with none, only an earlier release can have run
	c.collect(string(lastRun), NoRunSince)
	if err == nil {
		err = vfs.Replace(stem+runSuffix, func(draft *os.File) error { _, err := draft.WriteString(c.run); return err })
	}
	if err != nil {
		tell(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var keepers sync.WaitGroup
	c.stop = func() { cancel(); keepers.Wait() }
	keepers.Go(func() {
		for sleep.For(ctx, lookGap) {
			c.isLockedByAnother() // so that the next run waits for this one's catcher
			c.collect(string(lastRun), ThisRunSince)
		}
	})
	process, err := c.spawn(ctx)
	keepers.Go(func() {
		for {
			if err == nil {
				err = errors.Join(errors.New("its second process has ended"), process.Wait())
			}
			if ctx.Err() != nil {
				return
			} else if tell(err); !sleep.For(ctx, restartGap) {
				return
			}
			process, err = c.spawn(ctx)
		}
	})
	return c
}

// isLockedByAnother takes the lock if it can.
func (c *Catcher) isLockedByAnother() bool {
	return errors.Is(unix.Flock(int(c.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// collect takes the turn that the last run's files have.
func (c *Catcher) collect(lastRun string, turn Turn) {
	all := caught(c.stem, c.taken)
	for i := range all {
		if c.taken[all[i].path], all[i].Turn = true, turn; all[i].run != lastRun {
			all[i].Turn = OtherRunsSince
		}
	}
	if len(all) > 0 && c.take(all) {
		for _, one := range all {
			_ = os.Remove(one.path) // or the next run has it too
		}
	}
}

func (c *Catcher) spawn(ctx context.Context) (*exec.Cmd, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_SNDTIMEO, new(unix.NsecToTimeval(int64(restartGap)))) // a socket of this kind takes that
	far := os.NewFile(uintptr(pair[1]), "catcher")
	defer func() { _ = far.Close() }() // the process has a copy
	c.mu.Lock()
	defer c.mu.Unlock()
	_, c.process = c.line.Close(), nil // which may be nil
	c.line = os.NewFile(uintptr(pair[0]), "catcher")
	process := exec.CommandContext(ctx, "/proc/self/exe", c.stem+caughtMark+c.run)
	process.Args[0], process.ExtraFiles = processName, []*os.File{far, c.lock}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that what ends the program's group spares it
	if err := process.Start(); err != nil {
		return nil, err
	}
	c.process = process.Process
	for _, h := range c.held {
		c.send(h)
	}
	return process, nil
}

// send waits only for a moment. A process that has missed a message could keep a socket open for good, so it is ended, and the next is sent everything.
func (c *Catcher) send(h holding) {
	text, _ := json.Marshal(h) // it always encodes
	send := func(rights []byte) {
		err := error(unix.EINTR)
		for c.process != nil && errors.Is(err, unix.EINTR) {
			err = unix.Sendmsg(int(c.line.Fd()), text, rights, nil, unix.MSG_NOSIGNAL)
		}
		if c.process != nil && err != nil {
			_, c.process = c.process.Kill(), nil // it may have ended already
		}
	}
	if h.socket == nil {
		send(nil)
	} else if raw, err := h.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { send(unix.UnixRights(int(fd))) })
	}
}

func (c *Catcher) hold(h holding) (release func()) {
	if c == nil {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, h)
	c.send(h)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.held = slices.DeleteFunc(c.held, func(other holding) bool { return other.ID == h.ID })
		c.send(holding{ID: h.ID})
	}
}

// HoldListener is for plain TCP, whose clients may write before they are accepted. Release it before it is closed.
func (c *Catcher) HoldListener(listener *net.TCPListener) (release func()) {
	return c.hold(holding{ID: newID(), IsListener: true, socket: listener})
}

// HoldDatagrams catches those that have not been read. The name must do for a file.
func (c *Catcher) HoldDatagrams(name string, socket *net.UDPConn) (release func()) {
	return c.hold(holding{ID: datagramsMark + name, socket: socket})
}

// Stop is for a program that has saved everything.
func (c *Catcher) Stop() {
	if c != nil {
		c.stop()
		_, _ = c.line.Close(), c.lock.Close() // nothing was written
	}
}
