// Package programtest builds the tidecast program for tests and benchmarks that run it.
package programtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Variable names a program to use in place of a fresh build, so that another version can be tried.
const Variable = "TIDECAST_BINARY"

// Build puts the program in a folder of the test's own, and returns its path.
func Build(t testing.TB) string {
	t.Helper()
	program, err := buildIn(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// With builds the program once for as long as run takes, as a TestMain needs.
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

func buildIn(dir string) (string, error) {
	program := filepath.Join(dir, "tidecast")
	if given := os.Getenv(Variable); given != "" {
		given, err := filepath.Abs(given)
		if err != nil {
			return "", err
		}
		return program, os.Symlink(given, program)
	}
	if output, err := exec.Command("go", "build", "-o", program, "tidecast/cmd/tidecast").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return program, nil
}
