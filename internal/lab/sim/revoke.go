package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
)

// falseOrders is how many updates a thief publishes at a time.
const falseOrders = 10

// Revoke has the site's office revoke a member, and gives that to a node which is running. As at a real
// site, the office knows of the member's terms what that node does.
func (s *Sim) Revoke(member, at int) {
	h, revoked := s.hosts[at], s.hosts[member].identity
	if !h.running() {
		return
	}
	defer h.catch()
	s.hosts[member].record(record.Revoked, "")
	s.hosts[member].acknowledger.wasRevoked = true
	log := h.node.Ledger()
	office, inventory := s.hosts[0].identity.Post.Authority(), site.Inventory{Key: revoked.SignKey, Facts: log.Keys().FactsBy(revoked.SignKey)}
	for _, statement := range append(office.SignAll(log.Revocation(revoked.Member)), office.SignInventory(inventory)...) {
		if err := log.Revoke(h.clock(), statement); err != nil {
			h.fail(err)
		}
	}
	h.stir()
}

// Usurp restarts a running tablet as a spare and promotes it, as whoever took it might. The publisher
// stays where it is.
func (s *Sim) Usurp(node int) {
	h := s.hosts[node]
	if !h.running() {
		return
	}
	defer h.catch()
	s.usurped = true
	h.record(record.Usurped, "")
	h.identity = h.identity.AsSpare(s.hosts[0].identity)
	h.crash()
	if h.start(); h.running() {
		_ = h.node.Ledger().Promote(h.clock()) // it refuses if it has heard that it is revoked
	}
}

// Mislead has a usurper publish updates of its own, which are no part of the load.
func (s *Sim) Mislead(node int) {
	h := s.hosts[node]
	if !h.running() {
		return
	}
	defer h.catch()
	thief := ledger.PublisherID{5}
	binary.BigEndian.PutUint64(thief[1:], uint64(h.now))
	for counter := range uint64(falseOrders) {
		body := fmt.Appendf(nil, "false %d", counter)
		h.node.Ledger().Offer(h.clock(), ledger.Offer{Publisher: thief, Counter: counter + 1, Body: body, New: true, Done: func(time.Duration, ledger.Outcome) {}})
	}
	h.stir()
}

// Post is the node that the publisher offers to.
func (s *Sim) Post() int { return s.publisher.post.number }
