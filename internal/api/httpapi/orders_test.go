package httpapi_test

import (
	"testing"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestThePageListsWhoHasAnOrder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	mesh.Nodes[3].Stop()
	for _, order := range []string{"Evacuate", markup} {
		if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte(order)); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Nodes[1].Await("the orders", func(s tidecast.Status) bool { return s.Delivered == 2 })
	if err := mesh.Nodes[1].Acknowledge(ctx, tidecast.Cursor{Seq: 1}); err != nil {
		t.Fatal(err)
	}
	tab := browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP)
	tab.Await(markup, "Missing: tablet-3", "Received, not acknowledged: tablet-1, tablet-2", "Acknowledged: none", "1 missing, 1 only received, 1 acknowledged")
	tab.Value(`String(document.querySelector("#orders :last-child").click())`)
	tab.Await("Received, not acknowledged: tablet-2", "Acknowledged: tablet-1")
	tab.Picture("orders")
}
