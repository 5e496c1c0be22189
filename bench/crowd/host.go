//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// host is a network namespace, which one thread holds. Its programs die with that thread.
type host struct {
	name, dir string
	log       *os.File
	work      chan func()
	programs  []*exec.Cmd
	ports     []*port // its cell's is first
	got       timeline
}

func newHost(dir, name string) (h *host, err error) {
	h = &host{name: name, dir: dir, work: make(chan func())}
	if h.log, err = os.Create(filepath.Join(dir, name+".log")); err != nil {
		return nil, err
	}
	go func() {
		runtime.LockOSThread()
		for do := range h.work {
			do()
		}
	}()
	if err := h.do(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		h.close()
		return nil, fmt.Errorf("making a network namespace, which needs root: %w", err)
	}
	return h, nil
}

func (h *host) do(work func() error) error {
	done := make(chan error)
	h.work <- func() { done <- work() }
	return <-done
}

func (h *host) command(words ...string) *exec.Cmd {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Stderr = h.dir, h.log
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2") // hundreds of processes share the machine
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (h *host) run(words ...string) ([]byte, error) {
	var output, complaint bytes.Buffer
	cmd := h.command(words...)
	cmd.Stdout, cmd.Stderr = &output, &complaint
	if err := h.do(cmd.Run); err != nil {
		return nil, fmt.Errorf("%s: %q: %w: %s", h.name, words, err, &complaint)
	}
	return output.Bytes(), nil
}

// start runs a program until the host is closed.
func (h *host) start(words ...string) (io.Writer, io.Reader, error) {
	cmd := h.command(words...)
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, h.do(cmd.Start)); err != nil {
		return nil, nil, err
	}
	h.programs = append(h.programs, cmd)
	return input, output, nil
}

// addCard makes a card whose wire is the file. All cards have one hardware address and no ARP, since the kernel
// has one table of neighbours for all namespaces, which a crowd would overflow.
func (h *host) addCard(name string, address netip.Addr) (wire *os.File, err error) {
	if err := h.do(func() (err error) { wire, err = openTap(name); return err }); err != nil {
		return nil, fmt.Errorf("making a TAP card: %w", err)
	}
	if _, err := h.run("sh", "-ec", fmt.Sprintf(`ip link set lo up; echo 1 >/proc/sys/net/ipv6/conf/%s/disable_ipv6
		ip link set %[1]s address 02:00:00:00:00:01 arp off up; ip address add %s/24 broadcast + dev %[1]s`, name, address)); err != nil {
		return nil, errors.Join(err, wire.Close())
	}
	return wire, nil
}

func openTap(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

func (h *host) close() {
	for _, cmd := range h.programs {
		_, _ = cmd.Process.Kill(), cmd.Wait() // which reports the kill
	}
	close(h.work)
	_ = h.log.Close() // only the programs wrote to it
}
