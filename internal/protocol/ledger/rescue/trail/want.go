package trail

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// MaxWants is the most packets that the post may be waiting for.
	MaxWants = 1024
	// WantLife is how long a want waits for its piece, before it may be tried another way.
	WantLife = 10 * time.Second
	// wantRun is how many packets take one way together.
	wantRun = 16
	// leastWait stands for the wait at a peer that has only just been asked.
	leastWait = 100 * time.Millisecond
)

// want is a packet that one peer has been asked for, on behalf of another or, if that is nil, of this node.
type want struct {
	message.Piece
	by, of *peer
	at     time.Duration
}

func (w want) stretch() stretch.Stretch {
	return stretch.Stretch{Branch: w.Branch, From: w.Number, To: w.Number + 1}
}

// Awaited lists the packets that have been asked for and may still come.
func (t *Trail) Awaited(now time.Duration) map[message.Piece]bool {
	t.expire(now)
	awaited := make(map[message.Piece]bool, len(t.wants))
	for _, w := range t.wants {
		awaited[w.Piece] = true
	}
	return awaited
}

func (t *Trail) expire(now time.Duration) {
	for len(t.wants) > 0 && now-t.wants[0].at >= WantLife {
		t.wants[0].of.doubtedUntil = now + WantLife
		t.wants = t.wants[1:]
	}
}

// Fetch asks for packets on the post's own behalf. Those that come go to Host.Fetched.
func (t *Trail) Fetch(now time.Duration, s stretch.Stretch) { t.route(now, nil, s) }

// serve answers a peer's want from the node's own packets, and passes the rest on.
func (t *Trail) serve(now time.Duration, by *peer, s stretch.Stretch) {
	if !s.Valid() || t.outbox.Waiting(by.port) > 2*MaxWants {
		return
	}
	t.expire(now)
	rest := s
	for n := s.From; n < s.To; n++ {
		piece := message.Piece{Branch: s.Branch, Number: n}
		raw := t.host.Packet(s.Branch, n)
		if raw == nil && t.wanted(piece) < 0 && len(t.wants) < 2*MaxWants {
			continue
		}
		if at := t.wanted(piece); at < 0 || t.wants[at].by != by {
			t.answer(now, by, piece, raw)
		}
		rest.To = n
		t.route(now, by, rest)
		rest.From, rest.To = n+1, s.To
	}
	t.route(now, by, rest)
}

func (t *Trail) wanted(piece message.Piece) int {
	return slices.IndexFunc(t.wants, func(w want) bool { return w.Piece == piece })
}

// route spreads wants over the peers that claim them.
func (t *Trail) route(now time.Duration, by *peer, s stretch.Stretch) {
	for s.From < s.To {
		of := t.quickest(now, s)
		if of == nil {
			t.answer(now, by, message.Piece{Branch: s.Branch, Number: s.From}, nil)
			t.Review() // this node may have claimed a packet that turned out to be damaged
			s.From++
			continue
		}
		end := min(s.To, s.From+wantRun, of.claim.Reach(s.Branch, s.From))
		t.tell(of, s, message.Encode(message.Request{Branch: s.Branch, From: s.From, Count: uint8(end - s.From)}, nil), control.Now)
		for ; s.From < end; s.From++ {
			t.wants = append(t.wants, want{message.Piece{Branch: s.Branch, Number: s.From}, by, of, now})
		}
	}
}

// quickest picks, of the peers that claim a stretch's first packet, the one that owes least and least
// long. A narrow place anywhere behind a peer shows in both, so each way gets what it can carry.
func (t *Trail) quickest(now time.Duration, s stretch.Stretch) (best *peer) {
	var least float64
	for _, p := range t.peers {
		if t.slope(p) <= 0 || p.claim.Reach(s.Branch, s.From) == s.From {
			continue
		}
		owed, wait := 1.0, time.Duration(0)
		if now < p.doubtedUntil {
			owed, wait = wantRun, WantLife
		}
		for _, w := range t.wants {
			if w.of == p {
				owed, wait = owed+1, max(wait, now-w.at)
			}
		}
		if cost := owed * (wait + leastWait).Seconds(); best == nil || cost < least {
			best, least = p, cost
		}
	}
	return best
}

// reroute finds other ways for what a peer that has left owed, and forgets what it wanted.
func (t *Trail) reroute(now time.Duration, gone *peer) {
	owed := slices.DeleteFunc(slices.Clone(t.wants), func(w want) bool { return w.of != gone || w.by == gone })
	t.wants = slices.DeleteFunc(t.wants, func(w want) bool { return w.of == gone || w.by == gone })
	for _, w := range owed {
		t.route(now, w.by, w.stretch())
	}
}

func (t *Trail) heardPiece(now time.Duration, from *peer, piece message.Piece, raw []byte) {
	at := t.wanted(piece)
	if at < 0 || len(raw) > packet.MaxSize || len(raw) == 0 && t.wants[at].of != from {
		return
	}
	if len(raw) == 0 {
		from.doubtedUntil = now + time.Second
	}
	by := t.wants[at].by
	t.wants = slices.Delete(t.wants, at, at+1)
	t.answer(now, by, piece, raw)
}

// answer ends a want, with nothing if raw is empty.
func (t *Trail) answer(now time.Duration, to *peer, piece message.Piece, raw []byte) {
	if to != nil {
		t.tell(to, want{Piece: piece}.stretch(), message.Encode(piece, raw), control.Spare)
	} else if len(raw) > 0 {
		t.host.Fetched(now, piece.Branch, piece.Number, raw)
	}
}
