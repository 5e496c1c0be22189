package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/host/doze"
)

// publishStream answers each update with a line while it is still reading later ones.
func (s *Server) publishStream(w http.ResponseWriter, r *http.Request) {
	connection := http.NewResponseController(w)
	w.Header().Set("Connection", "close") // the body may be left half read
	from := tidecast.Publisher{Name: cmp.Or(r.URL.Query().Get("publisher"), givenKey(r)), Urgent: isUrgent(r), New: isSet(r, "new"), Named: isSet(r, "named")}
	from.Labelled, from.MayLoseLabel, from.Skips = bodyFormat(r) == apiwire.Labelled, isSet(r, "may_lose_label"), isSet(r, "skips")
	label, labelErr := labelRule(r)
	var err error
	if from.Sent, err = number(r, "sent", 0); err == nil && from.Sent > 0 && from.Name == "" {
		err = errors.New("sent needs the publisher that sent them")
	}
	if err = cmp.Or(err, labelErr, connection.EnableFullDuplex()); err != nil {
		refuseUnread(w, r, err)
		return
	}
	memory, err := joinBudget(r, streams, streamPatience)
	if err != nil {
		refuseUnread(w, r, err)
		return
	}
	defer memory.leave()
	memory.yields = true
	keyless := from.Name == ""
	if keyless {
		from.Name, from.New = idempotencyKey(w, r)
	}
	w.Header().Set("Content-Type", apiwire.OutcomeLines)

	ctx, cancel := context.WithCancel(r.Context())
	meter := &meter{ctx: ctx, memory: memory, body: r.Body, guarded: stallGuard{r.Body, connection}, sizes: mailbox.New[int]()}
	bodies, readErr := apiwire.Feed(ctx, meter.updates(bodyFormat(r)))
	defer func() {
		cancel()
		linger(w, r, func() {
			for range bodies {
			}
		})
	}()

	source := doze.New(connectionOf(r).TCPConn)
	defer source.Wake()

	var answers []byte
	started := false
	err = s.node.PublishStream(ctx, tidecast.Stream{
		Publisher: from, Bodies: bodies, Label: label, Patience: -1, Slack: source.For,
		Report: func(a tidecast.Attempt) {
			if a.Verdict == tidecast.Accepted {
				answers = apiwire.NewOutcome(a.Outcome).AppendLine(answers)
				meter.accepted()
			}
		},
		Flush: func() {
			if len(answers) > 0 {
				writeNow(w, answers)
				answers, started = answers[:0], true
			}
		},
	})
	var code int
	var last tidecast.Outcome
	if setback, ok := errors.AsType[*tidecast.PublishError](err); ok {
		last = setback.Outcome
	} else if err != nil {
		last = tidecast.Outcome{Verdict: tidecast.Unknown, Reason: err.Error(), RetryAfter: time.Second}
	} else if readErr() != nil {
		code, last = refusal(readErr())
	} else {
		return
	}
	if !started {
		if keyless {
			code, last = withoutKey(code, last, mayHaveTaken(last))
		}
		w.WriteHeader(cmp.Or(code, codeFor(w, last)))
	}
	writeNow(w, apiwire.NewOutcome(last).AppendLine(nil))
}

// writeNow fails only if the client has gone or has stopped reading. That ends the request, and frees its memory.
func writeNow(w http.ResponseWriter, text []byte) {
	_, _ = w.Write(text)
	_ = http.NewResponseController(w).Flush()
}

// meter charges a stream for each update from its first byte until it is accepted.
type meter struct {
	ctx    context.Context
	memory *share
	// guarded is the body with a limit on silence, for while a part of an update holds memory that others could use.
	body, guarded io.Reader
	// inHand is how much of the next update has been read, and charged is what is set aside for it.
	inHand, charged int

	sizes *mailbox.Box[int] // of the updates that are read, for accepted
	open  []int
}

// longestInHand is more than any update takes as a line of base64. Beyond it a reader is only passing over blank lines.
const longestInHand = tidecast.MaxUpdate * 3 / 2

func (m *meter) Read(into []byte) (int, error) {
	source := m.body
	if m.inHand > ownBytes {
		source = m.guarded
	}
	if err := context.Cause(m.ctx); err != nil {
		return 0, err
	}
	n, err := source.Read(into)
	m.inHand = min(m.inHand+n, longestInHand)
	// Parts of large updates may fill only half of the budget. Past that a stream waits for room for the whole
	// of its update, and so never waits again. Otherwise each could hold a part, and wait for the others.
	need := max(m.inHand, m.charged)
	if need > max(m.charged, ownBytes) {
		if m.memory.takeIfAmple(int64(need - m.charged)) {
			m.charged = need
		} else {
			need = longestInHand
		}
	}
	if err := m.charge(need); err != nil {
		return 0, err
	}
	return n, err
}

// charge sets what is set aside for the next update.
func (m *meter) charge(bytes int) error {
	if bytes < m.charged {
		m.memory.give(int64(m.charged - bytes))
	} else if err := m.memory.take(m.ctx, int64(bytes-m.charged)); err != nil {
		return err
	}
	m.charged = bytes
	return nil
}

func (m *meter) updates(format apiwire.Format) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for body, err := range apiwire.ReadBodies(m, format) {
			if err == nil {
				err = m.charge(len(body) + perUpdate)
			}
			m.sizes.Put(m.charged)
			if m.inHand, m.charged = 0, 0; !yield(body, err) || err != nil {
				return
			}
		}
	}
}

func (m *meter) accepted() {
	if len(m.open) == 0 {
		m.open = m.sizes.Take(nil)
	}
	m.memory.give(int64(m.open[0]))
	m.open = m.open[1:]
}
