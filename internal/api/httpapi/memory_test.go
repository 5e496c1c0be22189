package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/mailbox"
)

func TestAStreamWaitsForMemoryAndGivesAllOfItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const free, size = 1 << 20, 10_000
		b := &budget{free: free}
		memory, _ := b.join(streamPatience)
		input := strings.NewReader(strings.Repeat(strings.Repeat("x", size)+"\n", 500))
		m := &meter{ctx: t.Context(), memory: memory, body: input, guarded: input, sizes: mailbox.New[int]()}
		read, open := 0, make(chan struct{}, 500)
		go func() {
			for range 300 {
				time.Sleep(time.Second)
				<-open
				m.accepted()
			}
		}()
		var failure error
		for _, err := range m.updates(apiwire.Lines) {
			if failure = err; err == nil {
				read++
				open <- struct{}{}
			}
			if len(open)*size > free+ownBytes {
				t.Fatalf("%d updates are open", len(open))
			}
		}
		if memory.leave(); read < 400 || !errors.Is(failure, errBusy) || b.free != free || b.requests != 0 {
			t.Errorf("read %d, ended with %v, and left %d bytes free", read, failure, b.free)
		}
	})
}

func TestRequestsPastTheLimitAreRefused(t *testing.T) {
	var b budget
	for i := range maxUploads + 1 {
		if _, err := b.join(0); errors.Is(err, errBusy) != (i == maxUploads) {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}

// It is not parallel, since it fills the process's own budget.
func TestAnUrgentRequestPassesAFullBudget(t *testing.T) {
	for {
		hog, err := uploads.join(0)
		if err != nil {
			break
		}
		defer hog.leave()
		_ = hog.take(t.Context(), 2<<20) // until none is left
	}
	for query, want := range map[string]int{"": http.StatusServiceUnavailable, "?urgent=true": http.StatusOK, "?urgent=please": http.StatusBadRequest} {
		answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/"+query, strings.NewReader(strings.Repeat("x", 1<<20)))
		if strictly(func(http.ResponseWriter, *http.Request) {}, 1<<20, "urgent")(answer, request); answer.Code != want {
			t.Errorf("%q got %d: %s", query, answer.Code, answer.Body)
		}
	}
}

func TestNoNumberOfGreedyStreamsShutsOutAPhoto(t *testing.T) {
	for _, greedy := range []int{1, 3, 16} {
		b := newBudget(streamBytes)
		var all []*share
		for range greedy + 1 {
			s, _ := b.join(0)
			s.yields, all = true, append(all, s)
		}
		// Each takes back all that it can, as its updates are accepted.
		for range 20_000 {
			for _, s := range all[1:] {
				s.give(min(s.used, 4000))
				_, _ = s.try(4000), s.try(4000)
			}
		}
		if all[0].try(1<<20) != nil {
			t.Errorf("beside %d streams, %d bytes are free", greedy, b.free)
		}
	}
}
