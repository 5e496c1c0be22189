// Package programtest builds the tidecast program for tests and benchmarks that run it.
package programtest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	_ "tidecast/internal/testkit/anydisk" // for the nodes that tests start
)

// Variable names a program to use in place of a fresh build, so that another version can be tried.
const Variable = "TIDECAST_BINARY"

// Build puts the program in a folder of the test's own, and returns its path.
func Build(t testing.TB) string {
	t.Helper()
	Track()
	program, err := buildIn(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// With builds the program once for as long as run takes, as a TestMain needs. Its tests call Track.
func With(run func(program string)) {
	dir, err := os.MkdirTemp("", "tidecast-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program, err := buildIn(dir)
	if err != nil {
		panic(err)
	}
	run(program)
}

// Track reads the program's folders, so that go test, which notes what a test reads, does not reuse a result
// from before they changed. It must be called from a test.
var Track = sync.OnceFunc(func() {
	_, here, _, _ := runtime.Caller(0)
	top := filepath.Join(filepath.Dir(here), "../../..")
	_, _ = os.ReadDir(top) // away from the sources there is no cache to mind
	for _, folder := range []string{"cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(top, folder), func(string, fs.DirEntry, error) error { return nil })
	}
})

func buildIn(dir string) (string, error) {
	program := filepath.Join(dir, "tidecast")
	if given := os.Getenv(Variable); given != "" {
		given, err := filepath.Abs(given)
		if err != nil {
			return "", err
		}
		return program, os.Symlink(given, program)
	}
	// Linking takes half as long without the debugger's tables.
	if output, err := exec.Command("go", "build", "-ldflags=-w", "-o", program, "tidecast/cmd/tidecast").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return program, nil
}
