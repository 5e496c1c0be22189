package record

import (
	"encoding/binary"
	"sync"
	"time"
)

// Reader records what one node's application receives, across the node's restarts. It judges
// nothing: pass it every delivery, in the order they came.
type Reader struct {
	recorder *Recorder
	readerID
	width time.Duration

	mu    sync.Mutex
	last  uint64
	page  *page
	spans []Span // the last is open if stepCount > 0
	// The step being gathered.
	stepCount          uint64
	stepBegan, stepEnd time.Duration
	packedMillis       int64
}

// Got records one delivery. hash is Hash of its body.
func (r *Reader) Got(at time.Duration, term Term, seq, hash uint64, recovery Recovery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if key := (pageKey{term, seq / pageSize}); r.page == nil || r.page.key != key {
		r.page = r.recorder.contents.page(key)
	}
	r.recorder.contents.note(r.page, Content{Term: term, Seq: seq, Hash: hash, Recovery: recovery, At: at})

	if r.stepCount == 0 || seq != r.last+1 || term != r.spans[len(r.spans)-1].Term {
		r.endStep()
		r.spans = append(r.spans, Span{Node: r.node, Term: term, First: seq, Began: at, Latest: r.latest})
		r.packedMillis = 0
	} else if at-r.stepBegan > r.width {
		r.endStep()
	}
	if r.stepCount == 0 {
		r.stepBegan = at
	}
	r.stepCount++
	r.stepEnd, r.last = at, seq
}

// Notice records that the reader goes on after another number.
func (r *Reader) Notice(at time.Duration, kind NoticeKind, after uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endStep()
	r.last = after
	add(r.recorder, &r.recorder.run.Notices, Notice{At: at, Node: r.node, Kind: kind, After: after, Latest: r.latest})
}

// Sample adds this node's row to prefixes.csv.
func (r *Reader) Sample(at time.Duration) {
	add(r.recorder, &r.recorder.run.Prefixes, Prefix{At: at, Node: r.node, Seq: r.Last()})
}

// Last is the number that the reader has got to.
func (r *Reader) Last() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

func (r *Reader) endStep() {
	if r.stepCount == 0 {
		return
	}
	millis := max(int64((r.stepEnd+time.Millisecond-1)/time.Millisecond), r.packedMillis)
	span := &r.spans[len(r.spans)-1]
	span.Packed = binary.AppendUvarint(span.Packed, uint64(millis-r.packedMillis))
	span.Packed = binary.AppendUvarint(span.Packed, r.stepCount)
	r.packedMillis, r.stepCount = millis, 0
}

func (r *Reader) take() []Span {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endStep()
	spans := r.spans
	r.spans = nil
	return spans
}
