// Package gossipsub runs a trial on libp2p's GossipSub, over QUIC on emulated links.
package gossipsub

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"testing/synctest"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"
	"golang.org/x/sync/errgroup"

	"tidecast/bench/internal/mesh"
	"tidecast/bench/internal/trial"
	"tidecast/internal/lab/scenario"
)

// readerBuffer lets a reader take any burst. The default of 32 drops what does not fit.
const readerBuffer = 4096

// Run belongs in a testing/synctest bubble, in a process that ends with it: it leaves its nodes running.
func Run(s *scenario.Scenario, m *mesh.Mesh, t *trial.Trial, tally *trial.Tally) error {
	tuning, err := parseTuning(t.Tuning)
	if err != nil {
		return err
	}
	ctx, start := context.Background(), time.Now()
	var hosts []host.Host
	var topics [][]*pubsub.Topic // by node
	for node, socket := range newSockets(s, m, t.Rule.FrameBytes()) {
		h, err := newHost(socket)
		if err != nil {
			return err
		}
		joined, err := join(ctx, h, tuning.forNode(node), func(message []byte) { tally.GotMessage(node, time.Since(start), message) })
		if err != nil {
			return err
		}
		hosts, topics = append(hosts, h), append(topics, joined)
	}
	if err := connect(ctx, m, hosts); err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(trial.Idle)))
	for node, joined := range topics {
		if got, want := len(joined[0].ListPeers()), len(m.Links[node]); got != want {
			return fmt.Errorf("node %d found the topic on %d of its %d links", node, got, want)
		}
	}
	turn := 0
	return tally.Offer(t, start, tuning.Batch, func(message []byte) error {
		turn++
		return topics[0][turn%tuning.Topics].Publish(ctx, message)
	})
}

// newHost has QUIC and identify alone: no discovery, relay, NAT probing or resource limits.
func newHost(s *socket) (host.Host, error) {
	key, _, err := crypto.GenerateEd25519Key(nil)
	if err != nil {
		return nil, err
	}
	id, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	if err := peers.AddPrivKey(id, key); err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	connections, err := swarm.NewSwarm(id, peers, bus)
	if err != nil {
		return nil, err
	}
	manager, err := quicreuse.NewConnManager(quic.StatelessResetKey{}, quic.TokenGeneratorKey{},
		quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return s, nil }),
		quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return s, nil }))
	if err != nil {
		return nil, err
	}
	transport, err := libp2pquic.NewTransport(key, manager, nil, nil, &network.NullResourceManager{})
	if err != nil {
		return nil, err
	}
	address := multiaddr.StringCast(fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", s.address.IP, s.address.Port))
	if err := errors.Join(connections.AddTransport(transport), connections.Listen(address)); err != nil {
		return nil, err
	}
	h := blankhost.NewBlankHost(connections, blankhost.WithEventBus(bus))
	identifier, err := identify.NewIDService(h)
	if err != nil {
		return nil, err
	}
	identifier.Start()
	// Until its loop runs, identify would miss the protocols that are added next.
	synctest.Wait()
	return h, nil
}

func join(ctx context.Context, h host.Host, t tuning, got func(message []byte)) ([]*pubsub.Topic, error) {
	router, err := pubsub.NewGossipSub(ctx, h, t.options()...)
	if err != nil {
		return nil, err
	}
	topics := make([]*pubsub.Topic, t.Topics)
	for i := range topics {
		if topics[i], err = router.Join(strconv.Itoa(i)); err != nil {
			return nil, err
		}
		subscription, err := topics[i].Subscribe(pubsub.WithBufferSize(readerBuffer))
		if err != nil {
			return nil, err
		}
		go func() {
			for {
				message, err := subscription.Next(ctx)
				if err != nil {
					return
				}
				got(message.Data)
			}
		}()
	}
	return topics, nil
}

// connect opens every link at once.
func connect(ctx context.Context, m *mesh.Mesh, hosts []host.Host) error {
	var dials errgroup.Group
	for node, links := range m.Links {
		for _, link := range links {
			if far := hosts[link.Peer]; node < link.Peer {
				dials.Go(func() error { return hosts[node].Connect(ctx, peer.AddrInfo{ID: far.ID(), Addrs: far.Addrs()}) })
			}
		}
	}
	return dials.Wait()
}
