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
		if strings.HasPrefix(filepath.Base(file), "member-") {
			return os.Remove(file)
		}
		return os.Chtimes(file, time.Time{}, time.Unix(-1, 0)) // before the enrolment by any clock
	})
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
