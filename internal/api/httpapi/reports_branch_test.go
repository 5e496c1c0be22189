package httpapi_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAKeyedReportThatBothSidesOfASplitAcceptedIsReadOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 5), meshtest.Context(t)
	post, boat, holder := mesh.Nodes[0], mesh.Nodes[3], mesh.Nodes[4]
	send := func() {
		t.Helper()
		if _, err := boat.Send(ctx, tidecast.Report{Key: "k", Body: []byte("SOS")}); err != nil {
			t.Fatal(err)
		}
	}
	shared := put(t, post, "shared", []byte("a")).Cursor
	hasReport := func(s tidecast.Status) bool { return s.Delivered > shared.Seq }
	for _, node := range mesh.Nodes[1:3] {
		node.Await("the shared file", func(s tidecast.Status) bool { return s.Delivered == shared.Seq })
		node.Stop()
	}
	send()
	holder.Await("the report", hasReport)
	mesh.Strand(1, 2)
	if err := os.RemoveAll(filepath.Join(boat.Config.Dir, site.LogFolder)); err != nil {
		t.Fatal(err)
	}
	mesh.StartNode(3)
	send()
	term := post.Await("the retry", hasReport).Term
	mesh.StartNode(4)
	holder.Await("the branch's end", func(s tidecast.Status) bool { return s.Term == term && hasReport(s) && s.Stranded == 0 })
	last, reports := put(t, post, "last", []byte("b")).Cursor, 0
	for u, err := range post.Subscribe(ctx, shared) {
		if string(u.Body) == "SOS" {
			reports++
		}
		if err != nil || u.Cursor == last {
			if err != nil || reports != 1 {
				t.Errorf("the report is read %d times: %v", reports, err)
			}
			return
		}
	}
}
