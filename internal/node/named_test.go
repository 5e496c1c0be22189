package node_test

import (
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

func TestANamedStreamsUpdatesAreEachTakenOnceWhoeverOffersThem(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for _, c := range []struct {
		bodies  []string
		numbers []uint64
		refusal string
	}{
		{[]string{"a go left", "b go right"}, []uint64{1, 2}, ""},
		{[]string{"b go right", "c stop"}, []uint64{2, 3}, ""},
		{[]string{"a go home", "d never"}, nil, "different update, number 1"},
		{[]string{"e wait", "nameless", "f never"}, []uint64{4}, "after its name"},
		{[]string{"g end"}, []uint64{5}, ""},
	} {
		bodies := make(chan []byte, len(c.bodies))
		for _, body := range c.bodies {
			bodies <- []byte(body)
		}
		close(bodies)
		var numbers []uint64
		err := post.PublishStream(meshtest.Context(t), tidecast.Stream{Publisher: tidecast.Publisher{Named: true}, Bodies: bodies, Report: func(a tidecast.Attempt) {
			if a.Verdict == tidecast.Accepted {
				numbers = append(numbers, a.Cursor.Seq)
			}
		}})
		if !slices.Equal(numbers, c.numbers) || (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%q got the numbers %v: %v", c.bodies, numbers, err)
		}
	}
}
