package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tidecast/test/audit/history"
)

// A body starts with its index. A longer one has a tag at each end, by which a disk sees that it has been synced.
// Each tag is there twice, since the end of a packet may split one. Only bodies that are plainly random are stored as
// they are, so text and short ones have no tags, and are found by their numbers.
const (
	tagMagic    = "\xa7audit"
	tagSize     = len(tagMagic) + 4
	indexSize   = 3
	leastTagged = 256
	// textShrinks is about how many bytes of text make one in a packet.
	textShrinks = 5
)

type tagOnDisk struct {
	tag  uint32 // twice the update's index, plus 1 for its tail
	node int
}

// recorder gathers a record from many goroutines.
type recorder struct {
	start time.Time

	mu         sync.Mutex
	record     history.Record
	byHash     map[[sha256.Size]byte]int
	tags       map[tagOnDisk]bool
	numbers    map[history.Cursor]map[int]history.Time // when each disk first synced the end of each update
	begunAgain map[tagOnDisk][]history.Time            // when a disk that held a long update synced its start once more
	freshest   history.Time                            // the latest first offer among accepted updates
	volume     float64                                 // packets accepted
}

func newRecorder() *recorder {
	return &recorder{
		start: time.Now(), byHash: map[[sha256.Size]byte]int{}, tags: map[tagOnDisk]bool{},
		numbers:    map[history.Cursor]map[int]history.Time{},
		begunAgain: map[tagOnDisk][]history.Time{},
		record:     history.Record{Stalls: map[history.Time]time.Duration{}},
	}
}

func (r *recorder) now() history.Time { return time.Since(r.start) }

func (r *recorder) with(use func(*history.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(&r.record)
}

// at is when the wall clock showed that time.
func (r *recorder) at(wall time.Time) history.Time { return wall.Sub(r.start) }

func (r *recorder) surprise(format string, args ...any) {
	text := fmt.Sprintf("at %.1f s, ", r.now().Seconds()) + fmt.Sprintf(format, args...)
	r.with(func(record *history.Record) { record.Surprises = append(record.Surprises, text) })
}

// offer is an update that a publisher has made.
type offer struct {
	id   int
	body []byte
}

func (r *recorder) newOffer(update history.Update, text bool, random *rand.ChaCha8) offer {
	size := update.Size
	body := make([]byte, size)
	_, _ = random.Read(body) // never fails
	for i := 0; text && i < size; i++ {
		const form = `{"gauge":"river ###","level":#.###,"unit":"metres","at":"##:##"},`
		if body[i] = '0' + body[i]%10; form[i%len(form)] != '#' {
			body[i] = form[i%len(form)]
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	id := len(r.record.Updates)
	update.Offered = r.now()
	copy(body, binary.LittleEndian.AppendUint32(nil, uint32(id))[:indexSize])
	if text {
		update.Size /= textShrinks
	} else if size >= leastTagged {
		if update.Synced = map[int]history.Time{}; update.Packets() > 1 {
			update.Begun = map[int]history.Time{}
		}
		for end, at := range []int{indexSize, size - 2*tagSize} {
			copy(body[at:], bytes.Repeat(binary.LittleEndian.AppendUint32([]byte(tagMagic), uint32(2*id+end)), 2))
		}
	}
	r.record.Updates = append(r.record.Updates, update)
	r.byHash[sha256.Sum256(body)] = id
	return offer{id, body}
}

func (r *recorder) ended(o offer, attempt history.Attempt) {
	attempt.Ended = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	update := &r.record.Updates[o.id]
	if _, before := update.Acceptance(); !before && attempt.Verdict == history.Accepted {
		r.freshest = max(r.freshest, update.Offered)
		r.volume += update.Packets()
	}
	update.Attempts = append(update.Attempts, attempt)
}

// synced notes the tags in bytes that a node's disk has made durable.
func (r *recorder) synced(node int, data []byte) {
	for {
		var found bool
		if _, data, found = bytes.Cut(data, []byte(tagMagic)); !found || len(data) < 4 {
			return
		}
		tag := binary.LittleEndian.Uint32(data)
		r.with(func(record *history.Record) {
			// A tag that a packet's end has split can name any index. It would need its twin to count.
			if int(tag/2) >= len(record.Updates) {
				return
			}
			if begun := record.Updates[tag/2].Begun; begun != nil && tag%2 == 0 {
				if start := (tagOnDisk{tag, node}); r.tags[tagOnDisk{tag ^ 1, node}] {
					r.begunAgain[start] = append(r.begunAgain[start], r.now())
				} else {
					begun[node] = r.now()
				}
			}
			if r.tags[tagOnDisk{tag, node}] {
				return
			}
			r.tags[tagOnDisk{tag, node}] = true
			if synced := record.Updates[tag/2].Synced; synced != nil && r.tags[tagOnDisk{tag ^ 1, node}] {
				synced[node] = r.now()
			}
		})
	}
}

func (r *recorder) read(reading *history.Reading, event history.Event, body []byte) {
	event.At = r.now()
	hash := sha256.Sum256(body)
	r.mu.Lock()
	defer r.mu.Unlock()
	var known bool
	if event.Update, known = r.byHash[hash]; !known {
		event.Update = history.Foreign
	}
	reading.Events = append(reading.Events, event)
}

// watchStalls notes whenever the machine keeps this process waiting, and with it the links and the disks.
func (r *recorder) watchStalls(ctx context.Context) {
	const tick = 10 * time.Millisecond
	for before := r.now(); sleep(ctx, tick); before = r.now() {
		if late := r.now() - before - tick; late > tick {
			r.with(func(record *history.Record) { record.Stalls[r.now()] = late })
		}
	}
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
