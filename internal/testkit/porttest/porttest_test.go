package porttest

import (
	"net"
	"net/netip"
	"testing"
)

func TestAPortIsNotGivenTwiceOrWhileInUse(t *testing.T) {
	address := Reserve(t)
	if _, ok := reserve(t, int(netip.MustParseAddrPort(address).Port())); ok {
		t.Errorf("%s was given again", address)
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	if unused(address) {
		t.Errorf("%s passes for unused", address)
	}
}
