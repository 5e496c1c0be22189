package paths

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/testkit/longtest"
)

// Boxes on loopback cannot show this, since a node asks less of a caller that names loopback.
func TestAClustersPublisherReachesAPostOnAnotherMachine(t *testing.T) {
	longtest.Only(t)
	s := newPost(t, 2)
	other := s.newHost("other")
	cable(s.post, other, "eth", "192.0.2.1/24", "192.0.2.2/24")
	const scenario = `{nodes: 4, spares: [3], duration: 1h, load: [{at: 0s, pps: 20}],
		links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [2,3,400]]}`
	if err := os.WriteFile(filepath.Join(s.dir, "site.yaml"), []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	startAt := time.Now().Add(2 * time.Second).Format(time.RFC3339Nano)
	var boxes [2]*exec.Cmd
	var said [2]bytes.Buffer
	for i, h := range []*host{s.post, other} {
		box := strconv.Itoa(i)
		boxes[i] = h.launch(nil, &said[i], program, "cluster", "site.yaml", "--out", box, "--box", box, "--boxes", "192.0.2.1:7400,192.0.2.2:7400", "--start-at", startAt)
	}
	accepted := false
	for began := time.Now(); !accepted && time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		run, err := record.Load(filepath.Join(s.dir, "1"))
		accepted = err == nil && slices.ContainsFunc(run.Answers, func(a record.Answer) bool { return a.Post == 0 && a.Verdict == record.Acknowledged })
	}
	for _, box := range boxes {
		_, _ = box.Process.Signal(os.Interrupt), box.Wait()
	}
	if !accepted {
		t.Errorf("the post accepted nothing. Its box said\n%sand the publisher's said\n%s", &said[0], &said[1])
	}
}
