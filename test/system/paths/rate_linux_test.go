package paths

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/testkit/denytest"
)

// BenchmarkOffered300 gives the tablet's rate over 20 s, from 15 s after each network has become what its name says.
func BenchmarkOffered300(b *testing.B) {
	for name, layOut := range map[string]func(s *site) (flags []string, later func()){
		"tunnel": func(s *site) ([]string, func()) {
			s.singly("first")
			return nil, func() { s.tunnel("first", 1100) }
		},
		"cable beside a radio": func(s *site) ([]string, func()) {
			s.shape("first", "500kbit")
			return nil, func() { s.plainCable("cable", 2) }
		},
		"2 Mbit beside a radio": func(s *site) ([]string, func()) {
			s.shape("first", "500kbit")
			return nil, func() { s.plainCable("second", 2); s.shape("second", "2mbit") }
		},
		"100 kbit": func(s *site) ([]string, func()) {
			s.shape("first", "100kbit")
			return nil, func() {}
		},
		"240 peers off": func(s *site) (flags []string, _ func()) {
			s.post.deny(denytest.SendBuffer)
			for i := range 240 {
				flags = append(flags, "--peer", fmt.Sprint("10.0.1.", 10+i))
			}
			return flags, func() {}
		},
	} {
		b.Run(name, func(b *testing.B) {
			s := newSite(b)
			s.plainCable("first", 1)
			flags, later := layOut(s)
			s.post.start(flags...)
			s.tablet.start()
			s.feed()
			s.awaitProgress()
			later()
			time.Sleep(15 * time.Second)
			before := s.tablet.answer()
			for b.Loop() {
				time.Sleep(20 * time.Second)
			}
			after := s.tablet.answer()
			b.ReportMetric(float64(after.Delivered-before.Delivered)/(after.Uptime-before.Uptime), "updates/s")
		})
	}
}
