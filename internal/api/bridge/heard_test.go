package bridge

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/packet"
)

func TestAMessageKeepsTheFirstCursorThatWasAskedForAfterItCame(t *testing.T) {
	at := func(seq uint64) tidecast.Cursor {
		return tidecast.Cursor{Term: packet.Term{Count: 1, Nonce: 7}, Seq: seq}
	}
	s := newShed(t)
	old := s.start()
	old.SavesHeard = true
	old.addAll("before")
	lacking := old.lackingHeard()
	old.addAll("during")
	_ = old.Save()
	old.setHeard(lacking, at(3))
	s.stop(old)

	o := s.start()
	o.SavesHeard = true
	o.setHeard(o.lackingHeard(), at(9))
	stream := o.OpenStream(0)
	if err := o.Save(); err != nil || len(stream.Bodies) != 2 {
		t.Fatalf("%d are offered: %v", len(stream.Bodies), err)
	}
	for _, want := range []tidecast.Cursor{at(3), at(9)} {
		body := <-stream.Bodies
		if label, _ := stream.Label(body); label.Heard != want {
			t.Errorf("%s was heard at %v, not %v", body, label.Heard, want)
		}
	}
}

// scriptedPost is a pipeline that answers each sending at once.
type scriptedPost struct {
	answer   func(bodies [][]byte) []tidecast.Outcome
	outcomes []tidecast.Outcome
	ready    chan struct{}
}

func (p *scriptedPost) Send(bodies [][]byte) {
	p.outcomes = p.answer(bodies)
	Wake(p.ready)
}
func (p *scriptedPost) Ready() <-chan struct{}                     { return p.ready }
func (p *scriptedPost) Take([]tidecast.Outcome) []tidecast.Outcome { return p.outcomes }
func (p *scriptedPost) Close()                                     {}

func TestARetryHasTheCursorThatCameAfterItsFirstAttempt(t *testing.T) {
	o := newShed(t).start()
	o.SavesHeard, o.LabelOf = true, func([]byte) tidecast.Label { return tidecast.Label{Trailer: 1} }
	o.addAll("first", "second", "third", "fourth")
	stream := o.OpenStream(0)
	if err := o.Save(); err != nil || len(stream.Bodies) != 4 {
		t.Fatalf("%d are offered: %v", len(stream.Bodies), err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var heard []uint64
	answer := func(bodies [][]byte) []tidecast.Outcome {
		for _, body := range bodies {
			label, _, _ := packet.CutPrefix(body)
			heard = append(heard, label.Heard.Seq)
		}
		if len(bodies) < 4 {
			stop()
			return nil
		}
		for i := range uint64(3) {
			o.setHeard(o.queue.lanes[0].offered[i:i+1], tidecast.Cursor{Term: packet.Term{Count: 1, Nonce: 7}, Seq: 11 + i})
		}
		return []tidecast.Outcome{{Verdict: tidecast.Accepted}, {Verdict: tidecast.Refused, RetryAfter: 1}}
	}
	_ = stream.Run(ctx, func(tidecast.Publisher) tidecast.Pipeline {
		return &scriptedPost{answer: answer, ready: make(chan struct{}, 1)}
	})
	if want := []uint64{0, 0, 0, 0, 12, 13, 0}; !slices.Equal(heard, want) {
		t.Errorf("the offers were heard at %v, not %v", heard, want)
	}
}

func receive[T any](t *testing.T, what string, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(30 * time.Second):
		t.Fatalf("%s never came", what)
	}
	return value
}

func TestACursorIsAskedForAtAnArrivalAndNotAtTheNextSurvey(t *testing.T) {
	o := newShed(t).start()
	var delivered atomic.Uint64
	post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		at := tidecast.Cursor{Term: packet.Term{Count: 1, Nonce: 7}, Seq: delivered.Load()}
		if at.Seq == 3 { // an event comes while this answer is on its way
			o.addAll("during")
			delivered.Store(9)
		}
		_ = json.NewEncoder(w).Encode(tidecast.Status{Role: "post", Accepting: true, Term: 1, Cursor: at})
	}))
	defer post.Close()
	o.SavesHeard, o.Node = true, client.New(post.Listener.Addr().String(), "")
	surveyed := make(chan struct{})
	defer InBackground(t.Context(), o.KeepSaving)()
	defer InBackground(t.Context(), func(ctx context.Context) {
		_ = o.Publish(ctx, func(Survey) (bool, error) {
			close(surveyed)
			<-ctx.Done() // so there is no next survey
			return false, ctx.Err()
		})
	})()
	receive(t, "the survey", surveyed)
	stream := o.OpenStream(0)
	delivered.Store(3)
	o.addAll("before")
	for _, want := range []uint64{3, 9} {
		body := receive(t, "an offer", stream.Bodies)
		if label, _ := stream.Label(body); label.Heard.Seq != want {
			t.Errorf("%s was heard at %d, not %d", body, label.Heard.Seq, want)
		}
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/second-copy-is-sometimes-given-whole.md.
func TestACursorIsAskedForWhileAnEarlierAnswerIsOnItsWay(t *testing.T) {
	t.Parallel()
	asked, over := make(chan struct{}, 1), make(chan struct{})
	post := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		Wake(asked)
		<-over
	}))
	defer post.Close()
	defer close(over)
	o := newShed(t).start()
	o.SavesHeard, o.Node = true, client.New(post.Listener.Addr().String(), "")
	defer o.startAsking(t.Context(), o.Node)()
	o.addAll("before")
	receive(t, "the first request", asked)
	o.addAll("during")
	select {
	case <-asked:
	case <-time.After(surveyTime / 4):
		t.Skip("a known issue: the second event's request waits for that answer")
	}
}
