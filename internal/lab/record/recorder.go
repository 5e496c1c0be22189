package record

import (
	"sync"
	"time"
)

// Recorder gathers one box's records. It is safe for concurrent use, and what Take returns does not
// depend on how calls about different nodes interleave.
type Recorder struct {
	stamped sync.Map // of Stamp

	meta     Meta
	contents contents

	mu      sync.Mutex
	run     Run
	readers map[readerID]*Reader
	open    map[uint64]time.Duration // when each update that is not yet accepted was first offered
}

// NewRecorder starts a box's records.
func NewRecorder(meta Meta) *Recorder {
	meta.Version, meta.Boxes = Version, max(meta.Boxes, 1)
	return &Recorder{
		meta:     meta,
		contents: contents{pages: map[pageKey]*page{}},
		readers:  map[readerID]*Reader{},
		open:     map[uint64]time.Duration{},
	}
}

type readerID struct {
	node   int
	latest bool
}

// Reader returns the record of a node's application. Keep it: this call takes a lock.
func (r *Recorder) Reader(node int) *Reader { return r.reader(readerID{node, false}) }

// LatestReader returns the record of a node's second application, which starts at the latest update.
func (r *Recorder) LatestReader(node int) *Reader { return r.reader(readerID{node, true}) }

func (r *Recorder) reader(id readerID) *Reader {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readers[id] == nil {
		r.readers[id] = &Reader{recorder: r, readerID: id, width: stepWidth(r.meta.Nodes)}
	}
	return r.readers[id]
}

// Update records an update that is about to be sent.
func (r *Recorder) Update(update Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, again := r.open[update.ID]; !again {
		r.open[update.ID] = update.Offered
		r.run.Updates = append(r.run.Updates, update)
	}
}

// SaveUpdates is Update for a box that may die: it syncs them to the records in dir at once. A run that uses it
// never uses Update, so that the table has one writer.
func (r *Recorder) SaveUpdates(dir string, updates []Update) error {
	r.mu.Lock()
	for _, update := range updates {
		r.open[update.ID] = update.Offered
	}
	r.mu.Unlock()
	return updatesTable(&updates).appendTo(dir)
}

// Answer records how an offer ended.
func (r *Recorder) Answer(answer Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.run.Answers = append(r.run.Answers, answer)
	if offered, open := r.open[answer.Update]; open && answer.Verdict == Acknowledged {
		delete(r.open, answer.Update)
		r.run.Accepted = append(r.run.Accepted, Accepted{Seq: answer.Seq, Offered: offered, Taken: answer.Taken, At: answer.At})
	}
}

// Sync records that a disk has synced some updates.
func (r *Recorder) Sync(row Sync) { add(r, &r.run.Syncs, row) }

// Copy records what became of some updates on a disk.
func (r *Recorder) Copy(row Copy) { add(r, &r.run.Copies, row) }

// Hold records that a link came up or went down.
func (r *Recorder) Hold(row Hold) {
	row.A, row.B = min(row.A, row.B), max(row.A, row.B)
	add(r, &r.run.Holds, row)
}

// Traffic records a second of one direction of each of some held links.
func (r *Recorder) Traffic(rows ...Traffic) { add(r, &r.run.Traffic, rows...) }

// Fault records something that the scenario did not order.
func (r *Recorder) Fault(row Fault) {
	row.Box = r.meta.Box
	add(r, &r.run.Faults, row)
}

// Beat records that the box is alive, or has finished. It fills in Box.
func (r *Recorder) Beat(row Beat) {
	row.Box = r.meta.Box
	add(r, &r.run.Beats, row)
}

func add[T any](r *Recorder, table *[]T, rows ...T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*table = append(*table, rows...)
}

// Take returns the rows recorded since the last Take.
func (r *Recorder) Take() *Run {
	r.mu.Lock()
	run := r.run
	r.run = Run{}
	readers := make([]*Reader, 0, len(r.readers))
	for _, reader := range r.readers {
		readers = append(readers, reader)
	}
	r.mu.Unlock()

	// Later tables are taken later, so that they cover whatever the earlier ones refer to.
	for _, reader := range readers {
		run.Spans = append(run.Spans, reader.take()...)
	}
	run.Contents = r.contents.take()
	run.Boxes = []Meta{r.meta}
	for _, table := range run.tables() {
		table.sort()
	}
	if r.meta.Boxes > 1 {
		run.Contents = fold(run.Contents)
	}
	return &run
}
