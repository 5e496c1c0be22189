package tidecast_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/meshtest"
)

func TestAResumedReaderHasItsNumbersSavedAndMissesNoneByGivingUp(t *testing.T) {
	t.Parallel()
	const count = 5
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	reader := tablet.ResumeReader(0)
	for seq := uint64(1); seq <= count; seq++ {
		publishSeries(t, post, int(seq), int(seq), 8)
		for patience, test := time.Microsecond, meshtest.Context(t); reader.Cursor().Seq < seq; patience *= 2 {
			ctx, cancel := context.WithTimeout(test, patience)
			updates, err := reader.Read(ctx)
			cancel()
			gaveUp := errors.Is(err, context.DeadlineExceeded) && test.Err() == nil && reader.Cursor().Seq == seq-1
			if !gaveUp && (len(updates) != 1 || updates[0].Cursor.Seq != seq || updates[0].Cursor != reader.Cursor()) {
				t.Fatalf("for update %d it has %v and %v, and stands at %v", seq, updates, err, reader.Cursor())
			}
		}
	}
	tablet.Stop()
	state, err := os.ReadFile(filepath.Join(tablet.Config.Dir, site.LogFolder, "ledger.state"))
	if !bytes.Contains(state, []byte(`"Told"`)) {
		t.Errorf("the tablet has saved no number: %v", err)
	}
}
