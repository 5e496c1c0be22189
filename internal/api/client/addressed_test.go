package client

import (
	"io"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

func TestOnlyAReadersOwnNodeSaysThatAnOrderIsForOthers(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	order := tidecast.Batch{Bodies: [][]byte{[]byte("Go")}, Urgent: true, Label: tidecast.Labelling{Label: tidecast.Label{Subject: "s", To: tidecast.To("tablet-1")}}.Of}
	if _, err := mesh.Nodes[0].PublishBatch(ctx, order); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[1].Stop()
	post := New(mesh.Nodes[0].HTTP, "")
	for reader, want := range map[*Client]bool{post: true, Nodes{New(mesh.Nodes[1].HTTP, ""), post}.Any(): false} {
		_ = reader.Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
			if state, err := reader.State(ctx, "s"); err != nil || len(state.Values) != 1 || state.Values[0].ForOthers != want || updates[0].ForOthers != want {
				t.Errorf("%v gave %+v and %+v, %v", reader.addresses, updates, state, err)
			}
			return io.EOF
		})
	}
}

func TestAStandInGivesAnOrderOnlyToTheCrewsThatItIsFor(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 5), meshtest.Context(t)
	for _, to := range []string{"tablet-1", "tablet-2"} {
		order := tidecast.Batch{Bodies: [][]byte{[]byte("Go")}, Urgent: true, Label: tidecast.Labelling{Label: tidecast.Label{Subject: to, To: tidecast.To(to)}}.Of}
		if _, err := mesh.Nodes[0].PublishBatch(ctx, order); err != nil {
			t.Fatal(err)
		}
	}
	readers := func() *Client { return Nodes{New(mesh.Nodes[1].HTTP, ""), New(mesh.Nodes[2].HTTP, "")}.Any() }
	check := func(reader *Client, knowsItsCrew bool) {
		var read []tidecast.Update
		_ = reader.Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
			if read = append(read, updates...); len(read) < 2 {
				return nil
			}
			return io.EOF
		})
		state, err := reader.State(ctx, "")
		if err != nil {
			t.Fatal(err)
		}
		for _, u := range append(read, state.Values...) {
			if u.ForOthers != (knowsItsCrew && u.Subject != "tablet-1") || u.ToUnsure == knowsItsCrew || len(u.For.Numbers()) != 1 {
				t.Errorf("a reader that knows its crew (%t) got %+v", knowsItsCrew, u)
			}
		}
	}
	reader := readers()
	_ = New(mesh.Nodes[1].HTTP, "").Subscribe(ctx, tidecast.Cursor{Seq: 1}, func([]tidecast.Update) error { return io.EOF })
	if _, err := reader.State(ctx, ""); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[1].Stop()
	check(reader, true)
	check(readers(), false)
}
