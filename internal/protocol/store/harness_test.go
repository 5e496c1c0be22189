package store

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

const (
	testPacket  = 200
	testSegment = 128
)

var testSite = [16]byte{'f', 'l', 'o', 'o', 'd'}

// queue is a Runner whose jobs wait until a test runs them.
type queue struct {
	now  time.Duration
	jobs []job
}

type job struct {
	work func() error
	done Done
}

func (q *queue) Run(work func() error, done Done) { q.jobs = append(q.jobs, job{work, done}) }

func (q *queue) Now() time.Duration { return q.now }

func (q *queue) step() {
	next := q.jobs[0]
	q.jobs = q.jobs[1:]
	next.done(q.now, next.work())
}

func (q *queue) drain() {
	for len(q.jobs) > 0 {
		q.step()
	}
}

// rig is a log on a simulated disk, in virtual time.
type rig struct {
	*Log
	*queue
	t      testing.TB
	sim    *vfs.Sim
	config Config
}

func testConfig(folder vfs.FS) Config {
	return Config{FS: folder, Disk: &queue{}, Site: testSite, MaxPacket: testPacket, SegmentPackets: testSegment}
}

func newRig(t testing.TB, seed uint64) *rig {
	sim := vfs.NewSim(seed)
	r := &rig{t: t, sim: sim, config: testConfig(sim)}
	r.reopen()
	return r
}

// reopen is a crash and a restart: memory and waiting jobs are lost.
func (r *rig) reopen() {
	r.t.Helper()
	r.queue = &queue{}
	r.config.Disk, r.config.Clock = r.queue, r.queue
	log, err := Open(0, r.config)
	must(r.t, err)
	r.Log = log
}

func (r *rig) cutPower() {
	r.t.Helper()
	r.sim.SetFault(nil)
	r.sim.PowerLoss()
	r.reopen()
}

func (r *rig) fill(from, to uint64, version byte) {
	for n := from; n < to; n++ {
		r.Put(r.now, n, sample(n, version))
	}
}

// wait lets time pass, running jobs as they fall due.
func (r *rig) wait(d time.Duration) {
	end := r.now + d
	for r.drain(); r.Deadline() <= end; r.drain() {
		r.now = max(r.now, r.Deadline())
		r.Wake(r.now)
	}
	r.now = end
}

func (r *rig) sync() error {
	r.t.Helper()
	var answers []error
	r.Sync(r.now, func(_ time.Duration, err error) { answers = append(answers, err) })
	if r.drain(); len(answers) == 0 {
		r.wait(lastRetry)
	}
	if len(answers) != 1 {
		r.t.Fatalf("Sync answered %d times", len(answers))
	}
	return answers[0]
}

// expect checks that the log holds exactly these ranges, with the right bytes.
func (r *rig) expect(version byte, want ...Span) {
	r.t.Helper()
	for n := range max(r.End(), Spans(want).End()) + 1 {
		got := r.Read(n, nil)
		if held := Spans(want).has(n); held && !bytes.Equal(got, sample(n, version)) || !held && got != nil || held != r.Has(n) {
			r.t.Fatalf("packet %d reads as %x; the log holds %v, want %v", n, got, r.held, want)
		}
	}
}

// edit changes a file behind the log's back.
func (r *rig) edit(name string, change func(vfs.File) error) {
	r.t.Helper()
	must(r.t, withFile(r.config.FS, name, false, change))
	must(r.t, withFile(r.config.FS, name, false, vfs.File.Sync))
}

func flip(offset int64) func(vfs.File) error {
	return func(file vfs.File) error {
		var b [1]byte
		if _, err := file.ReadAt(b[:], offset); err != nil {
			return err
		}
		b[0] ^= 4
		_, err := file.WriteAt(b[:], offset)
		return err
	}
}

// sample is a packet whose length and bytes follow from its number and version.
func sample(n uint64, version byte) []byte {
	packet := bytes.Repeat([]byte{version + 1}, 8+int(n*37%(testPacket-7)))
	binary.LittleEndian.PutUint32(packet, uint32(n))
	return packet
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}
