package livemap

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidecast/internal/base/vfs"
)

// It runs itself again, with a small disk in a namespace of its own.
func TestAnSOSThatIsSentOnAFullDiskOutlastsARestart(t *testing.T) {
	const inside = "TIDECAST_TEST_ON_A_SMALL_DISK"
	if os.Getenv(inside) == "" {
		self, _ := os.Executable()
		child := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "sh", "-ec",
			`mkdir disk; mount -t tmpfs -o size=4m test disk; echo mounted it; cd disk; exec "$0" -test.run "^$1$"`, self, t.Name())
		child.Dir, child.Env = t.TempDir(), append(os.Environ(), inside+"=yes")
		if out, err := child.CombinedOutput(); !strings.Contains(string(out), "mounted it") {
			t.Skipf("needs leave to mount: %v: %s", err, out)
		} else if err != nil {
			t.Errorf("%s", out)
		}
		return
	}
	const stoppedNode = "127.0.0.1:0"
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended, address := make(chan error), listener.Addr().String()
	go func() { ended <- Run(ctx, Config{Node: stoppedNode, State: "map.json"}, listener) }()
	call(t, http.MethodGet, address+"/changes", "", "")
	if err := os.WriteFile("filler", make([]byte, 5<<20), 0o600); !vfs.IsFull(err) {
		t.Fatal(err)
	}
	if code, answer := call(t, http.MethodPost, address+"/send", "", `{"key":"k","kind":"sos","text":"Sinking"}`); code != http.StatusOK {
		t.Fatal(answer)
	}
	if _, page := call(t, http.MethodGet, address+"/changes", "", ""); !strings.Contains(page, `"unsaved"`) {
		t.Error("the page does not say that the disk is full")
	}
	stop()
	t.Log(<-ended) // its picture may have found no room
	if kept := open(t, "map.json").messages; len(kept) != 1 || kept[0].Text != "Sinking" {
		t.Errorf("after a restart it has %+v", kept)
	}
}
