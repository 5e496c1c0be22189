package vfs

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

// Each case mounts "it" in a namespace of its own, and has this test look at that from inside.
func TestMemoryIsSeenThroughOverlaysAndImages(t *testing.T) {
	const verdict = "TIDECAST_TEST_IN_MEMORY"
	if want := os.Getenv(verdict); want != "" {
		if got := strconv.FormatBool(InMemory("it")); got != want {
			t.Fatalf("InMemory is %s", got)
		}
		return
	}
	const overlay = "mkdir top/upper top/work; mount -t overlay -o lowerdir=$PWD/low,upperdir=$PWD/top/upper,workdir=$PWD/top/work test it; "
	const image = "truncate -s 4M top/image; mkfs.ext4 -q top/image; mount -o loop top/image "
	for name, mount := range map[string]string{
		"an overlay": overlay, "an overlay whose layer is out of sight": overlay + "umount -l top; ", "an image": image + "it; ",
		"an overlay on an image": "mkdir card; " + image + "card; " + strings.ReplaceAll(overlay, "top/", "card/"),
	} {
		for top, inMemory := range map[string]bool{"-t tmpfs test": true, "--bind disk": false} {
			t.Run(name+" "+top, func(t *testing.T) {
				script := "mkdir low top disk it; mount " + top + " top; " + mount + `echo mounted it; exec "$0" -test.run '^TestMemoryIsSeen'`
				self, _ := os.Executable()
				child := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", script, self)
				child.Dir, child.Env = t.TempDir(), append(os.Environ(), verdict+"="+strconv.FormatBool(inMemory || InMemory(os.TempDir())))
				if out, err := child.CombinedOutput(); !strings.Contains(string(out), "mounted it") {
					t.Skipf("needs leave to mount: %v: %s", err, out)
				} else if err != nil {
					t.Errorf("%s", out)
				}
			})
		}
	}
}
