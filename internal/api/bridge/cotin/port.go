package cotin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sync/semaphore"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/base/rebind"
	"tidecast/internal/host/catcher"
	"tidecast/internal/host/sleep"
)

// datagramRoom is the bytes of a burst that may wait in the socket, and as many again to be parsed.
const datagramRoom = 16 << 20

// Port is an address at which events come: over TCP and UDP, or to a multicast group.
type Port struct {
	streams   *net.TCPListener // nil for a group
	datagrams *net.UDPConn
	group     *net.UDPAddr
	networks  []string // the interfaces on which to join the group, or none for all

	mu          sync.Mutex
	memberships map[int]io.Closer // by interface
}

// Listen opens a host:port. A group is joined on the named network interfaces, or else on all.
func Listen(address string, networks []string) (*Port, error) {
	return rebind.Patiently(func() (*Port, error) { return listen(address, networks) })
}

func listen(address string, networks []string) (*Port, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	p := &Port{networks: networks}
	if resolved.IP.IsMulticast() {
		p.group = resolved
		if p.datagrams, err = socket.BindGroup(resolved); err != nil {
			return nil, err
		}
		if err := ipv4.NewPacketConn(p.datagrams).SetControlMessage(ipv4.FlagInterface, true); err != nil {
			return nil, errors.Join(err, p.datagrams.Close())
		}
	} else {
		config := net.ListenConfig{Control: rebind.AllowAbsent}
		streams, err := config.Listen(context.Background(), "tcp", resolved.String())
		if err != nil {
			return nil, err
		}
		bound := *resolved
		bound.Port = streams.Addr().(*net.TCPAddr).Port
		datagrams, err := config.ListenPacket(context.Background(), "udp", bound.String())
		if err != nil {
			return nil, errors.Join(err, streams.Close())
		}
		p.streams, p.datagrams = streams.(*net.TCPListener), datagrams.(*net.UDPConn)
	}
	socket.EnlargeBuffer(p.datagrams, datagramRoom)
	_, _ = p.join() // watchPort tells how it has gone
	return p, nil
}

// Close may follow a bridge's own closing of the port.
func (p *Port) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leave()
	if _ = p.datagrams.Close(); p.streams != nil {
		_ = p.streams.Close()
	}
}

func (p *Port) String() string {
	if p.group != nil {
		return fmt.Sprintf("from the multicast group %v", p.datagrams.LocalAddr())
	}
	return fmt.Sprintf("over TCP and UDP at %v", p.streams.Addr())
}

// join returns the interfaces on which the port is in its group, and why any other has failed. They come and go, so
// it is called again and again. Each membership has a socket of its own, since one socket may have only 20.
func (p *Port) join() (joined []string, failure error) {
	if p.group == nil {
		return nil, nil
	}
	networks, err := net.Interfaces()
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	memberships := map[int]io.Closer{}
	for _, network := range networks {
		if network.Flags&net.FlagUp == 0 || !slices.Contains(p.networks, network.Name) && (len(p.networks) > 0 || network.Flags&(net.FlagMulticast|net.FlagLoopback) == 0) {
			continue
		}
		membership := p.memberships[network.Index]
		if delete(p.memberships, network.Index); membership == nil {
			if membership, err = socket.JoinGroup(p.group.IP, network.Index); err != nil {
				failure = fmt.Errorf("%s: %w", network.Name, err)
				continue
			}
		}
		memberships[network.Index], joined = membership, append(joined, network.Name)
	}
	p.leave()
	p.memberships = memberships
	return joined, failure
}

func (p *Port) leave() {
	for _, membership := range p.memberships {
		_ = membership.Close() // nothing was written
	}
	p.memberships = nil
}

// listensOn is false for an interface that --interface leaves out, on which another program has joined the group.
func (p *Port) listensOn(network int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.networks) == 0 || p.memberships[network] != nil
}

// wants takes a datagram with its control messages.
func (p *Port) wants(data, arrival []byte, copies *groupCopies) bool {
	var way ipv4.ControlMessage
	return p.group == nil || way.Parse(arrival) != nil || p.listensOn(way.IfIndex) && copies.isFirst(time.Now(), data, way.IfIndex)
}

// watchPort keeps a port in its group, and tells of datagrams that the system dropped, until ctx ends.
func watchPort(ctx context.Context, b *bridge.Bridge, p *Port) {
	var told uint32
	for networks, running := "", true; ; running = sleep.For(ctx, time.Second) {
		if dropped := socket.DroppedDatagrams(p.datagrams); dropped != told {
			b.Count(int(dropped-told), "lost datagrams that came faster than they could be read")
			told = dropped
		}
		if !running {
			return
		}
		joined, err := p.join()
		if err != nil {
			b.Say("cannot join %v: %v", p.group.IP, err)
		}
		if now := cmp.Or(strings.Join(joined, ", "), "no network, so nothing will come; check --interface"); p.group != nil && now != networks {
			networks = now
			b.Notice(fmt.Sprintf("joined %v on %s", p.group.IP, now))
		}
	}
}

type datagram struct {
	data []byte
	from *net.UDPAddr // nil after the last
}

// readDatagrams reads until ctx ends, and closes the socket. It parses apart from reading, since a
// sender is quicker than the parser, and the system may allow the socket only a small buffer.
func readDatagrams(ctx context.Context, b *bridge.Bridge, p *Port, catching *catcher.Catcher, taking func(cotnet.Call) func(cot.Event)) {
	release := catching.HoldDatagrams(p.name(), p.datagrams)
	unparsed, room := mailbox.New[datagram](), semaphore.NewWeighted(datagramRoom)
	var parser sync.WaitGroup
	parser.Go(func() {
		for range unparsed.Ready() {
			for _, d := range unparsed.Take(nil) {
				if d.from == nil {
					return
				}
				parseDatagram(b, d, taking(cotnet.DatagramFrom(d.from.AddrPort().Addr())))
				room.Release(int64(len(d.data) + datagramCost))
			}
		}
	})
	stopWatching := bridge.InBackground(context.WithoutCancel(ctx), func(ctx context.Context) { watchPort(ctx, b, p) })
	w := cotnet.NewWindDown(ctx, b, p.datagrams.SetReadDeadline, cotnet.LastCall, func() int { return socket.UnreadDatagramBytes(p.datagrams) })
	defer w.End()
	var copies groupCopies
	for buffer, arrival := make([]byte, 1<<16), ipv4.NewControlMessage(ipv4.FlagInterface); ; {
		var from *net.UDPAddr
		var told int // of arrival
		size, err := w.Read(func() (size int, err error) {
			size, told, _, from, err = p.datagrams.ReadMsgUDP(buffer, arrival)
			return size, err
		})
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			b.Say("reading a datagram: %v", err)
			continue
		}
		if !p.wants(buffer[:size], arrival[:told], &copies) {
			continue
		}
		_ = room.Acquire(context.Background(), int64(size+datagramCost)) // it fails only with its context
		unparsed.Put(datagram{bytes.Clone(buffer[:size]), from})
	}
	stopWatching()
	release()
	_ = p.datagrams.Close()
	unparsed.Put(datagram{})
	parser.Wait()
}

func parseDatagram(b *bridge.Bridge, d datagram, take func(cot.Event)) {
	for event, err := range cot.ReadDatagram(d.data) {
		if err != nil {
			b.Count(1, "left out a datagram from %v: %v", d.from, err)
		} else if !event.IsControl() {
			take(event)
		}
	}
}

// datagramCost is roughly what a datagram takes beside its bytes.
const datagramCost = 128
