package ledger

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// tick admits, moves packets one hop, and reads.
func (m *mesh) tick() {
	m.after(hop, m.tick)
	for _, n := range m.nodes {
		if n.ledger != nil && n.ledger.Wanted() > 0 && !m.halted {
			n.ledger.Admit(m.now, m.pace, cmp.Or(m.toldPace, float64(m.pace)/hop.Seconds()))
		}
	}
	for _, pair := range m.pairs {
		m.move(m.nodes[pair[0]], m.nodes[pair[1]])
		m.move(m.nodes[pair[1]], m.nodes[pair[0]])
	}
	for _, n := range m.nodes {
		if n.ledger != nil {
			n.ledger.Pulse(m.now, n.stamp, m.hops, n.stamp%2 == 1)
			n.step()
			n.reader.follow(m.t, n.ledger)
		}
	}
}

func (m *mesh) move(from, to *node) {
	if from.links[control.Port(to.id)] == nil || from.ledger.Epoch() == 0 || from.ledger.Epoch() != to.ledger.Epoch() {
		return
	}
	if from.ledger.Leads() {
		if from.stamp = 2 * uint64(m.now); from.ledger.Failing() {
			from.stamp++
		}
	}
	to.stamp = max(to.stamp, from.stamp)
	for range m.pace {
		n := to.ledger.Missing(0)
		if from.ledger.Missing(packet.BlockStart(n)) <= n || m.random.Float64() < m.loss {
			return
		}
		raw := from.ledger.Packet(n, nil)
		if raw == nil {
			return
		}
		if m.tamper != nil {
			if raw = m.tamper(from.id, to.id, n, raw); raw == nil {
				return
			}
		}
		to.ledger.Put(m.now, n, raw)
	}
}

// step wakes the ledger if it is due, and sets its alarm.
func (n *node) step() {
	l, m := n.ledger, n.mesh
	for tries := 0; l.Deadline() <= m.now; tries++ {
		if tries > 100 {
			m.t.Fatalf("node %d is always due\n%s", n.id, m)
		}
		l.Wake(m.now)
	}
	must(m.t, l.Check())
	if due := l.Deadline(); due < n.wakeAt {
		n.wakeAt = due
		m.after(due-m.now, func() {
			if n.ledger == l && n.wakeAt == due {
				n.wakeAt = control.Never
				n.step()
			}
		})
	}
}

// Run implements Disk. A crash can fall before the work, or between it and done.
func (n *node) Run(work func() error, done func(time.Duration, error)) {
	m, life := n.mesh, n.crashes
	alive := func() bool { return n.crashes == life }
	n.busyTill = max(n.busyTill, m.now) + syncTime + n.slowness
	m.after(n.busyTill-m.now-time.Millisecond, func() {
		if !alive() {
			return
		}
		n.inJob = true
		err := work()
		n.inJob = false
		m.after(time.Millisecond, func() {
			if alive() {
				done(m.now, err)
				n.step()
			}
		})
	})
}

// Now implements store.Clock.
func (n *node) Now() time.Duration { return n.mesh.now + n.stalled }

// Tell implements control.Outbox. A lost message comes later, unless another has replaced it.
func (n *node) Tell(port control.Port, key uint64, raw []byte, urgency control.Urgency) {
	m, link := n.mesh, n.links[port]
	if len(raw) > control.MaxMessage {
		m.t.Fatalf("a message of %d bytes", len(raw))
	}
	m.told[message.KindOf(raw)]++
	if m.unheard != nil && m.unheard(int(port), message.KindOf(raw)) {
		return
	}
	if m.rewrite != nil {
		raw = m.rewrite(int(port), raw)
	}
	m.serial++
	serial, raw := m.serial, slices.Clone(raw)
	link.latest[key] = serial
	var send func()
	send = func() {
		if m.random.Float64() >= m.loss {
			m.after(hop+time.Duration(m.loss*m.random.Float64()*float64(20*hop)), func() {
				if n.links[port] == link && (!m.replaces || link.latest[key] == serial) {
					link.to.ledger.Heard(m.now, control.Port(n.id), raw)
					link.to.step()
				}
			})
			if m.random.Float64() >= m.loss {
				return
			}
		}
		m.after(6*hop, func() {
			if link.latest[key] == serial {
				send()
			}
		})
	}
	if link.unsent = append(link.unsent, send); m.full && urgency == control.Spare {
		return
	}
	last := len(link.unsent) - 1
	if urgency == control.Hurried {
		last = 0
	}
	for _, send := range link.unsent[last:] {
		send()
	}
	link.unsent = link.unsent[:last]
}

func (n *node) Waiting(control.Port) int       { return 0 }
func (n *node) Withdraw(control.Port, uint64)  {}
func (n *node) Link(control.Port) control.Link { return control.Link{Goodput: 400} }
