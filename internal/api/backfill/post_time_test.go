package backfill_test

import (
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// Expiry follows the wall clock, so this does not belong with the tests that also run on a spoilt one.
func TestTheStatusTellsThePostsTimeWhenASubjectExpiresOnAnIdleSite(t *testing.T) {
	t.Parallel()
	const life = time.Second
	mesh := meshtest.Start(t, 3)
	if _, err := mesh.Nodes[0].PublishLabelled(meshtest.Context(t), "key", tidecast.Label{Subject: "s", Expires: life}, []byte("Go")); err != nil {
		t.Fatal(err)
	}
	read, err := mesh.Nodes[2].Read(meshtest.Context(t), tidecast.Cursor{})
	if err != nil {
		t.Fatal(err)
	}
	due := read[0].Time.Add(life) // by the post's clock, which need not agree with this test's
	mesh.Nodes[2].Await("the time to be up", func(s tidecast.Status) bool { return s.Delivered == 1 && !s.PostTime.Before(due) })
}
