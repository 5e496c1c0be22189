package httpapi

import (
	"maps"
	"sync"
	"time"

	"tidecast"
)

// owedLife is long enough for a client to ask again, and short enough that the refusal is still news.
const owedLife = 5 * time.Second

// start is where a request asks to read from.
type start struct {
	after   tidecast.Cursor
	resumed bool // see tidecast.Node.ResumeReader
	urgent  bool
	subject string
}

// owedRefusals are those that were found only after the headers had gone. A framed stream can then only hang up, and
// the reader's next request would be too slow to find the reason, just as this one was.
type owedRefusals struct {
	mu  sync.Mutex
	all map[start]owedRefusal
}

type owedRefusal struct {
	err error
	at  time.Time
}

func (r owedRefusal) lapsed() bool { return time.Since(r.at) > owedLife }

func (o *owedRefusals) add(asked start, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.all == nil {
		o.all = map[start]owedRefusal{}
	}
	maps.DeleteFunc(o.all, func(_ start, r owedRefusal) bool { return r.lapsed() })
	o.all[asked] = owedRefusal{err, time.Now()}
}

// take returns the refusal that is owed for that start, once, or nil.
func (o *owedRefusals) take(asked start) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := o.all[asked]
	if delete(o.all, asked); r.lapsed() {
		return nil
	}
	return r.err
}
