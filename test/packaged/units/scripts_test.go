package units

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// runScripts runs the package's scripts as dpkg would, under a root of their own, and returns what they ask of the services.
func runScripts(t *testing.T, calls ...string) (asked []string) {
	root := t.TempDir()
	if err := os.MkdirAll(filepath.Join(root, "run/systemd/system"), 0o700); err != nil {
		t.Fatal(err)
	}
	moved := strings.NewReplacer(" /", " "+root+"/", `"/`, `"`+root+"/", "deb-systemd-invoke", "echo")
	const stubs = "getent() { :; }; install() { :; }; systemctl() { :; }\n"
	for _, call := range calls {
		words := strings.Fields(call)
		if !strings.Contains(read(t, "nfpm.yaml"), ": packaging/"+words[0]+"\n") {
			continue
		}
		out, err := exec.CommandContext(t.Context(), "sh", append([]string{"-c", stubs + moved.Replace(read(t, words[0]))}, words...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", call, err, out)
		}
		for line := range strings.Lines(string(out)) {
			if words := strings.Fields(line); slices.Contains(words, "tidecast.service") {
				asked = append(asked, words[0])
			}
		}
	}
	return asked
}

func TestAReinstallStartsTheServicesAndAnUpgradeLeavesStoppedOnesAlone(t *testing.T) {
	asked := runScripts(t, "prerm remove", "postrm remove", "preinst install 1 2", "postinst configure 1",
		"prerm upgrade 3", "preinst upgrade 2 3", "postrm upgrade 3", "postinst configure 2")
	if want := []string{"stop", "start", "try-restart"}; !slices.Equal(asked, want) {
		t.Errorf("the scripts ask for %v, and not %v", asked, want)
	}
}
