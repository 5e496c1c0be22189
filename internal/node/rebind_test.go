package node_test

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// The sockets here stand for the copies that a child of the program holds, from its fork until its exec.
func TestANodeStartsOnAddressesThatAChildHoldsForAMoment(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 1)
	radio, radioErr := net.ListenPacket("udp", mesh.Nodes[0].Config.Listen)
	api, apiErr := net.Listen("tcp", mesh.Nodes[0].HTTP)
	if err := errors.Join(radioErr, apiErr); err != nil {
		t.Fatal(err)
	}
	if _, err := tidecast.Start(mesh.Nodes[0].Config); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("an address that stays in use gave %v", err)
	}
	time.AfterFunc(100*time.Millisecond, func() { _ = radio.Close() })
	time.AfterFunc(200*time.Millisecond, func() { _ = api.Close() })
	mesh.StartNode(0)
}
