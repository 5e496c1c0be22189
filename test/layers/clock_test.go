package layers

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/overlaytest"
)

var wildClock = flag.Bool("wildclock", false, "run TestRealNodesIgnoreTheWallClock, which rebuilds the standard library")

const (
	readClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	// The wall clock starts in 1970, and each reading is on any of three days. The monotonic clock is left alone.
	spoilClock = "\tif mono != 0 {\n\t\tsec = (mono-startNano)/1e9 + mono/1000%3*secondsPerDay\n\t}\n"
	wildMark   = "TIDECAST_WILD_CLOCK"
)

// The tests of real nodes, over UDP, HTTP and the command line, must pass with the time package spoilt.
func TestRealNodesIgnoreTheWallClock(t *testing.T) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	overlay := overlaytest.Edit(t, filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go"), readClock, readClock+spoilClock)
	if !*wildClock {
		t.Skip("needs -wildclock")
	}
	tests := exec.CommandContext(t.Context(), "go", "test", overlay, "-vet=off", "-count=1", "-timeout=3m", "tidecast/test/layers",
		"tidecast", "tidecast/internal/node", "tidecast/internal/host/udp", "tidecast/internal/api/httpapi", "tidecast/internal/api/client", "tidecast/cmd/tidecast")
	tests.Env = append(os.Environ(), wildMark+"=1")
	output, err := tests.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}

func TestTheSpoiltClockJumpsBothWaysIn1970(t *testing.T) {
	if os.Getenv(wildMark) == "" {
		t.Skip("is run by TestRealNodesIgnoreTheWallClock")
	}
	var least, most time.Duration
	for range 100_000 {
		jump := time.Until(time.Now().Round(0))
		least, most = min(least, jump), max(most, jump)
	}
	if year := time.Now().UTC().Year(); year != 1970 || least > -23*time.Hour || most < 23*time.Hour {
		t.Errorf("the year is %d, and the jumps are from %v to %v", year, least, most)
	}
}
