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

func TestARetryFindsAnOrderThatTheSeventhReleaseNamedByItsSpelling(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	body, _ := packet.Label{To: packet.To("tablet-2", "tablet-1")}.Prefix([]byte("Evacuate"))
	sum, bodies := sha256.New(), make(chan []byte, 1)
	for _, part := range [][]byte{[]byte("order"), body} {
		sum.Write(append(binary.BigEndian.AppendUint64(nil, uint64(len(part))), part...))
	}
	bodies <- []byte("Evacuate")
	close(bodies)
	retry := orderTo("tablet-2", "tablet-1")
	if err := post.PublishStream(meshtest.Context(t), tidecast.Stream{Publisher: tidecast.Publisher{Name: string(sum.Sum(nil)), Urgent: true}, Bodies: bodies, Label: retry.Label}); err != nil {
		t.Fatal(err)
	}
	if got, err := post.PublishBatch(meshtest.Context(t), retry); err != nil || got[0].Cursor.Seq != 1 {
		t.Errorf("%+v, %v", got, err)
	}
}
