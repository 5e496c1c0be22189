package formats

import (
	"errors"
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/stick"
	"tidecast/internal/testkit/meshtest"
)

// fourthReleaseStream is what the site of release4.zip has delivered.
func fourthReleaseStream() [][]byte {
	stream := append([][]byte{[]byte("order: open the shelter")}, thirdReleaseStream()[:302]...)
	return append(stream, []byte("after the promotion"))
}

func TestEachLogOfTheFourthReleaseReadsWholeWithNoNeighbour(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "release4.zip")
	mesh := meshtest.Open(t, enrol.Office(filepath.Join(dir, "site")))
	_, err := stick.Import(meshtest.Context(t), mesh.Nodes[5].Config.Dir, filepath.Join(dir, "export"), 0, func(uint64, uint64) {})
	must(t, err)
	for _, i := range []int{0, 3, 5} {
		node := mesh.Nodes[i]
		mesh.StartNode(i)
		expect(t, node, tidecast.Cursor{}, fourthReleaseStream()...)
		expect(t, node, cursorIn(t, dir, "middle"), fourthReleaseStream()[150:]...)
		if _, err := node.Read(meshtest.Context(t), cursorIn(t, dir, "stranded")); !errors.As(err, new(*tidecast.BranchError)) {
			t.Errorf("node %d gave the stranded cursor %v", i, err)
		}
		node.Stop()
	}
}

func TestOrdersFromBeforeAndAfterAnUpgradeComeOnceAndInOrder(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Open(t, enrol.Office(filepath.Join(unpack(t, "release4.zip"), "site"))), meshtest.Context(t)
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post := mesh.Nodes[0]
	post.PromoteIfCopied()
	expect(t, post, tidecast.Cursor{}, append(fourthReleaseStream(), []byte("stranded order"))...)
	must(t, post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 100, 1024)}))
	must(t, post.PublishStream(ctx, tidecast.Stream{Publisher: tidecast.Publisher{Urgent: true}, Bodies: meshtest.Bodies(ctx, 7, 7, 8)}))
	for i := range mesh.Nodes {
		want := []string{"order: open the shelter", "order: leave sector 4", "stranded order", string(meshtest.Body(7, 8))}
		for update, err := range mesh.Nodes[i].SubscribeUrgent(ctx, tidecast.Cursor{}) {
			if must(t, err); string(update.Body) != want[0] {
				t.Fatalf("node %d gave %.40q, not %q", i, update.Body, want[0])
			}
			if want = want[1:]; len(want) == 0 {
				break
			}
		}
	}
}

// Its keys are from before there were reports.
func TestASiteOfTheFourthReleaseTakesAnSOSWithNoFlag(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Open(t, enrol.Office(filepath.Join(unpack(t, "release4.zip"), "site"))), meshtest.Context(t)
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	mesh.Nodes[0].PromoteIfCopied()
	_, err := mesh.Nodes[2].Send(ctx, tidecast.Report{Body: []byte("SOS"), Urgent: true})
	must(t, err)
	for update, err := range mesh.Nodes[0].SubscribeUrgent(ctx, tidecast.Cursor{}) {
		if must(t, err); update.Sender == mesh.Nodes[2].Name() && string(update.Body) == "SOS" {
			return
		}
	}
	t.Fatal("the SOS never came")
}
