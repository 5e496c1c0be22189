package ledger

import (
	"strings"
	"testing"
	"time"
)

func TestAFolderInMemoryIsNotOneOfTheThreeDisks(t *testing.T) {
	for _, c := range []struct {
		inMemory []int
		reason   string
	}{{[]int{1}, ""}, {[]int{1, 2}, "fewer than two"}, {[]int{0}, "in memory"}} {
		m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 3}})
		for _, id := range c.inMemory {
			m.nodes[id].inMemory = true
		}
		m.startAll()
		m.run(time.Minute)
		if s := m.status(0); (s.State == StateAccepting) != (c.reason == "") || !strings.Contains(s.Reason, c.reason) {
			t.Errorf("with %v in memory, the post is %s: %s", c.inMemory, s.State, s.Reason)
		}
	}
}
