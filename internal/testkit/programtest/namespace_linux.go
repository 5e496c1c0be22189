package programtest

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const insideVariable = "TIDECAST_TEST_IN_NAMESPACE"

// Inside is the program's path in a test that RunInNamespaces has started, and otherwise empty.
func Inside() string { return os.Getenv(insideVariable) }

// RunInNamespaces runs the tests in a user namespace, where anybody may make networks and mount disks.
// Where there can be none it runs them as they are, and each should skip since Inside is empty.
func RunInNamespaces(m *testing.M) (code int) {
	if Inside() != "" {
		return m.Run()
	}
	With(func(program string) {
		again := exec.Command(os.Args[0], os.Args[1:]...)
		again.Env = append(os.Environ(), insideVariable+"="+program, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
		again.Stdout, again.Stderr = os.Stdout, os.Stderr
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
			Pdeathsig:   syscall.SIGKILL,
		}
		if err := again.Run(); again.Process == nil {
			fmt.Println("cannot make namespaces:", err)
			code = m.Run()
		} else if err != nil {
			code = 1
		}
	})
	return code
}
