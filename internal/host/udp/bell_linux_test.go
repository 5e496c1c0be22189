//go:build !portable

package udp

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

// serving returns the datagrams that a socket's Serve hands over.
func serving(s *Socket) <-chan string {
	served := make(chan string, 100)
	go s.Serve(func(arrivals []Arrival) {
		for _, a := range arrivals {
			served <- string(a.Datagram)
		}
	})
	return served
}

func nextServed(t *testing.T, served <-chan string) string {
	t.Helper()
	select {
	case datagram := <-served:
		return datagram
	case <-time.After(time.Minute):
		t.Fatal("nothing came")
		return ""
	}
}

func TestWhatComesDuringANapIsCollectedOrServedAtItsEnd(t *testing.T) {
	s, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	send := func(datagram string) {
		s.SendTo(s.Addr(), []byte(datagram))
		s.Flush()
	}
	s.Nap(true)
	send("collected")
	var collected string
	for began := time.Now(); collected == "" && time.Since(began) < time.Minute; {
		s.collect(0, nil, func(_ time.Duration, a *Arrival, _ radio.Listener) { collected = string(a.Datagram) })
	}
	if collected != "collected" {
		t.Errorf("it collected %q", collected)
	}
	served := serving(s)
	for range 200 {
		s.Nap(true)
		send("during")
		s.Nap(false)
		during := nextServed(t, served)
		send("after")
		if after := nextServed(t, served); during != "during" || after != "after" {
			t.Fatalf("it served %q and %q", during, after)
		}
	}
	if err := errors.Join(s.lastRefusal, s.Close()); err != nil {
		t.Error(err)
	}
}
