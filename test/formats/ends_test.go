package formats

import (
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// Those releases' marks say where the last urgent update is, and know nothing of ends.
func TestAReaderOfEndsGetsTheRoutineTailOfAnEarlierReleasesLog(t *testing.T) {
	forFifthAndSixth(t, func(t *testing.T, dir string, mesh *meshtest.Mesh) {
		var last uint64
		for _, p := range linesOf[printed](t, dir, "stream") {
			if p.Subject != "" && !p.Part {
				last = p.Cursor.Seq
			}
		}
		mesh.StartNode(0)
		for reader := mesh.Nodes[0].NewReader(tidecast.Cursor{}).OnlyUrgent().WithEnds(); reader.Cursor().Seq < last; {
			_, err := reader.Read(meshtest.Context(t))
			must(t, err)
		}
	})
}
