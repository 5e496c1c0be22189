package httpapi_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

var errEnough = errors.New("enough")

func readerOfRoads(node *meshtest.Node) *client.Client {
	reader := client.New(node.HTTP, "")
	reader.Subject = "roads/"
	return reader
}

func TestAFilteredReaderHearsOfWhatItPassesOverAndOfNoBranchThatItNeverRead(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	post := mesh.Nodes[0]
	expect(t, post, "POST /v1/updates?subject=roads/a", "shared", 200, "accepted")
	for _, node := range mesh.Nodes[3:] {
		node.Await("the first", func(s tidecast.Status) bool { return s.Delivered == 1 })
		node.Stop()
	}
	expect(t, post, "POST /v1/updates", "stranded", 200, "accepted")
	reader := readerOfRoads(post)
	reader.Placed = func(place tidecast.Cursor) error {
		if place.Seq == 2 && place.Term.Count == 1 {
			mesh.Strand(3, 4)
			expect(t, post, "POST /v1/updates?subject=roads/a", "winner", 200, "accepted")
		}
		return nil
	}
	var got []string
	err := reader.Subscribe(meshtest.Context(t), tidecast.Cursor{}, func(updates []tidecast.Update) error {
		if got = append(got, string(updates[0].Body)); len(got) == 2 {
			return errEnough
		}
		return nil
	})
	if !slices.Equal(got, []string{"shared", "winner"}) {
		t.Errorf("it read %q: %v", got, err)
	}
}

func TestOneReadersHoleIsNotGivenToTheNext(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.StartUncompressed(t, 3), meshtest.Context(t)
	expect(t, mesh.Nodes[0], "POST /v1/updates?subject=roads/a", "closed", 200, "accepted")
	if err := mesh.Nodes[0].PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 2, 400, 1024)}); err != nil {
		t.Fatal(err)
	}
	for _, node := range mesh.Nodes {
		node.Await("all", func(s tidecast.Status) bool { return s.Delivered == 400 })
	}
	for _, node := range mesh.Nodes {
		node.Stop()
		file, err := os.OpenFile(filepath.Join(node.Config.Dir, site.LogFolder, "000000000000.seg"), os.O_WRONLY, 0)
		if _, writeErr := file.WriteAt([]byte("rot"), 300*1156+500); errors.Join(err, writeErr, file.Close()) != nil {
			t.Fatal(err, writeErr)
		}
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	for reader := range 2 {
		read := 0
		err := readerOfRoads(mesh.Nodes[1]).Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
			read += len(updates)
			return nil
		})
		if read != 1 || !errors.As(err, new(*tidecast.HoleError)) {
			t.Errorf("reader %d had %d updates, and then %v", reader, read, err)
		}
	}
}
