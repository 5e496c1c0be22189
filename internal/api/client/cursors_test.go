package client

import (
	"io"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/meshtest"
)

func TestASpareAnswersForItsCursorAsItTakesOver(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 4), meshtest.Context(t)
	if _, err := mesh.Office.Spare("tablet-1"); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.Nodes[i].Config.NoTakeover = true
		mesh.StartNode(i)
	}
	mesh.Nodes[1].Await("its term", func(s tidecast.Status) bool { return s.Term > 0 })
	var answers [2]chan apiwire.GivenCursor
	for i := range answers {
		asks, ask := io.Pipe()
		defer func() { _ = ask.Close() }()
		answers[i] = make(chan apiwire.GivenCursor, 1)
		go func() {
			defer close(answers[i])
			_ = New(mesh.Nodes[i].HTTP, "").AskCursors(ctx, asks, func(given apiwire.GivenCursor) { answers[i] <- given })
		}()
		_, _ = io.WriteString(ask, "?")
	}
	first := <-answers[0]
	if _, err := New(mesh.Nodes[1].HTTP, "").Status(ctx); err != nil || first.Asked != 1 || len(answers[1]) > 0 {
		t.Fatalf("the post gave %v, and the spare %d answers: %v", first, len(answers[1]), err)
	}
	if err := mesh.Nodes[1].Promote(); err != nil {
		t.Fatal(err)
	}
	if second := <-answers[1]; second.Asked != 1 || second.Cursor.Term.Count <= first.Cursor.Term.Count {
		t.Errorf("after %v, the spare gave %v", first, second)
	}
}
