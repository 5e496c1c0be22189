package meshtest

import (
	"os"
	"path/filepath"

	"tidecast"
	"tidecast/internal/base/site"
)

// Strand stops every node, empties the post's log, and promotes it among some tablets.
// What only the others hold is then a stranded branch.
func (m *Mesh) Strand(among ...int) {
	post := m.Nodes[0]
	post.t.Helper()
	for _, node := range m.Nodes {
		node.Stop()
	}
	if err := os.RemoveAll(filepath.Join(post.Config.Dir, site.LogFolder)); err != nil {
		post.t.Fatal(err)
	}
	for _, i := range append([]int{0}, among...) {
		m.StartNode(i)
	}
	post.Await("their answers", func(s tidecast.Status) bool { return len(s.Unanswered) == len(m.Nodes)-1-len(among) })
	if err := post.Promote(); err != nil {
		post.t.Fatal(err)
	}
	post.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
}
