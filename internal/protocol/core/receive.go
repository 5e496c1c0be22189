package core

import (
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/link"
	"tidecast/internal/protocol/wire"
)

// Receive implements radio.Listener.
func (n *Node) Receive(now time.Duration, peer radio.Addr, sealed []byte) {
	n.now = now
	p := n.portOf(peer)
	if p == nil {
		return
	}
	n.counters.FramesReceived++
	number, body := p.session.Receive(now, sealed)
	if body == nil {
		n.handshake(p)
		return
	}
	f := &n.in
	if f.Decode(body) != nil {
		return
	}
	if !p.joined {
		if !n.welcomes(p.session) {
			n.reject(p)
			return
		}
		n.join(p)
	}
	p.heardAt = now
	newest := p.got.Note(now, number)
	if f.InTrain {
		p.sent.HeardTrain(now, number, len(sealed))
	}
	if f.AckNow {
		p.got.Owe(now, now)
	} else if f.AckSoon {
		p.got.Owe(now, now+link.AckDelay)
	}
	n.takeMessages(p, f.Messages)
	if n.ports[p.number] != p {
		return // a party let the link go
	}
	n.followLedger()
	sameHistory := f.Epoch != 0 && f.Epoch == n.wireEpoch()
	if newest {
		n.setTrading(p, sameHistory)
		n.takeState(p, f)
	}
	if len(f.Data) > 0 && p.trading && sameHistory {
		n.takeData(p, number, f.Data)
	}
}

func (n *Node) takeMessages(p *port, messages []byte) {
	for r := wire.NewReader(messages); r.Len() > 0 && n.ports[p.number] == p; {
		if party, message := r.Message(); r.OK() && party < partyCount {
			n.parties[party].Heard(n.now, p.number, message)
		}
	}
}

func (n *Node) takeState(p *port, f *wire.Frame) {
	view := &n.view.Links[p.number]
	if f.HasAck {
		p.sent.Acked(n.now, &f.Ack, func(number uint64, cargo link.Cargo, fate link.Fate) {
			if cargo.Messages {
				p.outbox.Settle(number, fate)
			}
			if cargo.Tag != 0 && p.trading {
				n.policy.Settled(n.now, p.number, cargo.Tag, fate)
			}
		})
		view.Goodput, view.RoundTrip = p.sent.Goodput(), p.sent.RoundTrip()
	}
	if !p.trading {
		return
	}
	if f.HasPulse {
		view.Intake, view.CatchingUp = f.Pulse.Intake, f.Pulse.CatchingUp
		n.gauge.Heard(n.now, p.number, &f.Pulse, n.leads())
	}
	n.policy.Reported(n.now, p.number, f.Report)
}

func (n *Node) takeData(p *port, number uint64, data []byte) {
	n.counters.DataReceived++
	if n.policy.Received(n.now, p.number, data) {
		p.useful.Add(1)
		n.gauge.Gained()
		return
	}
	n.counters.DataWasted++
	p.got.Wasted(number)
}
