package overview_test

import (
	"cmp"
	"encoding/json"
	"net/http"
	"testing"

	"tidecast"
	"tidecast/internal/host/overview"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// pageOf is the live page of a post that has that overview.
func pageOf(t *testing.T, o overview.Overview, minRate float64) browsertest.Tab {
	serving := func(answer any) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) }
	}
	o.SetHistory([]overview.Second{{}})
	status := tidecast.Status{Role: "post", Accepting: true, MinRate: minRate}
	return browsertest.OpenWith(t, meshtest.Start(t, 3).Nodes[0].HTTP, map[string]http.HandlerFunc{"/v1/overview": serving(o), "/v1/status": serving(status)})
}

func TestThePageAdvisesARelayForBothTabletsThatFallBehind(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 60s, nodes: 5, links: ["+triangle+", [1,3,40], [2,4,80]], load: [{pps: 100}]}", sim.Options{MinRate: 160})
	pageOf(t, m.at(50, 0), 160).Await("2 places are too narrow, and each needs a relay", "would help only 2 tablets")
}

func TestThePageOfARestartedPostShowsNoLagLongerThanTheStream(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 90s, nodes: 4, links: ["+triangle+`, [1,3,40]], load: [{pps: 100}],
	  events: [{at: 50s, do: crash, nodes: [0]}, {at: 51s, do: restart, nodes: [0]}]}`, sim.Options{MinRate: 160})
	var worst overview.Overview
	longest := 0.0
	for second := 52; second < 70; second++ {
		o := m.at(second, 0)
		post, now := m.Node(0)
		lag := post.Status(now).WorstLag.Seconds()
		for _, row := range o.Tablets {
			lag = max(lag, *cmp.Or(row.Lag, new(0.0)))
		}
		if lag > float64(second) {
			t.Errorf("at %d s a tablet is %.0f s behind", second, lag)
		} else if lag > longest {
			worst, longest = o, lag
		}
	}
	pageOf(t, worst, 160).Until(`/n3\tBehind[^\t]*\t[34]\d s/.test(document.body.innerText)`)
}

func TestTheBannerStopsBlamingATabletThatIsLetGo(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 60s, nodes: 4, links: ["+triangle+", [1,3,40]], load: [{pps: 100}]}", sim.Options{})
	pageOf(t, m.at(30, 0), 0).Await("Holding back: the links to n3")
	if post, now := m.Node(0); post.Ledger().SetMinRate(now, 160, true) != nil {
		t.Fatal("the minimum rate is refused")
	}
	tab := pageOf(t, m.at(36, 0), 160)
	tab.Until(`document.querySelector("#rows tr") && !/Holding back:[^\n]*n3/.test(document.body.innerText)`)
}
