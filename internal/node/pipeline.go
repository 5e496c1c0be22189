package node

import (
	"crypto/rand"
	"crypto/sha256"
	"time"

	"tidecast/internal/base/mailbox"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/publish"
)

var verdicts = [...]Verdict{ledger.Unknown: Unknown, ledger.Accepted: Accepted, ledger.Refused: Refused}

// pipeline is the Pipeline of an embedded node. It carries calls to the node's loop, and outcomes back.
type pipeline struct {
	*mailbox.Box[Outcome]
	node      *Node
	publisher ledger.PublisherID
	from      Publisher           // Sent counts on
	open      *publish.Pipeline   // from the first Send; it belongs to the loop
	slack     func(time.Duration) // see Stream.Slack
}

func (n *Node) newPipeline(from Publisher) *pipeline {
	name := from.Name
	if from.Named { // others may share its name, and each is counted by itself
		name = rand.Text()
	}
	return &pipeline{Box: mailbox.New[Outcome](), node: n, publisher: publisherID(name), from: from}
}

func publisherID(name string) ledger.PublisherID {
	sum := sha256.Sum256([]byte(name))
	return ledger.PublisherID(sum[:])
}

func (p *pipeline) Send(bodies [][]byte) {
	n := p.node
	var slack time.Duration
	n.turn(func(now time.Duration) {
		if p.open == nil {
			n.pipelines++
			p.open = n.intake.Open(now, p.publisher, p.from.Sent, p.report)
			p.open.Labelled, p.open.MayLoseLabel, p.open.Skips = p.from.Labelled, p.from.MayLoseLabel, p.from.Skips
			if p.open.Urgent, p.open.New = p.from.Urgent, p.from.New; p.from.Named {
				p.open.PublisherNamed, p.open.Line = publisherID, publisherID(p.from.Name)
			}
		}
		before := p.from.Sent
		p.from.Sent += uint64(len(bodies))
		n.tally.Offered(now, p.publisher, before, p.from.Sent)
		if p.open.Send(now, bodies); p.open.Streams(now) && !p.from.Urgent {
			slack = n.core.Ledger().Slack(now)
		}
	})
	if slack > 0 && p.slack != nil {
		p.slack(slack)
	}
}

func (p *pipeline) ReportWait(waited time.Duration) { p.node.ReportWait(waited) }

func (p *pipeline) report(o ledger.Outcome) { p.Put(outcomeOf(o)) }

func outcomeOf(o ledger.Outcome) Outcome {
	return Outcome{verdicts[o.Verdict], Cursor(o.Cursor), o.Waited, o.Reason, o.RetryAfter, o.Untaken, o.Repeat, o.Unreadable, o.Last}
}

func (p *pipeline) Close() {
	p.node.mu.Lock()
	defer p.node.mu.Unlock()
	if p.open != nil {
		p.open.Close()
	}
}
