package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

// Batch is some updates to publish in order.
type Batch struct {
	// Key is as in Publish.
	Key    string
	Bodies [][]byte
	// Label, if set, gives each update its label. An error refuses them all.
	Label func(body []byte) (Label, error)
	// Urgent and New are as in Publisher.
	Urgent, New bool
}

func (n *Node) PublishBatch(ctx context.Context, batch Batch) ([]Outcome, error) {
	bodies, labelled := batch.Bodies, batch.Label != nil
	copies := make([][]byte, len(bodies)) // the post may still hold them after ctx has ended
	for i, body := range bodies {
		var err error
		if labelled {
			copies[i], err = withLabel(body, batch.Label)
		} else {
			copies[i] = bytes.Clone(body)
		}
		if err = cmp.Or(err, checkOffered(copies[i], labelled)); err != nil {
			return failFrom(nil, len(bodies), refusal(err))
		}
	}
	if ctx.Err() != nil && len(bodies) > 0 {
		return failFrom(nil, len(bodies), unanswered(context.Cause(ctx)))
	}
	return n.publishChecked(ctx, Publisher{Name: n.nameOfBatch(ctx, batch, copies), Urgent: batch.Urgent, New: batch.New || batch.Key == "", Labelled: labelled}, copies)
}

// failFrom gives a setback to all of so many updates that have no outcome yet.
func failFrom(outcomes []Outcome, updates int, setback Outcome) ([]Outcome, error) {
	for len(outcomes) < updates {
		outcomes = append(outcomes, setback)
	}
	return outcomes, &PublishError{setback}
}

func (n *Node) publishChecked(ctx context.Context, from Publisher, bodies [][]byte) ([]Outcome, error) {
	outcomes := make([]Outcome, 0, len(bodies))
	fail := func(o Outcome) ([]Outcome, error) { return failFrom(outcomes, len(bodies), o) }
	p := n.newPipeline(from)
	defer p.Close()
	p.Send(bodies)
	for len(outcomes) < len(bodies) {
		select {
		case <-ctx.Done():
			return fail(unanswered(context.Cause(ctx)))
		case <-n.life.Done():
			return fail(unanswered(ErrClosed))
		case <-p.Ready():
		}
		for _, o := range p.Take(nil) {
			if o.Verdict != Accepted {
				return fail(o)
			}
			outcomes = append(outcomes, o)
		}
	}
	return outcomes, nil
}

// spellingGap is how often an order asks a new post how far it has read back.
const spellingGap = 10 * time.Millisecond

// nameOfBatch is that of an earlier try which spelt the same addressees in another way, if the post knows of one.
// Otherwise it goes by the batch as it is, so that any post of any release finds an exact retry.
func (n *Node) nameOfBatch(ctx context.Context, batch Batch, bodies [][]byte) string {
	name := nameFor(batch.Key, bodies)
	if batch.Key == "" || batch.New || batch.Label == nil || len(bodies) == 0 {
		return name
	}
	first, _, _ := packet.CutPrefix(bodies[0]) // it has been checked
	if first.To == "" {
		return name
	}
	for mayGrow := true; mayGrow && ctx.Err() == nil && !n.hasTaken(name); {
		var spellings []packet.Address
		mayGrow = false // if the node is closed, which refuses the batch
		_ = n.try(func(now time.Duration) error {
			spellings, mayGrow = n.core.Ledger().Spellings(now, first.To)
			return nil
		})
		for _, to := range spellings {
			if earlier := nameFor(batch.Key, respelt(bodies, first.To, to)); n.hasTaken(earlier) {
				return earlier
			}
		}
		if mayGrow {
			time.Sleep(spellingGap)
		}
	}
	return name
}

func respelt(bodies [][]byte, from, to packet.Address) [][]byte {
	bodies = slices.Clone(bodies)
	for i, labelled := range bodies {
		if label, body, _ := packet.CutPrefix(labelled); label.To == from {
			label.To = to
			bodies[i], _ = label.Prefix(body) // one that is too long was never taken
		}
	}
	return bodies
}

func (n *Node) hasTaken(publisher string) (taken bool) {
	_ = n.look(func(now time.Duration) error {
		taken = n.core.Ledger().HasTaken(now, publisherID(publisher))
		return nil
	})
	return taken
}

// nameFor covers the bodies too. Otherwise a key used twice by mistake would have its second update
// answered with the first one's number, and never delivered.
func nameFor(key string, bodies [][]byte) string {
	if key == "" {
		return rand.Text()
	}
	sum := sha256.New()
	for _, part := range append([][]byte{[]byte(key)}, bodies...) {
		sum.Write(binary.BigEndian.AppendUint64(nil, uint64(len(part))))
		sum.Write(part)
	}
	return string(sum.Sum(nil))
}

func (n *Node) PublishStream(ctx context.Context, stream Stream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(n.life, func() { cancel(ErrClosed) })()
	return stream.Run(ctx, func(from Publisher) Pipeline {
		p := n.newPipeline(from)
		p.slack = stream.Slack
		return p
	})
}

func (n *Node) ReportWait(waited time.Duration) {
	n.turn(func(now time.Duration) { n.intake.ReportWait(now, waited) })
}

func (n *Node) postWait(now time.Duration) time.Duration { return n.intake.Backlog(now).Oldest }
