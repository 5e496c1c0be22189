package hostname

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
)

const (
	serverVariable = "TIDECAST_DNS"
	dnsPort        = 53
	// androidSocket is where Android's C library sends its queries. Android has no resolv.conf, so Go would find no name server.
	androidSocket = "/dev/socket/dnsproxyd"
)

// chooseResolver prefers the user's name server, then Android's resolver if it is at that socket, and then resolv.conf.
func (w Way) chooseResolver(socket string) (*net.Resolver, error) {
	if given := strings.TrimSpace(os.Getenv(serverVariable)); given != "" {
		server, err := netip.ParseAddrPort(given)
		if address, notBare := netip.ParseAddr(given); notBare == nil {
			server = netip.AddrPortFrom(address, dnsPort)
		} else if err != nil {
			return nil, fmt.Errorf("$%s is %.60q: want a name server's address, such as 10.0.0.1", serverVariable, given)
		}
		return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return w.dial(ctx, network, server.String())
		}}, nil
	}
	if !exists(socket) {
		if w.Card == 0 && !w.Shut {
			return net.DefaultResolver, nil
		}
		return &net.Resolver{PreferGo: true, Dial: w.dial}, nil
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		connection, err := w.dial(ctx, "unix", socket)
		return androidQuery{connection}, err
	}}, nil
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

// androidQuery makes one exchange with Android's resolver look like DNS over TCP, where a message follows its length in two bytes.
type androidQuery struct{ net.Conn }

// Write takes a whole query. The answer is a result and a length of four bytes each, and then the message.
// So once the first six bytes are gone, the rest reads as it would over TCP.
func (q androidQuery) Write(query []byte) (int, error) {
	const defaultNetwork, noFlags = 0, 0
	if _, err := fmt.Fprintf(q.Conn, "resnsend %d %d %s\x00", defaultNetwork, noFlags, base64.StdEncoding.EncodeToString(query[2:])); err != nil {
		return 0, err
	}
	var result int32
	if err := binary.Read(q.Conn, binary.BigEndian, &result); err != nil {
		return 0, err
	}
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return len(query), binary.Read(q.Conn, binary.BigEndian, new(uint16))
}
