package formats

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/stick"
	"tidecast/internal/testkit/meshtest"
)

func gauges() (bodies [][]byte) {
	for i := 1; i <= 300; i++ {
		bodies = append(bodies, fmt.Appendf(nil, "gauge %d level %d", i, i*7%100))
	}
	return bodies
}

// thirdReleaseStream is what the site of release3.zip has delivered.
func thirdReleaseStream() [][]byte {
	photo := []byte("photo ")
	for i := range 2200 {
		sum := sha256.Sum256(fmt.Append(nil, i))
		photo = append(photo, sum[:]...)
	}
	return append(gauges(), photo, []byte("order: leave sector 4"), []byte("at the spare"), []byte("stranded first"), []byte("back at the post"),
		[]byte(`{"type":"Feature","id":"shelter","geometry":{"type":"Point","coordinates":[-2.6,51.25]},"properties":{"name":"Shelter"}}`))
}

func TestEachLogOfTheThirdReleaseReadsWholeWithNoNeighbour(t *testing.T) {
	t.Parallel()
	dir := unpack(t, "release3.zip")
	mesh := meshtest.Open(t, enrol.Office(filepath.Join(dir, "site")))
	for _, i := range []int{0, 1, 2, 4} {
		node := mesh.Nodes[i]
		mesh.StartNode(i)
		expect(t, node, tidecast.Cursor{}, thirdReleaseStream()...)
		expect(t, node, cursorIn(t, dir, "middle"), thirdReleaseStream()[150:]...)
		expect(t, node, cursorIn(t, dir, "last"), thirdReleaseStream()[305:]...)
		if order, err := node.Peek(tidecast.Cursor{Seq: 301}); err != nil || !order[0].Urgent || order[0].Time.IsZero() {
			t.Errorf("node %d has the order as %+v, %v", i, order, err)
		}
		if _, err := node.Read(meshtest.Context(t), cursorIn(t, dir, "stranded")); !errors.As(err, new(*tidecast.BranchError)) {
			t.Errorf("node %d gave the stranded cursor %v", i, err)
		}
		node.Stop()
	}
}

func TestTheThirdReleasesBranchComesBackFromEachKindOfHolder(t *testing.T) {
	t.Parallel()
	for name, holder := range map[string]int{"put aside": 1, "still followed": 5, "on the stick": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, ctx := unpack(t, "release3.zip"), meshtest.Context(t)
			mesh := meshtest.Open(t, enrol.Office(filepath.Join(dir, "site")))
			if holder == 6 {
				_, err := stick.Import(ctx, mesh.Nodes[holder].Config.Dir, filepath.Join(dir, "export"), 0, func(uint64, uint64) {})
				must(t, err)
			}
			running := []int{0, 2, 4, holder}
			for _, i := range running {
				mesh.StartNode(i)
			}
			whole := append(thirdReleaseStream(), []byte("stranded second"))
			expect(t, mesh.Nodes[0], tidecast.Cursor{}, whole...)

			bodies := make(chan []byte, 301)
			for _, body := range append(gauges(), []byte("a new reading")) { // all but the last are retries
				bodies <- body
			}
			close(bodies)
			must(t, mesh.Nodes[0].PublishStream(ctx, tidecast.Stream{Publisher: tidecast.Publisher{Name: "gauges"}, Bodies: bodies}))
			for _, i := range running {
				expect(t, mesh.Nodes[i], tidecast.Cursor{}, slices.Concat(whole, [][]byte{[]byte("a new reading")})...)
			}
		})
	}
}
