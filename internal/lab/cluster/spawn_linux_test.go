package cluster

import (
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
)

func niceness(t *testing.T, pid int) int {
	t.Helper()
	process, err := procfs.NewProc(pid)
	if err != nil {
		t.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		t.Fatal(err)
	}
	return stat.Nice
}

func TestANodeThatGivesWayIsNicerThanItsBox(t *testing.T) {
	node := exec.Command("sleep", "600")
	if err := spawn(node); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	before := niceness(t, os.Getpid())
	giveWay(node.Process.Pid)
	if got, box := niceness(t, node.Process.Pid), niceness(t, os.Getpid()); got != min(before+10, 19) || box != before {
		t.Errorf("the node has %d and the box %d, from %d", got, box, before)
	}
}
