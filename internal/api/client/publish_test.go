package client

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/testkit/porttest"
)

func TestSilenceCountsFromTheFirstUnansweredUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(time.Minute)
		defer p.Close()
		time.Sleep(59 * time.Second)
		p.Send([][]byte{{1}})
		sent := time.Now()
		time.Sleep(30 * time.Second)
		p.Send([][]byte{{2}})
		if <-p.life.Done(); time.Since(sent) != time.Minute {
			t.Errorf("the node was given %v to answer", time.Since(sent))
		}
	})
}

// A post that lacks old history takes only a publisher that it can trace, or a new one.
func TestAPublisherIsNewUntilAnAttemptMayHaveBeenTaken(t *testing.T) {
	address, bodies := porttest.Reserve(t), make(chan []byte, 1)
	bodies <- []byte("bridge 4 is out")
	close(bodies)
	answers := []string{`{"verdict":"unknown","untaken":true,"retry_after_s":0.01}`, `{"verdict":"unknown","retry_after_s":0.01}`, `{"verdict":"accepted","seq":1}`}
	claims := make(chan string, len(answers))
	post := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/updates/stream" {
			return
		}
		control, answer := http.NewResponseController(w), answers[len(claims)]
		_ = control.EnableFullDuplex()
		_, _ = r.Body.Read(make([]byte, 1))
		claims <- r.URL.Query().Get("new")
		_, _ = fmt.Fprintln(w, answer)
		_ = control.Flush()
	})}
	defer func() { _ = post.Close() }()
	start := sync.OnceFunc(func() { // after the first attempt, which finds nobody
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Error(err)
			return
		}
		go func() { _ = post.Serve(listener) }()
	})
	stream := Stream{Bodies: bodies, Patience: time.Minute, Report: func(Attempt) { start() }}
	if err := New(address, "").Publish(t.Context(), stream); err != nil {
		t.Fatal(err)
	}
	if got := []string{<-claims, <-claims, <-claims}; !slices.Equal(got, []string{"true", "true", "false"}) {
		t.Errorf("its three requests said new=%v", got)
	}
}
