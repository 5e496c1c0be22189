// Package hostname finds machines by name, also on a network that has no name server.
//
// There a machine answers to NAME.local by multicast DNS. Other programs ask that through the C library, which a static one lacks.
package hostname

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"
)

const (
	// headStart lets /etc/hosts decide, if it has the name.
	headStart = 50 * time.Millisecond
	// patience is how long a .local name is sought.
	patience = 3 * time.Second
)

// ErrUnanswered is a lookup's error for a .local name.
var ErrUnanswered = errors.New("no machine answers to that name by multicast DNS, and no name server has it")

func isLocal(host string) bool {
	return strings.HasSuffix(strings.ToLower(strings.TrimSuffix(host, ".")), ".local")
}

// Lookup returns a host's addresses.
func (w Way) Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	resolver, err := w.chooseResolver(androidSocket)
	if err != nil {
		return nil, err
	}
	if !isLocal(host) {
		return resolver.LookupNetIP(ctx, "ip", host)
	}
	seeking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// Some offices keep .local names on a name server, so both are asked.
	answers := make(chan []netip.Addr, 2)
	go func() {
		found, _ := resolver.LookupNetIP(seeking, "ip", host) // it is expected to fail
		answers <- found
	}()
	go func() { answers <- w.askNeighbours(seeking, host) }()
	for range cap(answers) {
		if found := <-answers; len(found) > 0 {
			return found, nil
		}
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil, ctx.Err()
	}
	return nil, fmt.Errorf("lookup %s: %w", host, ErrUnanswered)
}

// Dial opens a TCP connection to a host:port. Its error is a *net.OpError, as net.Dial's is.
func Dial(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // the dialer tells of a bad one
	if !isLocal(host) {
		resolver, err := Way{}.chooseResolver(androidSocket)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
		return (&net.Dialer{Timeout: timeout, Resolver: resolver}).DialContext(ctx, "tcp", address)
	}
	found, err := Way{}.Lookup(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	var connection net.Conn
	dialer := net.Dialer{Timeout: timeout / time.Duration(len(found))}
	for _, ip := range found {
		if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port)); err == nil {
			break
		}
	}
	return connection, err
}
