package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// scriptedPost answers each offer as its script says, and keeps what it did not refuse.
type scriptedPost struct {
	t      *testing.T
	script func() tidecast.Outcome
	log    []string
}

type scriptedPipeline struct {
	*mailbox.Box[tidecast.Outcome]
	post  *scriptedPost
	next  int
	ended bool
}

func (s *scriptedPost) open(from tidecast.Publisher) tidecast.Pipeline {
	return &scriptedPipeline{Box: mailbox.New[tidecast.Outcome](), post: s, next: int(from.Sent)}
}

func (p *scriptedPipeline) Close() {}

func (p *scriptedPipeline) Send(bodies [][]byte) {
	for _, body := range bodies {
		if p.ended {
			return
		}
		outcome := p.post.script()
		if p.next == len(p.post.log) && outcome.Verdict != tidecast.Refused {
			p.post.log = append(p.post.log, string(body))
		} else if p.next > len(p.post.log) || p.next < len(p.post.log) && p.post.log[p.next] != string(body) {
			p.post.t.Errorf("%q was offered at place %d", body, p.next)
		}
		p.next++
		outcome.Cursor.Seq, p.ended = uint64(p.next), outcome.Verdict != tidecast.Accepted
		p.Put(outcome)
	}
}

var (
	accepted = tidecast.Outcome{Verdict: tidecast.Accepted}
	busy     = tidecast.Outcome{Verdict: tidecast.Refused, Reason: "busy", RetryAfter: time.Second}
	lost     = tidecast.Outcome{Verdict: tidecast.Unknown, Reason: "lost", RetryAfter: time.Second}
	never    = tidecast.Outcome{Verdict: tidecast.Refused, Reason: "never"}
)

func TestStreamReoffersInOrderAndReportsEachAcceptanceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		post := &scriptedPost{t: t, script: func() tidecast.Outcome {
			return []tidecast.Outcome{busy, lost, accepted}[min(random.IntN(20), 2)]
		}}
		var reported uint64
		err := tidecast.Stream{Bodies: meshtest.Bodies(t.Context(), 1, 2000, 8), Window: 50, Report: func(a tidecast.Attempt) {
			if a.Counter <= reported || a.Counter > reported+50 {
				t.Fatalf("update %d was reported after %d were accepted", a.Counter, reported)
			}
			if a.Verdict == tidecast.Accepted {
				if reported++; a.Counter != reported || a.Cursor.Seq != reported {
					t.Fatalf("acceptance %d is %+v", reported, a)
				}
			}
		}}.Run(t.Context(), post.open)
		if err != nil || reported != 2000 || len(post.log) != 2000 {
			t.Fatalf("%d reported, %d logged, %v", reported, len(post.log), err)
		}
	})
}

func TestHowAStreamEnds(t *testing.T) {
	for name, c := range map[string]struct {
		script   []tidecast.Outcome // the last repeats
		patience time.Duration
		want     string
		after    time.Duration
	}{
		"a retry cannot help":         {[]tidecast.Outcome{never}, 0, "refused: never", 0},
		"no patience":                 {[]tidecast.Outcome{busy}, -1, "refused: busy", 0},
		"patience runs out":           {[]tidecast.Outcome{busy}, 2500 * time.Millisecond, "refused: busy", 2500 * time.Millisecond},
		"progress renews patience":    {[]tidecast.Outcome{busy, busy, accepted, busy}, 3 * time.Second, "refused: busy", 5 * time.Second},
		"a refusal leaves doubt":      {[]tidecast.Outcome{lost, never}, 0, "not known whether accepted: never", time.Second},
		"the context ends the wait":   {[]tidecast.Outcome{busy}, 0, context.DeadlineExceeded.Error(), time.Hour},
		"everything is soon accepted": {[]tidecast.Outcome{lost, accepted}, 0, "<nil>", time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				post := &scriptedPost{t: t, script: func() tidecast.Outcome {
					next := c.script[0]
					c.script = c.script[min(1, len(c.script)-1):]
					return next
				}}
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				start := time.Now()
				err := tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 2, 8), Patience: c.patience}.Run(ctx, post.open)
				if fmt.Sprint(err) != c.want || time.Since(start) != c.after {
					t.Errorf("ended after %v with %v", time.Since(start), err)
				}
			})
		})
	}
}

func TestStreamStopsAtAnUpdateOverTheLimit(t *testing.T) {
	bodies := make(chan []byte, 3)
	bodies <- []byte("before")
	bodies <- make([]byte, tidecast.MaxUpdate+1)
	bodies <- []byte("after")
	post := &scriptedPost{t: t, script: func() tidecast.Outcome { return accepted }}
	err := tidecast.Stream{Bodies: bodies}.Run(t.Context(), post.open)
	if refusal, ok := errors.AsType[*tidecast.PublishError](err); !ok || refusal.Verdict != tidecast.Refused || !slices.Equal(post.log, []string{"before"}) {
		t.Errorf("logged %q, and ended with %v", post.log, err)
	}
}

func TestAWaitAtThePublisherShowsOnEveryNodeUntilItEnds(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	for _, publish := range []func(context.Context, tidecast.Stream) error{mesh.Nodes[0].PublishStream, client.New(mesh.Nodes[0].HTTP, "").Publish} {
		bodies, ended := make(chan []byte, 1), make(chan error)
		bodies <- []byte("a position")
		go func() {
			ended <- publish(meshtest.Context(t), tidecast.Stream{Bodies: bodies, Waited: func() time.Duration { return 140 * time.Second }})
		}()
		for _, node := range mesh.Nodes {
			node.Await("the wait", func(s tidecast.Status) bool { return s.PostWait == 140 })
		}
		if close(bodies); <-ended != nil {
			t.Fatal("the stream failed")
		}
		for _, node := range mesh.Nodes {
			node.Await("its end", func(s tidecast.Status) bool { return s.PostWait == 0 })
		}
	}
}

func TestAStreamCallsItsUpdatesNewOnlyWhileNoPostCanHaveThem(t *testing.T) {
	untaken, repeat := lost, accepted
	untaken.Untaken, repeat.Repeat = true, true
	for _, c := range []struct {
		name   string
		script []tidecast.Outcome
		want   []bool // for each pipeline
	}{
		{"", []tidecast.Outcome{busy, untaken, lost, busy, accepted, accepted}, []bool{true, true, true, false, false}},
		{"rerun", []tidecast.Outcome{repeat, busy, accepted}, []bool{false, false}},
		{"first run", []tidecast.Outcome{accepted, busy, accepted}, []bool{false, true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			post := &scriptedPost{t: t, script: func() (next tidecast.Outcome) {
				next, c.script = c.script[0], c.script[1:]
				return next
			}}
			bodies := make(chan []byte, 2)
			bodies <- []byte("one")
			bodies <- []byte("two")
			close(bodies)
			var got []bool
			err := tidecast.Stream{Publisher: tidecast.Publisher{Name: c.name}, Bodies: bodies}.Run(t.Context(), func(from tidecast.Publisher) tidecast.Pipeline {
				got = append(got, from.New)
				return post.open(from)
			})
			if err != nil || !slices.Equal(got, c.want) {
				t.Errorf("publisher %q was new on its pipelines as %v: %v", c.name, got, err)
			}
		})
	}
}
