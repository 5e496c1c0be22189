package node_test

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// followLog returns a function that reads a node's log up to a line that holds want.
func followLog(t *testing.T, node *meshtest.Node) (await func(want string)) {
	ctx := meshtest.Context(t)
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { _ = r.Close() })
	go node.LogChanges(ctx, slog.New(slog.NewTextHandler(w, nil)))
	lines := bufio.NewScanner(r)
	return func(want string) {
		t.Helper()
		for lines.Scan() {
			if t.Log(lines.Text()); strings.Contains(lines.Text(), want) {
				return
			}
		}
		t.Fatalf("%s never logged %s", node.Name(), want)
	}
}

func TestARevocationAndAPromotionAreLogged(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 5)
	if _, err := mesh.Office.Spare("tablet-1"); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	spare := mesh.Nodes[1]
	await := followLog(t, spare)
	await("role=spare")
	await("state=following")

	member, authority, err := mesh.Office.Revoke("tablet-4")
	if err == nil {
		err = spare.Revoke(authority.Revoke(member.ID))
	}
	if err != nil {
		t.Fatal(err)
	}
	await("level=WARN msg=revoked name=tablet-4")

	mesh.Nodes[0].Stop()
	if err := spare.Promote(); err != nil {
		t.Fatal(err)
	}
	await("role=post")

	// A log takes only six changes of state at once, and how many a promotion shows depends on when it looks. So this is a new one.
	spare.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	await = followLog(t, spare)
	await("state=accepting")
	mesh.Nodes[2].Stop()
	await(`level=WARN msg=state state=refusing reason="fewer than two`)
	mesh.StartNode(2)
	await("state=accepting")
}
