package node_test

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"tidecast"
	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/meshtest"
)

func orderTo(names ...string) tidecast.Batch {
	label := func([]byte) (tidecast.Label, error) { return tidecast.Label{To: tidecast.To(names...)}, nil }
	return tidecast.Batch{Key: "order", Urgent: true, Bodies: [][]byte{[]byte("Evacuate")}, Label: label}
}

func TestARetryOfAnOrderMaySpellItsAddresseesInAnyWay(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for i, names := range [][]string{{"tablet-1", "tablet-2"}, {"Tablet 2", "TABLET-1"}, {"tablet-2", "tablet-1", "tablet-2"}, {"tablet-1"}} {
		if got, err := post.PublishBatch(meshtest.Context(t), orderTo(names...)); err != nil || got[0].Cursor.Seq != uint64(1+i/3) {
			t.Errorf("to %q: %+v, %v", names, got, err)
		}
	}
}

func TestAnOrderKeepsTheNameThatTheSeventhReleaseGivesIt(t *testing.T) {
	t.Parallel()
	post, order := meshtest.Start(t, 3).Nodes[0], orderTo("tablet-2", "tablet-1")
	if _, err := post.PublishBatch(meshtest.Context(t), order); err != nil {
		t.Fatal(err)
	}
	body, _ := packet.Label{To: packet.To("tablet-2", "tablet-1")}.Prefix(order.Bodies[0])
	sum := sha256.New()
	for _, part := range [][]byte{[]byte(order.Key), body} {
		sum.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(part))), part...))
	}
	if found, err := post.Published(meshtest.Context(t), string(sum.Sum(nil)), 0); len(found) != 1 {
		t.Errorf("under that name it has %v, %v", found, err)
	}
}

func TestARespeltRetryIsKnownAtTheNextPost(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	if _, err := mesh.Nodes[0].PublishBatch(meshtest.Context(t), orderTo("tablet-1", "tablet-2")); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[0].Stop()
	mesh.StartNode(0)
	mesh.Nodes[0].Await("a term", func(s tidecast.Status) bool { return s.State == "accepting" })
	if got, err := mesh.Nodes[0].PublishBatch(meshtest.Context(t), orderTo("tablet-2", "tablet-1")); err != nil || got[0].Cursor.Seq != 1 {
		t.Errorf("%+v, %v", got, err)
	}
}
