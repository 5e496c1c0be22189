package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// A write on a disk that hangs would stop the node's loop, and with it every link and reader.
func TestBranchesAreWrittenOnlyByTheDisksJobs(t *testing.T) {
	watch := func(s *story, ids ...int) {
		for _, id := range ids {
			n := s.nodes[id]
			n.disk.SetFault(func(op vfs.Op, name string) error {
				if op != vfs.OpRead && !n.inJob {
					t.Errorf("node %d waits for a %v of %q", id, op, name)
				}
				return nil
			})
		}
	}
	s := strandCamp(t, 300)
	watch(s, 0, 1, 2, 5)
	s.partition()
	s.await("every update", time.Minute, func() bool { return s.lacking(5) == 0 })
	s.expectEmptyShelves()

	s = dismissedOnSmallTablets(t, false)
	watch(s, 1, 6)
	must(t, s.rule(6, 3, false))
	s.crowd()
	s.nodes[6].branchSegments()
}
