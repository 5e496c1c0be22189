package livemap

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
)

// BenchmarkACrowdedMap has 6,000 units move each second among 10,000 points, 7,000 lines and 3,000 areas, of which 20 change each second.
// It reports how long an update takes from its publisher to the screen of a slow tablet: that of the oldest in each frame, over 30 s.
func BenchmarkACrowdedMap(b *testing.B) {
	for _, zoom := range []int{13, 16} {
		b.Run(fmt.Sprint("zoom=", zoom), func(b *testing.B) { measureLag(b, zoom) })
	}
}

const crowdUnits, crowdOthers, crowdTurns = 6000, 20_000, 10

func scattered(id int) (lon, lat float64) {
	r := rand.New(rand.NewPCG(uint64(id), 0))
	return 5 + 0.2*r.Float64(), 51.785 + 0.07*r.Float64()
}

func otherFeature(id int) string {
	lon, lat := scattered(crowdUnits + id)
	var corners []string
	for turn := range 8 {
		corners = append(corners, fmt.Sprintf("[%.6f,%.6f]", lon+0.001*math.Cos(float64(id+turn)*0.7), lat+0.0005*math.Sin(float64(id+turn)*0.7)))
	}
	switch name := fmt.Sprint("Place ", id); {
	case id%20 < 10:
		return unit(name, name, lon, lat)
	case id%20 < 17:
		return withGeometry(name, `{"type":"LineString","coordinates":[`+strings.Join(corners, ",")+`]}`)
	default:
		return withGeometry(name, `{"type":"Polygon","coordinates":[[`+strings.Join(corners, ",")+`]]}`)
	}
}

// moveCrowd publishes on time however slowly the post answers, and stamps each unit with when it was due.
func moveCrowd(ctx context.Context, b *testing.B, post *meshtest.Node) {
	var publishers sync.WaitGroup
	defer publishers.Wait()
	for turn, due := 0, time.Now(); sleep.For(ctx, time.Until(due)); turn, due = turn+1, due.Add(time.Second/crowdTurns) {
		bodies := [][]byte{[]byte(otherFeature(rand.N(crowdOthers))), []byte(otherFeature(rand.N(crowdOthers)))}
		for id := turn % crowdTurns; id < crowdUnits; id += crowdTurns {
			lon, lat := scattered(id)
			bodies = append(bodies, fmt.Appendf(nil, `{"type":"Feature","id":%d,"properties":{"name":"Boat %[1]d","color":%q,"due":%d},"geometry":{"type":"Point","coordinates":[%.6f,%.6f]}}`,
				id, []string{"orange", "purple", "#1d7a3e"}[id%3], due.UnixMilli(), lon+0.002*math.Sin(float64(turn+id)/100), lat))
		}
		publishers.Go(func() {
			if _, err := post.PublishMany(ctx, "", bodies); err != nil && ctx.Err() == nil {
				b.Error(err)
			}
		})
	}
}

func measureLag(b *testing.B, zoom int) {
	mesh := meshtest.Start(b, 3)
	for first := 0; first < crowdOthers; first += 1000 {
		var lines strings.Builder
		for id := range 1000 {
			fmt.Fprintln(&lines, otherFeature(first+id))
		}
		publish(b, mesh, lines.String())
	}
	tab := openScreen(b, mesh.Nodes[1], fileWith(b, "country.pmtiles", vectorArchive("")), keys.crewsLink, lonLat{5.1, 51.82})
	ctx, stop := context.WithCancel(b.Context())
	var moving sync.WaitGroup
	moving.Go(func() { moveCrowd(ctx, b, mesh.Nodes[0]) })
	defer moving.Wait()
	defer stop()
	tab.Until(fmt.Sprintf("page.features.size >= %d && page.sheets.units.features.size >= %d", crowdUnits+crowdOthers, crowdUnits))
	tab.Value(fmt.Sprintf(`page.map.fire("steer").setView([51.82, 5.1], %d, {animate: false})`, zoom))
	time.Sleep(10 * time.Second)
	// A frame is on the screen when the next begins. An update that was passed over counts until a later one is shown.
	tab.Value(fmt.Sprintf(`window.lags = [], (function frame(shown, painted) {
		const oldest = Math.min(...painted.map((due, id) => due > shown[id] ? shown[id] + 1000 : Infinity));
		if (oldest < Infinity) lags.push(Date.now() - oldest);
		const next = Array.from({length: %d}, (_, id) => page.features.get("id " + id).source.properties.due);
		requestAnimationFrame(() => frame(painted, next));
	})([], [])`, crowdTurns))
	for b.Loop() {
		time.Sleep(30 * time.Second)
	}
	for unit, share := range map[string]float64{"ms-median": 0.5, "ms-p99": 0.99, "ms-worst": 1} {
		lag, err := strconv.ParseFloat(tab.Value(fmt.Sprintf("lags.sort((a, b) => a - b)[Math.floor(%g * (lags.length - 1))]", share)), 64)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(lag, unit)
	}
	tab.Picture(fmt.Sprint("crowded-", zoom))
}
