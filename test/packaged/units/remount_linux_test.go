package units

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/programtest"
)

// sandboxed runs a node on a card, with its own copy of the mounts as the service has. One step comes before its start, and one after.
const sandboxed = `"$0" site init --tablets 2; mkdir card; insert() { mount -t tmpfs card card; cp -r site/tablet-1/. card; }; insert; %s
mkfifo ready; unshare -m "$0" node card --no-discovery --exit-on-remount >ready & head -1 ready; %s; wait $!`

func TestTheNodeSeesACardThatIsMountedWritableAgain(t *testing.T) {
	longtest.Only(t)
	namespaces := []string{"--map-root-user", "--mount", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"}
	if said, err := exec.CommandContext(t.Context(), "unshare", append(namespaces, "ip link set lo up")...).CombinedOutput(); err != nil {
		t.Skipf("namespaces cannot be made here: %v: %s", err, said)
	}
	program := programtest.Build(t)
	for _, steps := range [][2]string{{"mount -o remount,ro card", "mount -o remount,rw card"}, {"", "umount card; insert"}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		cmd := exec.CommandContext(ctx, "unshare", append(namespaces, "ip link set lo up;"+fmt.Sprintf(sandboxed, steps[0], steps[1]), program)...)
		cmd.Dir = t.TempDir()
		if said, _ := cmd.CombinedOutput(); !strings.Contains(string(said), "has been mounted again") {
			t.Errorf("after %q the node goes on without its card:\n%s", steps[1], said)
		}
		cancel()
	}
}
