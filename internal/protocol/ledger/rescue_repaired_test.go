package ledger

import (
	"errors"
	"testing"
	"time"
)

func TestABranchComesBackFromASegmentThatARepairHasBroughtBack(t *testing.T) {
	s := strandCamp(t, 500)
	s.wipe(0, 2)
	s.crash(1)
	disk := s.nodes[1].disk
	must(t, errors.Join(disk.Rename("000000000000.seg", "wrecked"), disk.SyncDir()))
	s.start(1)
	s.partition()
	s.run(20 * time.Second)
	s.crash(1)
	must(t, errors.Join(disk.Rename("wrecked", "repaired-1-000000000000.seg"), disk.SyncDir()))
	s.start(1)
	s.end()
	s.expectEmptyShelves()
}

func TestARepairedSegmentOfTheHistoryAddsNothingAndGoes(t *testing.T) {
	for _, id := range []int{0, 1} {
		s := newStory(t, twoCamps, 5)
		s.publishAt(0, 200)
		s.run(3 * time.Second)
		s.crash(id)
		disk := s.nodes[id].disk
		must(t, errors.Join(disk.Rename("000000000000.seg", "repaired-1-000000000000.seg"), disk.SyncDir()))
		s.start(id)
		s.end()
		s.expectEmptyShelves()
		if _, err := disk.Open("repaired-1-000000000000.seg", false); err == nil {
			t.Errorf("node %d still has the file", id)
		}
	}
}
