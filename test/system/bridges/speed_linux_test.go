package bridges

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
)

var flatOut = flag.Int("flat-out", 0, "time this many messages of 1 KB through each bridge, over fast links")

func TestFlatOut(t *testing.T) {
	if *flatOut == 0 {
		t.Skip("run it with -flat-out 50000")
	}
	begin(t)
	s := mqttSite{row: startRow(t), broker: startBroker(t)}
	s.subscribe("--topic", "#")
	_, address := s.cotIn()
	var readings []string
	var events strings.Builder
	for n := range *flatOut {
		readings = append(readings, noise(750)+"\n")
		events.WriteString(event(fmt.Sprint("marker-", n), "a-f-G", time.Hour, "<remarks>"+noise(560)+"</remarks>"))
	}
	delivered := uint64(0)
	measure := func(name string, send func()) {
		began := time.Now()
		send()
		delivered += uint64(*flatOut)
		for goal := delivered - uint64(*flatOut); goal < delivered; { // in steps, since each wait has a limit
			goal = min(goal+20_000, delivered)
			s.await(3, "the next of them", func(s tidecast.Status) bool { return s.Delivered >= goal })
			t.Logf("%d after %.1f s", goal, time.Since(began).Seconds())
		}
		t.Logf("%s: %.0f a second", name, float64(*flatOut)/time.Since(began).Seconds())
	}
	measure("mqtt", func() {
		// mosquitto_pub leaves early if its packet ids wrap round.
		for part := range slices.Chunk(readings, 50_000) {
			s.broker.sendLines("gauges/4", strings.Join(part, ""))
		}
	})
	measure("cot-in", func() { write(t, dial(t, "tcp", address), events.String()) })
}
