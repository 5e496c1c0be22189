package denytest

import (
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Rule makes one system call fail.
type Rule struct {
	Call  uint32
	Error unix.Errno
	// If Value is not 0, the call fails only when its argument of that index has it.
	Argument, Value uint32
}

// The rules that several tests need.
var (
	Flock      = Rule{Call: unix.SYS_FLOCK, Error: unix.ENOSYS}
	Netlink    = Rule{Call: unix.SYS_SOCKET, Error: unix.EACCES, Value: unix.AF_NETLINK}
	SendBuffer = Rule{Call: unix.SYS_SETSOCKOPT, Error: unix.EPERM, Argument: 2, Value: unix.SO_SNDBUF}
)

// Apply binds the calling goroutine, and the processes that it starts, for the rest of their lives.
func Apply(rules ...Rule) error {
	runtime.LockOSThread() // for good: the thread ends with the goroutine
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	skipUnless := func(value uint32, count int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(count)}
	}
	const firstArgument = 16 // in the kernel's seccomp_data, after the call's number
	var filter []unix.SockFilter
	for _, rule := range rules {
		rest := []unix.SockFilter{{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(rule.Error)}}
		if rule.Value != 0 {
			rest = append([]unix.SockFilter{load(firstArgument + 8*rule.Argument), skipUnless(rule.Value, 1)}, rest...)
		}
		filter = append(append(filter, load(0), skipUnless(rule.Call, len(rest))), rest...)
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// Run is a subtest under the rules. It is skipped where the kernel cannot apply them.
func Run(t *testing.T, name string, rules []Rule, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) {
		if err := Apply(rules...); err != nil {
			t.Skip("cannot make system calls fail:", err)
		}
		test(t)
	})
}
