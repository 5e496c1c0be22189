package cotnet

import (
	"context"
	"crypto/tls"
	"hash/maphash"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"tidecast/internal/api/bridge"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
	"tidecast/internal/host/sleep"
)

// CoT has no acknowledgement, so both bridges leave what they read in its socket until they have saved it. If one is killed, its catcher saves the rest.

// Saver makes safe all that has come of the events which have been heard. With isPressed a sender is waiting for that.
type Saver func(ctx context.Context, isPressed bool)

// Keep yields the events of a connection that reads through a tap. Their bytes leave the socket once save has followed them.
func Keep(connection io.Reader, tap *catcher.Tap, save Saver) iter.Seq2[cot.Event, error] {
	if tap == nil {
		return cot.Read(connection)
	}
	return func(yield func(cot.Event, error) bool) {
		k := &keeper{Reader: connection, tap: tap, save: save, due: make(chan struct{}, 1)}
		defer func() { k.settle(context.Background(), tap.Place(), true) }()
		defer bridge.InBackground(context.Background(), k.keepSettling)()
		k.stream.Read(k)(yield)
	}
}

type keeper struct {
	io.Reader
	tap    *catcher.Tap
	save   Saver
	stream cot.Stream
	// heard is the last place between two events up to which all have been dealt with.
	heard atomic.Int64
	due   chan struct{}
	// mayHoldMore says that the last read may have left some of a TLS record behind.
	mayHoldMore bool
}

func (k *keeper) Read(into []byte) (int, error) {
	_, isSecured := k.Reader.(*tls.Conn)
	if pending, isKnown := k.stream.Pending(); isKnown && (!isSecured || pending == 0 && !k.mayHoldMore) {
		if place := int64(k.tap.Place() - pending); k.heard.Swap(place) != place {
			sleep.Wake(k.due)
		}
	}
	for _, place := range []int{int(k.heard.Load()), k.tap.Place()} { // the second only for a very long event
		if k.tap.IsFull() {
			k.settle(context.Background(), place, true)
		}
	}
	size, err := k.Reader.Read(into)
	k.mayHoldMore = size == len(into)
	return size, err
}

func (k *keeper) settle(ctx context.Context, place int, isPressed bool) {
	if k.save(ctx, isPressed); ctx.Err() == nil {
		k.tap.Settle(place)
	}
}

func (k *keeper) keepSettling(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.due:
			k.settle(ctx, int(k.heard.Load()), false)
		}
	}
}

// mostUIDs are remembered. Past that, any may have been heard of.
const mostUIDs = 1 << 16

// Seniority keeps an event that was caught late from replacing what has been heard since.
type Seniority struct {
	mu sync.Mutex
	// isEnded has each uid that this run has heard of, by its hash, and says whether a cancellation or a deletion was among that.
	isEnded map[uint64]bool
}

var seed = maphash.MakeSeed()

// Note comes before an event that is read from a socket is dealt with.
func (s *Seniority) Note(e cot.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isEnded == nil {
		s.isEnded = map[uint64]bool{}
	}
	if key := maphash.String(seed, e.Subject()); len(s.isEnded) < mostUIDs {
		s.isEnded[key] = s.isEnded[key] || e.IsCancel() || e.Deletes != ""
	}
}

// Admit takes a caught event unless a newer one has replaced it. Where that is not known, it takes only chat and alerts, and reports any other.
func (s *Seniority) Admit(e cot.Event, turn catcher.Turn, take func(cot.Event)) (isDoubted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isEnded, isHeard := s.isEnded[maphash.String(seed, e.Subject())]
	switch isAlert := e.IsAlarm() || e.IsBreach(); {
	case e.IsChat() || isAlert && !isEnded:
	case isHeard:
		return false
	case turn == catcher.OtherRunsSince || len(s.isEnded) >= mostUIDs:
		return true
	}
	take(e)
	return false
}
