package httpapi_test

import (
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestTheMinRateOverridesThePostsOwnAcrossARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post := mesh.Nodes[0]
	answers := func(node *meshtest.Node, line string, code int) {
		t.Helper()
		if got, answer := ask(t, node, line, ""); got.StatusCode != code {
			t.Errorf("%s: %s", line, answer)
		}
	}
	for _, bad := range []string{"-1", "NaN", "Inf", "fast"} {
		answers(post, "POST /v1/min-rate?pps="+bad, 400)
	}
	answers(mesh.Nodes[1], "POST /v1/min-rate?pps=80", 409)
	answers(post, "POST /v1/min-rate?pps=80", 200)
	post.Stop()
	post.Config.MinRate = 30
	mesh.StartNode(0)
	if s := post.Await("its term", func(s tidecast.Status) bool { return s.Accepting }); s.MinRate != 80 || !s.MinRateSet {
		t.Errorf("after a restart it is %v", s.MinRate)
	}
	answers(post, "DELETE /v1/min-rate", 200)
	mesh.Nodes[1].Await("the post's own", func(s tidecast.Status) bool { return s.MinRate == 30 && !s.MinRateSet })
}

func TestThePageLetsASlowTabletFallBehind(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	held := crowd()
	if held.MinRateOffer != 0 {
		t.Error("it offers to leave a quarter of the site behind")
	}
	held.MinRateOffer, held.Narrowest.Beyond = 80, []string{"Boat 2"}
	tab := showing(t, serving(held))
	tab.Await("Let Boat 2 fall behind")
	tab.Value(`String(document.querySelector("#offer button").click())`)
	tab.Await("Tablets that cannot take 80 packets/s may fall behind.")
	tab.Picture("min-rate")
	tab.Value(`String(document.querySelector("#min-rate button").click())`)
	tab.Until(`document.querySelector("#min-rate button").hidden`)
	tab.Await("The post was told to wait for every tablet")
}
