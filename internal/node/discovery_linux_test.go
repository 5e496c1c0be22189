package node_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// The test runs itself again in an empty network namespace, so that no broadcast can reach a real LAN.
func TestNodesFindEachOtherAndNoOtherSiteByBroadcast(t *testing.T) {
	t.Parallel()
	const inside = "TIDECAST_TEST_IN_NAMESPACE"
	if os.Getenv(inside) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if output, err := again.CombinedOutput(); again.Process == nil {
			t.Skip("cannot make a network namespace:", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	if err := raiseLoopback(); err != nil {
		t.Skip("cannot set up the namespace:", err)
	}
	ours, theirs := meshtest.New(t, 3), meshtest.New(t, 1)
	for _, member := range append(ours.Nodes, theirs.Nodes...) {
		node, err := tidecast.Start(tidecast.Config{Dir: member.Config.Dir, Listen: ":0"})
		if err != nil {
			t.Fatal(err)
		}
		member.Node = node
		defer func() { _ = node.Close() }()
	}
	publishSeries(t, ours.Nodes[0], 1, 10, 100)
	expectSeries(t, ours.Nodes[2], tidecast.Cursor{}, 10, 100)
	if status, err := theirs.Nodes[0].Status(); err != nil || status.Counters.FramesReceived > 0 {
		t.Errorf("the other site has %+v, %v", status, err)
	}
}

func raiseLoopback() error {
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, request), unix.Close(fd))
}
