package udp

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"
)

func TestOnlyARunningPeerIsProven(t *testing.T) {
	n := newNetwork(1)
	earlier := n.start(2, "site", 1, 1)
	n.run(20 * time.Second)
	recorded := slices.Clone(n.sent)
	post, running := n.start(1, "site", 1), n.start(2, "site", 1, 1)
	for _, greeting := range recorded {
		n.flights = append(n.flights, greeting)
		if n.run(time.Second); post.Prove(earlier.self) {
			t.Fatal("its recorded greetings prove a life that has ended")
		}
		post.Prove(running.self)
	}
	if len(post.inReach) != 2 || !post.Prove(running.self) {
		t.Errorf("of %d peers in reach, the running one is not proven", len(post.inReach))
	}
}

func TestALookupThatKeepsFailingKeepsItsWords(t *testing.T) {
	var words []string
	for _, port := range []string{"40001", "40002"} {
		resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("read udp 10.0.0.7:" + port + ": connection refused")
		}}
		_, err := resolver.LookupNetIP(t.Context(), "ip", "hq.example.")
		words = append(words, (&listing{host: "hq.example"}).failed(err).Error())
	}
	if words[0] != words[1] {
		t.Errorf("one trouble is told as %q", words)
	}
}
