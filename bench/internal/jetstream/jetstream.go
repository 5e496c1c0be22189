// Package jetstream runs a trial on NATS JetStream, in real time. Each node is a server with a domain of
// its own, a leaf of its parent in the widest spanning tree, and mirrors its parent's stream.
package jetstream

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"tidecast/bench/internal/mesh"
	"tidecast/bench/internal/trial"
)

const (
	loopback = "127.0.0.1"
	// Names are short, since they travel with every message.
	streamName, subject = "S", "u"
	patience            = 30 * time.Second
	storeBytes          = 1 << 30
)

// tuning is what a trial may change. With no words it is the server's defaults.
type tuning struct {
	Memory      bool   // keeps streams in memory, not in files
	Compression string // on leaf connections
	Batch       int    // updates in a message
}

func parseTuning(words string) (tuning, error) {
	var t tuning
	var options flag.FlagSet
	options.BoolVar(&t.Memory, "memory", false, "")
	options.StringVar(&t.Compression, "compression", server.CompressionS2Auto, "")
	options.IntVar(&t.Batch, "batch", 1, "")
	if err := trial.SetTuning(&options, words); err != nil {
		return t, err
	}
	if t.Batch < 1 {
		return t, errors.New("batch must be above 0")
	}
	return t, nil
}

type node struct {
	leafAddress string
	client      jetstream.JetStream
}

// Run keeps the servers' files under folder. It belongs in a process that ends with it: it leaves them running.
func Run(m *mesh.Mesh, t *trial.Trial, tally *trial.Tally, folder string) error {
	tuning, err := parseTuning(t.Tuning)
	if err != nil {
		return err
	}
	nodes := make([]*node, len(m.Links))
	if nodes[0], err = startNode(0, "", tuning, folder); err != nil {
		return err
	}
	streams := make([]jetstream.Stream, len(nodes))
	if streams[0], err = nodes[0].addStream(jetstream.StreamConfig{Subjects: []string{subject}}, tuning); err != nil {
		return err
	}
	tree := m.WidestTree()
	for _, branch := range tree {
		link := pipe{mesh.Capacity(branch.Pair) * t.Rule.FrameBytes(), m.Radio.Latency + m.Radio.Jitter/2}
		parent, err := link.open(nodes[branch.Parent].leafAddress)
		if err != nil {
			return err
		}
		if nodes[branch.Peer], err = startNode(branch.Peer, parent, tuning, folder); err != nil {
			return err
		}
	}
	for _, branch := range tree {
		mirror := &jetstream.StreamSource{Name: streamName, Domain: domain(branch.Parent)}
		if streams[branch.Peer], err = nodes[branch.Peer].addStream(jetstream.StreamConfig{Mirror: mirror}, tuning); err != nil {
			return err
		}
	}
	if err := awaitMirrors(streams[1:]); err != nil {
		return err
	}
	start := time.Now()
	for number, stream := range streams {
		if err := follow(stream, func(message []byte) { tally.GotMessage(number, time.Since(start), message) }); err != nil {
			return err
		}
	}
	return tally.Offer(t, start, tuning.Batch, func(message []byte) error {
		_, err := nodes[0].client.PublishAsync(subject, message)
		return err
	})
}

func domain(node int) string { return "d" + strconv.Itoa(node) }

// startNode starts a server that takes leaves on loopback, and is a leaf of parent if that is given.
func startNode(number int, parent string, t tuning, folder string) (*node, error) {
	compression := server.CompressionOpts{Mode: t.Compression}
	options := &server.Options{
		ServerName: domain(number), Host: loopback, Port: server.RANDOM_PORT, NoSigs: true, NoLog: true,
		JetStream: true, JetStreamDomain: domain(number), StoreDir: filepath.Join(folder, domain(number)),
		JetStreamMaxMemory: storeBytes, JetStreamMaxStore: storeBytes,
		// Without NoAdvertise a leaf would learn its parent's own port, and could reconnect around the pipe.
		LeafNode: server.LeafNodeOpts{Host: loopback, Port: server.RANDOM_PORT, NoAdvertise: true, Compression: compression},
	}
	if parent != "" {
		options.LeafNode.Remotes = []*server.RemoteLeafOpts{{
			URLs: []*url.URL{{Scheme: "nats", Host: parent}}, Compression: compression,
			IgnoreDiscoveredServers: true, FirstInfoTimeout: patience,
		}}
	}
	s, err := server.NewServer(options)
	if err != nil {
		return nil, err
	}
	s.Start()
	if !s.ReadyForConnections(patience) {
		return nil, fmt.Errorf("server %d did not start", number)
	}
	state, err := s.Varz(nil)
	if err != nil {
		return nil, err
	}
	connection, err := nats.Connect("", nats.InProcessServer(s))
	if err != nil {
		return nil, err
	}
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(patience))
	return &node{net.JoinHostPort(loopback, strconv.Itoa(state.LeafNode.Port)), client}, err
}

func (n *node) addStream(config jetstream.StreamConfig, t tuning) (jetstream.Stream, error) {
	if config.Name = streamName; t.Memory {
		config.Storage = jetstream.MemoryStorage
	}
	return n.client.CreateStream(context.Background(), config)
}

// awaitMirrors returns once every mirror has heard from its parent.
func awaitMirrors(mirrors []jetstream.Stream) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	for len(mirrors) > 0 {
		info, err := mirrors[0].Info(ctx)
		if err != nil {
			return fmt.Errorf("waiting for the mirrors to connect: %w", err)
		}
		if info.Mirror != nil && info.Mirror.Active >= 0 {
			mirrors = mirrors[1:]
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// follow reads a node's own stream, as its application would.
func follow(stream jetstream.Stream, got func(message []byte)) error {
	consumer, err := stream.OrderedConsumer(context.Background(), jetstream.OrderedConsumerConfig{})
	if err != nil {
		return err
	}
	_, err = consumer.Consume(func(message jetstream.Msg) { got(message.Data()) })
	return err
}
