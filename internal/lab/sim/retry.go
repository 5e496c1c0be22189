package sim

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// noteAccepted remembers the first and the latest accepted update of each key.
func (s *sender) noteAccepted(counter uint64, body []byte) {
	offer := ledger.Offer{Publisher: s.key, Counter: counter, Body: body, Resumes: true, Urgent: s.key == urgentKey, Done: func(time.Duration, ledger.Outcome) {}}
	if s.publisher.labelled {
		offer.Label, offer.Body, _ = packet.CutPrefix(body)
	}
	if counter > 2 && len(s.old) > 0 {
		s.old = s.old[:len(s.old)-1]
	}
	s.old = append(s.old, offer)
}

// RetryOld offers some accepted updates again at the publisher's present post, as a script does that is run
// twice. Whatever the answer, no reader may get one of them twice.
func (s *Sim) RetryOld() {
	h := s.publisher.post
	if !h.running() {
		return
	}
	defer h.catch()
	for _, sender := range s.publisher.senders() {
		for _, offer := range sender.old {
			h.node.Ledger().Offer(h.clock(), offer)
		}
	}
	h.stir()
}
