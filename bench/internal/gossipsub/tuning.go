package gossipsub

import (
	"errors"
	"flag"
	"math/rand/v2"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"

	"tidecast/bench/internal/trial"
	"tidecast/internal/lab/scenario"
)

// tuning is what a trial may change. With no words it is the library's defaults.
type tuning struct {
	Queue      int           // messages that wait for each neighbour
	Degree     int           // neighbours that are sent everything unasked; the others get gossip, and ask
	PostDegree int           // the post's own, if not 0
	Heartbeat  time.Duration // between rounds of gossip
	Backoff    time.Duration // before a neighbour that was pruned from a mesh may ask to join it again
	Gossip     int           // rounds in which a message is advertised
	Uncapped   bool          // lifts the anti-spam caps on IDONTWANT, IHAVE and IWANT
	DontWant   bool          // tells neighbours of each message received
	Signed     bool          // false spares each message its author, number and signature
	Topics     int           // that take the messages in turn, each with a mesh of its own
	Batch      int           // updates in a message
}

func parseTuning(words string) (tuning, error) {
	var t tuning
	var options flag.FlagSet
	options.IntVar(&t.Queue, "queue", 32, "")
	options.IntVar(&t.Degree, "degree", pubsub.GossipSubD, "")
	options.IntVar(&t.PostDegree, "post-degree", 0, "")
	options.DurationVar(&t.Heartbeat, "heartbeat", pubsub.GossipSubHeartbeatInterval, "")
	options.DurationVar(&t.Backoff, "backoff", pubsub.GossipSubPruneBackoff, "")
	options.IntVar(&t.Gossip, "gossip", pubsub.GossipSubHistoryGossip, "")
	options.BoolVar(&t.Uncapped, "uncapped", false, "")
	options.BoolVar(&t.DontWant, "dontwant", true, "")
	options.BoolVar(&t.Signed, "signed", true, "")
	options.IntVar(&t.Topics, "topics", 1, "")
	options.IntVar(&t.Batch, "batch", 1, "")
	if err := trial.SetTuning(&options, words); err != nil {
		return t, err
	}
	if t.Batch < 1 || t.Topics < 1 || t.Heartbeat <= 0 {
		return t, errors.New("batch, topics and heartbeat must be above 0")
	}
	return t, nil
}

func (t tuning) forNode(node int) tuning {
	if node == 0 && t.PostDegree != 0 {
		t.Degree = t.PostDegree
	}
	return t
}

func (t tuning) options() []pubsub.Option {
	const unlimited = 1 << 20
	p := pubsub.DefaultGossipSubParams()
	if t.Degree != p.D {
		p.D, p.Dlo, p.Dhi, p.Dscore, p.Dout = t.Degree, t.Degree, t.Degree, 0, 0
	}
	// Memories are counted in heartbeats, and must last as long however fast those come.
	beats := func(d time.Duration) int { return int(d / t.Heartbeat) }
	p.HeartbeatInterval, p.HistoryGossip, p.PruneBackoff = t.Heartbeat, t.Gossip, t.Backoff
	p.HistoryLength = max(beats(trial.DelayLimit), t.Gossip+1)
	p.IDontWantMessageTTL = max(beats(3*time.Second), 1)
	// Real nodes do not start in the same instant, so their heartbeats are not in step.
	p.HeartbeatInitialDelay += rand.N(t.Heartbeat)
	if t.Uncapped {
		p.MaxIDontWantLength, p.MaxIDontWantMessages = unlimited, unlimited
		p.MaxIHaveLength, p.MaxIHaveMessages, p.GossipRetransmission = unlimited, unlimited, unlimited
	}
	if !t.DontWant {
		p.IDontWantMessageThreshold = unlimited
	}
	options := []pubsub.Option{
		pubsub.WithGossipSubParams(p),
		pubsub.WithPeerOutboundQueueSize(t.Queue),
		// Virtual time delivers bursts in no time at all, which the default queue of 32 would drop.
		pubsub.WithValidateQueueSize(readerBuffer),
	}
	if !t.Signed {
		options = append(options, pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
			pubsub.WithMessageIdFn(func(m *pb.Message) string { return string(m.Data[:scenario.TagSize]) }))
	}
	return options
}
