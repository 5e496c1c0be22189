package android

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/programtest"
)

const patience = 2 * time.Minute

var program string

func TestMain(m *testing.M) {
	if inMachine() {
		program = libraries + "/libtidecast.so"
		os.Exit(m.Run()) // the kernel panics when its init ends, which ends QEMU
	}
	programtest.With(func(built string) { program = built; m.Run() })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return string(text)
}

// run returns a command's standard output.
func run(t *testing.T, input string, command ...string) string {
	t.Helper()
	var complaint strings.Builder
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", command, err, output, &complaint)
	}
	return string(output)
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("waited in vain for", what)
		}
	}
}

func newSite(t *testing.T, names ...string) string {
	programtest.Track()
	site := filepath.Join(t.TempDir(), "site")
	run(t, "", append([]string{program, "site", "init", "--dir", site}, names...)...)
	return site
}

func TestTheTabletsBuildHasNoLaboratory(t *testing.T) {
	programtest.Track()
	for system, tags := range map[string]string{"android": "", "linux": "tablet"} {
		packages := run(t, "", "env", "GOOS="+system, "GOARCH=arm64", "go", "list", "-tags="+tags, "-deps", "tidecast/cmd/...")
		if strings.Contains(packages, "tidecast/internal/lab") || !strings.Contains(packages, "tidecast/internal/api/app") {
			t.Error(system, packages)
		}
	}
}
