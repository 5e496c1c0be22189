package httpapi_test

import (
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// strandPut leaves a keyed put on a branch whose holders, nodes 3 and 4, are stopped. Its part's number goes to another update.
func strandPut(t *testing.T) (mesh *meshtest.Mesh, retry func() tidecast.File) {
	mesh = meshtest.Start(t, 5)
	post := mesh.Nodes[0]
	retry = func() tidecast.File {
		t.Helper()
		file, err := post.PutFile(meshtest.Context(t), tidecast.Upload{Key: "k", Name: "plan", Content: strings.NewReader("old")})
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	stopWith := func(file tidecast.File, nodes []*meshtest.Node) {
		for _, node := range nodes {
			node.Await(file.Name, func(s tidecast.Status) bool { return s.Delivered >= file.Cursor.Seq })
		}
		for _, node := range nodes {
			node.Stop()
		}
	}
	stopWith(put(t, post, "shared", []byte("a")), mesh.Nodes[1:3])
	stopWith(retry(), mesh.Nodes[3:])
	mesh.Strand(1, 2)
	put(t, post, "other", []byte("b"))
	return mesh, retry
}

func TestAPutThatABranchBroughtBackIsNotPutAgainByItsRetry(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, retry := strandPut(t)
	mesh.StartNode(3)
	mesh.StartNode(4)
	const recovered = 6 // three files of one part each
	mesh.Nodes[0].Await("the branch", func(s tidecast.Status) bool { return s.Delivered == recovered })
	put(t, mesh.Nodes[0], "plan", []byte("new"))
	if again := retry(); again.Cursor.Seq != recovered {
		t.Errorf("the retry has replaced the later version, as update %d", again.Cursor.Seq)
	}
}

func TestAPutThatBothSidesOfASplitAcceptedEndsOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, retry := strandPut(t)
	post, again := mesh.Nodes[0], retry()
	term := post.Await("its term", func(s tidecast.Status) bool { return s.Accepting }).Term
	mesh.StartNode(3)
	mesh.StartNode(4)
	mesh.Nodes[3].Await("the branch's end", func(s tidecast.Status) bool {
		return s.Term == term && s.Delivered >= again.Cursor.Seq && s.Stranded == 0
	})
	put(t, post, "last", []byte("c"))
	for u, err := range post.Subscribe(meshtest.Context(t), again.Cursor) {
		switch {
		case err != nil:
			t.Fatal(err)
		case u.Subject == "files/plan":
			t.Fatalf("the put ends as update %d and again as %d", again.Cursor.Seq, u.Cursor.Seq)
		case u.Subject == "files/last":
			return
		}
	}
}
