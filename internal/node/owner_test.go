package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/lab/cluster/disk"
	"tidecast/internal/testkit/meshtest"
)

func TestAMemberSendsNothingThatAnotherSavedInItsFolder(t *testing.T) {
	t.Parallel()
	inheritFolder(t, func(string) error { return nil })
}

func TestAMemberSendsNothingFromAnEarlierReleasesFolderOfAnother(t *testing.T) {
	t.Parallel()
	inheritFolder(t, func(file string) error {
		if name := filepath.Base(file); strings.HasPrefix(name, "member-") || name == "ledger.state" {
			return os.Remove(file) // all that shows this release
		}
		return os.Chtimes(file, time.Time{}, time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)) // the thief has set the clock
	})
}

func TestAMemberKeepsItsOwnReportsInAFolderThatItCouldNotMark(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	crew := mesh.Nodes[3]
	for i := range 3 {
		mesh.Nodes[i].Stop()
	}
	if _, err := crew.Send(meshtest.Context(t), tidecast.Report{Body: []byte("SOS"), Urgent: true}); err != nil {
		t.Fatal(err)
	}
	crew.Stop()
	files, _ := filepath.Glob(filepath.Join(disk.Node(crew.Config.Dir).Log(), "member-*"))
	if len(files) != 1 || os.Remove(files[0]) != nil {
		t.Fatalf("its marks are %q", files)
	}
	mesh.StartNode(3)
	if outbox, err := crew.Outbox(); len(outbox.Waiting) != 1 {
		t.Errorf("it has %+v; %v", outbox, err)
	}
}

func inheritFolder(t *testing.T, change func(file string) error) {
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	thief, heir := mesh.Nodes[2], mesh.Nodes[3]
	if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte("Evacuate")); err != nil {
		t.Fatal(err)
	}
	thief.Await("the order", func(s tidecast.Status) bool { return s.Delivered == 1 })
	for _, i := range []int{0, 1, 3} {
		mesh.Nodes[i].Stop()
	}
	_, err := thief.Send(ctx, tidecast.Report{Body: []byte("the dam has broken"), Urgent: true})
	err = errors.Join(err, thief.Acknowledge(ctx, tidecast.Cursor{Seq: 1}))
	thief.Stop()
	log := disk.Node(heir.Config.Dir).Log()
	if err = errors.Join(err, os.RemoveAll(log), os.Rename(disk.Node(thief.Config.Dir).Log(), log)); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(log, "*"))
	for _, file := range files {
		if err := change(file); err != nil {
			t.Fatal(err)
		}
	}
	mesh.StartNode(3)
	outbox, _ := heir.Outbox()
	acknowledged, _ := heir.Acknowledgements()
	status, err := heir.Status()
	if err != nil || len(outbox.Waiting)+len(outbox.Lost)+len(acknowledged) > 0 || !strings.Contains(strings.Join(status.Warnings, " "), "set aside") {
		t.Errorf("it has %+v and %v, and warns of %q; %v", outbox, acknowledged, status.Warnings, err)
	}
}
