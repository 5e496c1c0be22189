package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// What requests with bodies may hold between them, whatever their clients do.
const (
	maxUploads = 1024
	// ownBytes is each request's alone, so that a large or stalled one cannot stop a small one.
	ownBytes = 64 << 10
	// Beyond that, streams, urgent requests and all others each have a budget, so that no kind can shut out another.
	bodyBytes, streamBytes, urgentBytes = 96 << 20, 48 << 20, 32 << 20
	// answerBytes is for long answers that are sent whole, such as the overview of a large site.
	answerBytes = 48 << 20
	// perUpdate is what an update costs beside its body: its books in the pipeline and the ledger, and its answer.
	perUpdate = 640

	// A request waits memoryPatience for memory. A stream waits streamPatience, since its client must
	// otherwise send its whole window again.
	memoryPatience, streamPatience = time.Second, 30 * time.Second
	// stallPatience is how long a client may send none of a body, or take none of an answer.
	stallPatience = 30 * time.Second
)

var (
	errBusy    = errors.New("the node is busy")
	errStalled = fmt.Errorf("no more of the request's body came for %v", stallPatience)
)

// The budgets are the process's, as memory is.
var uploads, streams, urgentUploads, longAnswers = newBudget(bodyBytes), newBudget(streamBytes), newBudget(urgentBytes), newBudget(answerBytes)

func newBudget(size int64) *budget { return &budget{size: size, free: size} }

func joinBudget(r *http.Request, routine *budget, patience time.Duration) (*share, error) {
	if rankOf(r) > routineRank {
		return urgentUploads.join(patience)
	}
	return routine.join(patience)
}

type budget struct {
	size int64

	mu       sync.Mutex
	requests int
	free     int64
	freed    chan struct{} // nil unless somebody waits
}

// share is one request's part of a budget.
type share struct {
	*budget
	used     int64
	patience time.Duration
	// yields is for a stream, which would take back all that it frees. Beyond one update it leaves as much free as it holds.
	yields bool
}

func (b *budget) join(patience time.Duration) (*share, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.requests >= maxUploads {
		return nil, fmt.Errorf("%w with its limit of %d requests at once", errBusy, maxUploads)
	}
	b.requests++
	return &share{budget: b, patience: patience}, nil
}

func (s *share) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests--
	s.resize(0)
}

func (s *share) give(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resize(s.used - bytes)
}

func (s *share) take(ctx context.Context, bytes int64) error {
	freed := s.try(bytes)
	if freed == nil {
		return nil
	}
	for timeout := time.After(s.patience); freed != nil; freed = s.try(bytes) {
		select {
		case <-freed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timeout:
			return fmt.Errorf("%w: other requests hold the %d MiB of memory that it has for them", errBusy, s.size>>20)
		}
	}
	return nil
}

// takeIfAmple takes the bytes only if that leaves half of the budget free.
func (s *share) takeIfAmple(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isAmple := s.free-bytes >= max(s.size/2, s.used+bytes)
	if isAmple {
		s.resize(s.used + bytes)
	}
	return isAmple
}

// try returns nil once it has the bytes, or else a channel that is closed when it is worth trying again.
func (s *share) try(bytes int64) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	var spare int64
	if s.yields && s.used+bytes > longestInHand {
		spare = s.used + bytes
	}
	if more := borrowed(s.used+bytes) - borrowed(s.used); more == 0 || s.free-more >= spare {
		s.resize(s.used + bytes)
		return nil
	}
	if s.freed == nil {
		s.freed = make(chan struct{})
	}
	return s.freed
}

func borrowed(used int64) int64 { return max(0, used-ownBytes) }

func (s *share) resize(used int64) {
	if used < s.used && s.freed != nil {
		close(s.freed)
		s.freed = nil
	}
	s.free, s.used = s.free+borrowed(s.used)-borrowed(used), used
}

type shareKey struct{}

func shareOf(r *http.Request) *share { return r.Context().Value(shareKey{}).(*share) }

// withinBudget sets memory aside for a request's body before any of it is read, and gives up on one that stalls.
func withinBudget(next http.Handler, limit int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		memory, err := joinBudget(r, uploads, memoryPatience)
		if err == nil {
			defer memory.leave()
			if r.ContentLength >= 0 {
				err = memory.take(r.Context(), r.ContentLength)
			} else {
				err = memory.take(r.Context(), limit)
			}
		}
		if err != nil {
			refuseUnread(w, r, err)
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), shareKey{}, memory))
		r.Body = stallGuard{r.Body, http.NewResponseController(w)}
		next.ServeHTTP(w, r)
	}
}

type stallGuard struct {
	io.ReadCloser
	connection *http.ResponseController
}

// Read sets deadlines without looking at the errors: one fails only on a dead connection, as the read then does.
func (g stallGuard) Read(into []byte) (int, error) {
	deadline := time.Now().Add(stallPatience)
	_ = g.connection.SetReadDeadline(deadline)
	n, err := g.ReadCloser.Read(into)
	if err != nil && !time.Now().Before(deadline) {
		return n, errStalled
	}
	_ = g.connection.SetReadDeadline(time.Time{}) // the answer may take any time
	return n, err
}
