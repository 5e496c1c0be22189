package hostname

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"tidecast/internal/base/cards"
)

// Way keeps a lookup's questions off the cards that its caller must not use. The zero value allows all.
type Way struct {
	// Card, unless 0, is the one to ask by, except for a name server that IsNear.
	Card   int
	IsNear func(netip.Addr) bool
	// Shut has nobody asked, so that only the hosts file answers.
	Shut bool
}

var errShut = errors.New("the network card is out")

func (w Way) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if w.Shut {
		return nil, errShut
	}
	var dialer net.Dialer
	if server, err := netip.ParseAddrPort(address); err == nil && w.Card != 0 && !server.Addr().IsLoopback() && !w.IsNear(server.Addr()) {
		dialer.Control = func(_, _ string, socket syscall.RawConn) error { return cards.Confine(socket, w.Card) }
	}
	return dialer.DialContext(ctx, network, address)
}

func (w Way) allows(card int) bool { return !w.Shut && (w.Card == 0 || w.Card == card) }
