package main

import (
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestANodeJudgesATermThatItNeverHeardOfByItsHolder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, spare := startWithSpare(t, 6)
	post, ctx := mesh.Nodes[0], meshtest.Context(t)
	ask := func(node *meshtest.Node, of tidecast.Cursor, key []byte) tidecast.Holder {
		holder, err := client.New(node.HTTP, "").Holder(ctx, of, key)
		noError(t, err)
		return holder
	}
	honest, err := post.Publish(ctx, "", []byte("true"))
	noError(t, err)
	for _, node := range mesh.Nodes[3:] {
		node.Stop()
	}
	mustRunSite(t, string(mesh.Office), "revoke", "tablet-5", "--node", mesh.Nodes[1].HTTP)
	for _, node := range mesh.Nodes[:3] {
		node.Stop()
	}
	for i := range 3 {
		mesh.StartNode(3 + i)
	}
	noError(t, client.New(spare.HTTP, "").Promote(ctx))
	spare.Await("its term", accepting)
	stolen, err := spare.Publish(ctx, "", []byte("false"))
	noError(t, err)
	thief, owner := ask(spare, stolen.Cursor, nil), ask(spare, honest.Cursor, nil)
	for _, node := range mesh.Nodes[3:] {
		node.Stop()
	}
	mesh.StartNode(1)
	tablet := mesh.Nodes[1]
	if got := ask(tablet, stolen.Cursor, thief.Key); !got.Void || got.Key != nil || thief.Void {
		t.Errorf("the thief's term was %+v, and is %+v", thief, got)
	}
	if ask(tablet, stolen.Cursor, owner.Key).Void || ask(tablet, stolen.Cursor, nil).Void || ask(tablet, honest.Cursor, thief.Key).Void {
		t.Error("a term is void that is not known to be the thief's")
	}
}
