package tidecast_test

import (
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

func TestTheStatusTellsThePostsTimeWhenASubjectExpiresOnAnIdleSite(t *testing.T) {
	t.Parallel()
	const life = time.Second
	mesh := meshtest.Start(t, 3)
	due := time.Now().Add(life).Truncate(time.Millisecond)
	if _, err := mesh.Nodes[0].PublishLabelled(meshtest.Context(t), "key", tidecast.Label{Subject: "s", Expires: life}, []byte("Go")); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[2].Await("the time to be up", func(s tidecast.Status) bool { return s.Delivered == 1 && !s.PostTime.Before(due) })
}
