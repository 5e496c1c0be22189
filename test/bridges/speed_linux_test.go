package bridges

import (
	"flag"
	"fmt"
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
	var readings, events strings.Builder
	for n := range *flatOut {
		fmt.Fprintln(&readings, noise(750))
		events.WriteString(event(fmt.Sprint("marker-", n), "a-f-G", time.Hour, "<remarks>"+noise(560)+"</remarks>"))
	}
	delivered := uint64(0)
	measure := func(name string, send func()) {
		began := time.Now()
		send()
		delivered += uint64(*flatOut)
		s.await(3, "all of them", func(s tidecast.Status) bool { return s.Delivered == delivered })
		t.Logf("%s: %.0f a second", name, float64(*flatOut)/time.Since(began).Seconds())
	}
	measure("mqtt", func() { s.broker.sendLines("gauges/4", readings.String()) })
	measure("cot-in", func() { write(t, dial(t, "tcp", address), events.String()) })
}
