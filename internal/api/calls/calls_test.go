package calls

import (
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func send(t *testing.T, from *meshtest.Node, r crew.Report) {
	status, err := from.Send(t.Context(), tidecast.Report{Subject: "sos", Urgent: true, Body: r.Encode()})
	if err == nil {
		_, err = from.AwaitReport(meshtest.Context(t), status.ID)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestALongHistoryIsReadFromTheNewestAndWithoutBeingAsked(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post := mesh.Nodes[0]
	send(t, mesh.Nodes[1], crew.Report{Kind: crew.SOS, Text: "Ended"})
	for range 4 {
		if _, err := post.PublishBatch(ctx, tidecast.Batch{Urgent: true, Bodies: slices.Repeat([][]byte{[]byte("The gauge is rising")}, 1000)}); err != nil {
			t.Fatal(err)
		}
	}
	send(t, mesh.Nodes[1], crew.Report{Kind: crew.Safe})
	send(t, mesh.Nodes[2], crew.Report{Kind: crew.SOS, Text: "Stands"})
	f := newFold(ctx, post.Node, time.Hour)
	for isWhole := false; !isWhole; {
		isWhole = f.unread.Load() == 0
		all := f.calls()
		if isRight := len(all) == 1 && all[0].Text == "Stands"; !isRight && (isWhole || len(all) > 0) {
			t.Fatalf("it lists %+v", all)
		} else if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatal("it never reads all")
		}
	}
}

func TestAListIsNotSureOfACallWhoseMarkIsOnAStrandedBranch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.New(t, 6), meshtest.Context(t)
	for _, i := range []int{0, 1, 2} {
		mesh.StartNode(i)
	}
	post := mesh.Nodes[0]
	post.Await("a term", func(s tidecast.Status) bool { return s.Accepting })
	send(t, mesh.Nodes[1], crew.Report{Kind: crew.SOS})
	if _, err := post.PublishMany(ctx, "", slices.Repeat([][]byte{meshtest.Noise(1, 1000)}, 1000)); err != nil {
		t.Fatal(err)
	}
	state, err := post.State(ctx, "crews/tablet-1/sos")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := post.PublishLabelled(ctx, "", tidecast.Label{Subject: picture.AnswerTo(state.Values[0].Name)}, []byte(picture.SeenWords)); err != nil {
		t.Fatal(err)
	}
	newest, _ := post.Newest()
	mesh.Nodes[2].Await("the mark", func(s tidecast.Status) bool { return s.Delivered == newest.Seq })
	mesh.Strand(3, 4, 5)
	list := New(post.Node)
	mesh.StartNode(2)
	for isSeen := false; !isSeen; {
		all, _ := list.Standing(ctx)
		if isSeen = len(all) == 1 && !all[0].Seen.IsZero(); !isSeen && len(all) > 0 && !all[0].Partial {
			t.Fatalf("it is sure of %+v", all)
		} else if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatal("the mark never comes")
		}
	}
}
