package hostname

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"

	"tidecast/internal/base/cards"
)

const (
	port = 5353
	// askGap is how often a question is repeated, since Wi-Fi loses multicasts.
	askGap        = 500 * time.Millisecond
	longestAnswer = 9000
)

var groupIPv4, groupIPv6 = net.ParseIP("224.0.0.251"), net.ParseIP("ff02::fb")

// askNeighbours makes a one-shot query (RFC 6762, 5.1), which is answered to its own port. It returns nil if ctx ends first.
func (w Way) askNeighbours(ctx context.Context, host string) []netip.Addr {
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(headStart):
	}
	name, err := dnsmessage.NewName(strings.TrimSuffix(host, ".") + ".")
	if err != nil {
		return nil
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for answer := make([]byte, longestAnswer); ctx.Err() == nil; {
		w.ask(socket, name)
		for err := socket.SetReadDeadline(time.Now().Add(askGap)); err == nil; {
			var size int
			var from netip.AddrPort
			size, from, err = socket.ReadFromUDPAddrPort(answer)
			if found := addressesIn(answer[:max(size, 0)], name, from.Addr()); found != nil && from.Port() == port {
				return found
			}
		}
	}
	return nil
}

// ask names each card, since a field network may have no route for multicasts. One that cannot send costs only its own answers.
func (w Way) ask(socket *net.UDPConn, name dnsmessage.Name) {
	running, err := cards.Running()
	if err != nil { // the system must then choose
		running = []cards.Card{{Interface: net.Interface{Flags: net.FlagMulticast}}}
	}
	for _, kind := range []dnsmessage.Type{dnsmessage.TypeA, dnsmessage.TypeAAAA} {
		query, err := (&dnsmessage.Message{
			Header: dnsmessage.Header{ID: uint16(rand.Uint32())}, Questions: []dnsmessage.Question{{Name: name, Type: kind, Class: dnsmessage.ClassINET}},
		}).Pack()
		for _, card := range running {
			if err != nil || card.Flags&net.FlagMulticast == 0 || !w.allows(card.Index) {
				continue
			}
			_ = ipv4.NewPacketConn(socket).SetMulticastInterface(&card.Interface)
			_, _ = socket.WriteToUDP(query, &net.UDPAddr{IP: groupIPv4, Port: port})
			_, _ = socket.WriteToUDP(query, &net.UDPAddr{IP: groupIPv6, Port: port, Zone: strconv.Itoa(card.Index)})
		}
	}
}

// addressesIn returns those that an answer gives for a name. The sender's own is first, since that is known to be in reach.
func addressesIn(answer []byte, name dnsmessage.Name, sender netip.Addr) (found []netip.Addr) {
	var m dnsmessage.Message
	if m.Unpack(answer) != nil || !m.Response {
		return nil
	}
	for _, record := range slices.Concat(m.Answers, m.Additionals) {
		var address netip.Addr
		switch body := record.Body.(type) {
		case *dnsmessage.AResource:
			address = netip.AddrFrom4(body.A)
		case *dnsmessage.AAAAResource:
			if address = netip.AddrFrom16(body.AAAA); sender.Unmap().Is4() { // which does not show that IPv6 gets through
				continue
			} else if address.IsLinkLocalUnicast() {
				address = address.WithZone(sender.Zone())
			}
		}
		switch {
		case !address.IsValid() || !strings.EqualFold(record.Header.Name.String(), name.String()):
		case address == sender.Unmap():
			found = slices.Insert(found, 0, address)
		default:
			found = append(found, address)
		}
	}
	return found
}
