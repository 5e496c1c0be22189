package cluster

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// boxAt is a box with no nodes, that far into its run.
func boxAt(t *testing.T, at time.Duration, text string) *box {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	b := &box{Config: Config{Scenario: s, Out: t.TempDir(), StartAt: time.Now().Add(-at)}, boxOf: make([]int, s.Nodes), byNode: map[int]*member{0: {}}}
	b.zero, b.recorder, b.began = b.StartAt, record.NewRecorder(b.meta()), make(chan struct{})
	close(b.began)
	if err := b.recorder.Take().Write(b.Out); err != nil {
		t.Fatal(err)
	}
	return b
}

const burst = "duration: 2h\nnodes: 2\nlinks: []\nload: [{at: 0s, pps: max}, {at: 1h, pps: 50, bytes: 200}]"

// feedSome takes updates as a client would, which then dies with its box.
func feedSome(p *publisher, count int) (sent [][]byte) {
	ctx, cancel := context.WithCancel(context.Background())
	bodies := make(chan []byte)
	go p.feed(ctx, slices.Clone(p.open), bodies)
	for body := range bodies {
		if sent = append(sent, body); len(sent) == count {
			cancel()
		}
	}
	cancel()
	return sent
}

func TestWhatADeadBoxSentIsInItsRecordsAndIsSentAgainAsItWas(t *testing.T) {
	b := boxAt(t, time.Minute, burst)
	sent := feedSome(newPublisher(b, 0), 300)
	run, err := record.Load(b.Out)
	if err != nil || len(run.Updates) < len(sent) || run.Updates[299].Hash != record.Hash(sent[299]) {
		t.Fatalf("%d of %d updates are recorded: %v", len(run.Updates), len(sent), err)
	}
	if b.past, err = readPast(b.Out, b.meta()); err != nil {
		t.Fatal(err)
	}
	b.zero = b.zero.Add(-90 * time.Minute) // the burst is over
	rejoined := newPublisher(b, b.now())
	rejoined.resume(t.Context())
	if again := feedSome(rejoined, 300); !slices.EqualFunc(again[:300], sent[:300], bytes.Equal) {
		t.Error("other bytes were sent under the same counters")
	}
}

func TestEveryRecordedUpdateGetsAnEndAndSilenceIsNoAnswer(t *testing.T) {
	b := boxAt(t, 10*time.Minute, burst)
	p := newPublisher(b, 0)
	feedSome(p, 3)
	end := func(counter uint64, verdict tidecast.Verdict) {
		p.answered(0, client.Attempt{Counter: counter, Sent: b.zero, Outcome: tidecast.Outcome{Verdict: verdict}})
	}
	end(1, tidecast.Unknown) // after ten minutes without a word
	end(1, tidecast.Accepted)
	end(2, tidecast.Unknown) // as old, but the post is working through them
	p.closeUnsent()
	verdicts := map[uint64][]record.Verdict{}
	for _, answer := range b.recorder.Take().Answers {
		verdicts[answer.Update] = append(verdicts[answer.Update], answer.Verdict)
	}
	if got := fmt.Sprint(verdicts[1], verdicts[2], verdicts[4]); got != "[unanswered accepted] [unknown] [unanswered]" || len(verdicts) != len(p.open)+1 {
		t.Errorf("%d of %d updates have answers, of which some are %s", len(verdicts), len(p.open)+1, got)
	}
}

func TestARunLastsUntilItsMovesEnd(t *testing.T) {
	b := boxAt(t, 0, "duration: 8s\nnodes: 2\npositions: [[0, 0], [2500, 0]]\nevents: [{at: 7s, do: move, nodes: [1], by: [-2000, 0], speed: 100}]")
	if after := newEnding(b).after; after != 27*time.Second {
		t.Errorf("it may end after %v", after)
	}
}

func TestAReaderWaitsAtAHoleAndItsNodeHasNotFailed(t *testing.T) {
	b := boxAt(t, 0, burst)
	ctx, cancel := context.WithCancel(t.Context())
	asked := 0
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked++; asked == 2 {
			cancel()
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusGone)
		_, _ = fmt.Fprint(w, `{"kind":"hole","reason":"lost","resume":"64","first":65}`)
	}))
	defer node.Close()
	(&member{box: b}).read(&life{ctx: ctx, client: client.New(node.Listener.Addr().String(), "")})
	if faults := b.recorder.Take().Faults; len(faults) != 1 || faults[0].Kind != record.ToldOfGap {
		t.Errorf("the faults are %+v", faults)
	}
}

func TestARefusalIsExplainedOnceAndAtOnceIfNoRetryCanHelp(t *testing.T) {
	var said bytes.Buffer
	b := boxAt(t, -time.Hour, burst)
	b.Watcher = NewTerminal(&said, b.Scenario.Duration)
	p := newPublisher(b, 0)
	refuse := func(reason string, retryAfter time.Duration, want int) {
		t.Helper()
		p.answered(0, client.Attempt{Counter: 1, Sent: b.zero, Outcome: tidecast.Outcome{Verdict: tidecast.Refused, Reason: reason, RetryAfter: retryAfter}})
		if bytes.Count(said.Bytes(), []byte(reason)) != want {
			t.Errorf("want %q %d times, and the box said %q", reason, want, &said)
		}
	}
	refuse("no witnesses yet", time.Second, 0)
	refuse("wrong token", 0, 1)
	refuse("wrong token", 0, 1)
	b.zero = b.zero.Add(-2 * time.Hour)
	refuse("no witnesses yet", time.Second, 1)
}

func TestARunLastsUntilACrewThatIsBehindHasSentItsReports(t *testing.T) {
	b := boxAt(t, time.Minute, "duration: 8s\nnodes: 2\nlinks: []\nreports: [{at: 1s, nodes: [1]}]")
	ctx, cancel := context.WithCancel(t.Context())
	defer b.tasks.Wait()
	defer cancel()
	m, wasBusy := &member{box: b, node: 1, getter: new(getter)}, make(chan bool, 1)
	m.reporter, b.folders = &reporter{member: m}, &folders{identities: map[int]*site.Identity{1: {}}}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		wasBusy <- m.hasErrands()
		w.WriteHeader(http.StatusBadRequest)
	}))
	defer node.Close()
	m.life.Store(&life{ctx: ctx, client: client.New(node.Listener.Addr().String(), "")})
	m.reporter.run(ctx, 0)
	if during, after := <-wasBusy, m.hasErrands(); !during || after {
		t.Errorf("it has errands: %t while it sends, and %t after a refusal", during, after)
	}
}
