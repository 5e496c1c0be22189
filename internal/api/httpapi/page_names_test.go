package httpapi_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestASpareNamesThoseItWaitsForAsTheyAreCalledNow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 5)
	if _, err := mesh.Office.Spare("tablet-4"); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post, spare := mesh.Nodes[0], mesh.Nodes[4]
	mesh.AwaitPanel()
	for _, change := range [][2]string{{"tablet-1", "Heron"}, {"tablet-2", "Egret"}, {"tablet-3", "tablet-1"}} {
		expect(t, post, "POST /v1/updates?subject=roster/"+change[0]+"/call-sign", change[1], 200, "")
	}
	spare.Await("the call signs", func(s tidecast.Status) bool {
		return s.Takeover && slices.Equal(slices.Sorted(slices.Values(s.Panel)), []string{"Egret [tablet-2]", "Heron [tablet-1]", "tablet-1 [tablet-3]", "tablet-4"})
	})
	// The post goes first, or it would choose another panel. No disk is waited for, or the spare could take over meanwhile.
	var lost errgroup.Group
	for _, node := range mesh.Nodes[:3] {
		lost.Go(node.Close)
		for _, err := node.Newest(); err == nil; _, err = node.Newest() {
			runtime.Gosched()
		}
	}
	if err := lost.Wait(); err != nil {
		t.Fatal(err)
	}
	browsertest.Open(t, "http://"+spare.HTTP).Await("This node waits for", "Heron [tablet-1]", "Egret [tablet-2]")
	spare.Await("a reason that names them so", func(s tidecast.Status) bool {
		return strings.Contains(s.Reason+strings.Join(s.Warnings, " "), "Heron [tablet-1]")
	})
}
