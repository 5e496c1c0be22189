package ledger

import (
	"strings"
	"testing"
	"time"
)

func TestASpareStandsInWhileThePostsDiskTakesSecondsOverEachWrite(t *testing.T) {
	u := newUnattended(t, 1, 2)
	u.nodes[0].slowness = 4 * time.Second
	if u.work(90 * time.Second); u.post != 2 || u.changes != 1 {
		t.Fatalf("the post is %d after %d changes\n%s", u.post, u.changes, u.mesh)
	}
	u.nodes[0].slowness = 0
	u.work(45 * time.Second)
	u.expect(0, 2)
}

func TestAPostWithASlowDiskAndNoSpareBlamesTheDisk(t *testing.T) {
	u := newUnattended(t, 1)
	u.nodes[0].slowness = 4 * time.Second
	u.await("the reason", 2*time.Minute, func() bool {
		u.work(time.Second)
		return strings.Contains(u.status(0).Reason, "disk")
	})
}
