package android

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidecast/internal/testkit/denytest"
)

const (
	machineVariable = "TIDECAST_TEST_IN_MACHINE"
	libraries       = "/app"
	linuxBuild      = "/app/tidecast-linux"
	appUser         = 10123
)

// allowedCalls are the ranges of arm64's system calls that every Android from 10 to 16 lets an app make.
var allowedCalls = [][2]uint32{
	{0, 17}, {19, 38}, {41, 41}, {43, 50}, {52, 57}, {59, 88}, {90, 98}, {101, 103}, {107, 111}, {113, 115}, {117, 141}, {147, 148}, {150, 150}, {153, 158},
	{160, 160}, {163, 169}, {172, 179}, {198, 201}, {203, 216}, {220, 223}, {226, 233}, {240, 243}, {260, 261}, {267, 271}, {274, 279}, {281, 281}, {283, 287},
}

func inMachine() bool { return os.Getpid() == 1 && os.Getenv(machineVariable) != "" }

func TestAShiftWithinAndroidsLimits(t *testing.T) {
	if !inMachine() {
		t.Skip("TestTheArmProgramsInAMachine runs this")
	} else if os.Getpagesize() != 16<<10 {
		t.Fatal("pages of", os.Getpagesize())
	}
	for folder, kind := range map[string]string{"/proc": "proc", "/dev": "devtmpfs", "/tmp": "tmpfs"} {
		must(t, unix.Mount(kind, folder, kind, 0, ""))
	}
	raiseCards(t)
	becomeAnApp(t)

	// The build for Linux shows that the limits bite.
	control := exec.Command(linuxBuild, "node", filepath.Join(newSite(t, "a", "b"), "post"))
	defer time.AfterFunc(patience, func() { _ = control.Process.Kill() }).Stop()
	if output, _ := control.CombinedOutput(); !strings.Contains(string(output), "SIGSYS") {
		t.Fatalf("it may call statx: %s", output)
	}
	// No peer is listed, so the tablet must find the post without netlink.
	newTablet(t, libraries).workAShift("0.0.0.0:7379", ":0")
}

// raiseCards gives the machine, which has no way out, loopback and a card that hears its own broadcasts.
func raiseCards(t *testing.T) {
	must(t, unix.InitModule([]byte(read(t, "/dummy.ko")), "numdummies=1"))
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	for card, address := range map[string][]byte{"lo": {127, 0, 0, 1}, "dummy0": {192, 0, 2, 1}} {
		request, err := unix.NewIfreq(card)
		must(t, err)
		must(t, request.SetInet4Addr(address))
		must(t, unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request))
		request.SetUint16(unix.IFF_UP)
		must(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
	}
}

// becomeAnApp binds the test's goroutine, and every program that it starts.
func becomeAnApp(t *testing.T) {
	must(t, syscall.Setgid(appUser))
	must(t, syscall.Setuid(appUser))
	// Android kills for any other call. This program, a build for Linux, must first learn to do without pidfd.
	denytest.Run(t, "no pidfd", []denytest.Rule{{Call: unix.SYS_PIDFD_OPEN, Error: unix.ENOSYS}}, func(t *testing.T) { run(t, "", program, "version") })
	must(t, denytest.Apply(denytest.Netlink, denytest.Rule{Call: unix.SYS_LINKAT, Error: unix.EACCES}))
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
	for _, calls := range allowedCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE, K: calls[0], Jf: 2},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT, K: calls[1], Jt: 1}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_TRAP})
	whole := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&whole))); errno != 0 {
		t.Fatal(errno)
	}
}
