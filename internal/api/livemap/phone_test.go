package livemap

import (
	"fmt"
	"testing"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestNoFormHidesARingingOrderOrTheBar(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	s := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	s.Slow(1)
	s.Touchscreen(360, 640)
	s.open("sos")
	s.press("#send-sos")
	order(t, mesh, tidecast.Label{}, "Stay where you are")
	s.count("#alert-list li", 1)
	for _, size := range [][2]int64{{360, 640}, {844, 390}} {
		s.Touchscreen(size[0], size[1])
		for _, panel := range []string{"note", "orders", "reports", "sos"} {
			s.open(panel)
			for _, part := range []string{"#alerts .dismiss", "#alerts p", "#name"} {
				s.isInSight(part)
			}
		}
		s.isInSight("#send-sos")
		s.Picture(fmt.Sprint("sos-and-order-", size[0]))
	}
}

func TestTheDispatchersPhoneShowsRefusalsAndPlaces(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const hasMap = `document.querySelector("#map").clientHeight >= 100`
	call := func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
		sendReport(t, mesh.Nodes[1], callOf(crew.Report{Kind: crew.SOS, At: crew.Place{Lat: 51, Lon: 5}}))
		s.count("#alert-list li", 1)
		s.Touchscreen(360, 640)
	}
	eachSlip(t, 0, keys.dispatchersLink, map[string]func(*testing.T, *meshtest.Mesh, *screen){
		"a refusal is in sight": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			call(t, mesh, s)
			s.open("order")
			s.Type("#order-to", "Nobody")
			s.Type("#order-text", "Go")
			s.press("#send-order")
			s.shows("#order .outcome", "NOT SENT")
			s.isInSight("#order .outcome")
		},
		"an order's place can be tapped": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			call(t, mesh, s)
			s.open("order")
			s.Until(hasMap)
			s.Picture("phone-order")
			s.press("#map")
			s.Until(`document.querySelector("#order-place").value`)
		},
		"Show shows": func(t *testing.T, mesh *meshtest.Mesh, s *screen) {
			call(t, mesh, s)
			s.open("reports")
			s.press("#report-list .show")
			s.Until(hasMap + ` && page.map.getBounds().contains([51, 5])`)
			s.shows(".details", "SOS")
		},
	})
}
