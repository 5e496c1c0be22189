package uplink

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/table"
	"tidecast/internal/testkit/longtest"
)

// fortunes is a tablet whose disk is copied, restored and lost, and a log that gets its reports in any order.
type fortunes struct {
	*rig
	t       *testing.T
	run     int
	knows   map[int]bool // the runs that the disk has had or seen
	copies  []diskCopy
	packets uint64

	waiting, logged []fortune
	state           map[string]table.Entry
}

type diskCopy struct {
	files *vfs.Sim
	knows map[int]bool
}

// fortune is a report, and what was true when it was sent.
type fortune struct {
	label                  packet.Label
	run, turn              int
	knows                  map[int]bool
	heard, packets, number uint64
}

func (f fortune) isProvedLater(than fortune) bool {
	return f.turn > than.turn && f.knows[than.run] || f.heard > than.packets
}

func newFortunes(t *testing.T, r *rig) *fortunes {
	f := &fortunes{rig: r, t: t, state: map[string]table.Entry{}, copies: []diskCopy{{vfs.NewSim(1), map[int]bool{}}}}
	f.start(f.copies[0])
	return f
}

func (f *fortunes) copyDisk() diskCopy {
	return diskCopy{f.config.FS.(*vfs.Sim).Snapshot(), maps.Clone(f.knows)}
}

func (f *fortunes) start(from diskCopy) {
	f.config.FS, f.knows, f.heard = from.files.Snapshot(), maps.Clone(from.knows), packet.Origin{}
	f.run++
	f.Uplink, f.knows[f.run] = New(0, f.config), true
}

func (f *fortunes) report(subject string) {
	if err := f.send(Report{Subject: subject}); err != nil {
		f.t.Fatal(err)
	}
	queued := f.custody.queues[0].reports
	label, _, _ := packet.CutPrefix(queued[len(queued)-1].data)
	label.Sender = "a/b"
	f.waiting = append(f.waiting, fortune{label, f.run, len(f.waiting) + len(f.logged), maps.Clone(f.knows), f.heard.Seq, f.packets, 0})
}

// log folds a report into the entry that a tablet would take from a page, and returns the result.
func (f *fortunes) log(i int) table.Entry {
	r := f.waiting[i]
	r.number = uint64(len(f.logged) + 1)
	record, _ := packet.Record{Origin: packet.Origin{Seq: r.number}, Body: encode(r.number)}.WithLabel(r.label)
	e, _ := table.NewEntry(packet.Entry{Record: record}, f.packets)
	if held := f.state[e.Subject()]; held != "" {
		e = table.Merge(held, e)
	}
	if f.state[e.Subject()], _ = table.FromPage(e.Paged()); f.state[e.Subject()] != e {
		f.t.Fatal("a page has changed an entry")
	}
	f.waiting, f.logged, f.packets = slices.Delete(f.waiting, i, i+1), append(f.logged, r), f.packets+1
	value := f.logged[e.Number()-1]
	if _, body, _ := e.Record().CutLabel(); !bytes.Equal(body, encode(value.number)) {
		f.t.Fatalf("number %d has the value %x", value.number, body)
	}
	if value.label.Rank.IsStatement() {
		f.t.Fatal("a statement has taken the subject")
	}
	for _, other := range f.logged {
		if other.label.Subject == e.Subject() && other.isProvedLater(value) {
			f.t.Fatalf("report %d of run %d keeps its subject from report %d of run %d", value.turn, value.run, other.turn, other.run)
		}
	}
	return e
}

// read answers a report of the present run with a statement, if one is due. That must prove all that the run knows by now.
func (f *fortunes) read(r fortune) {
	f.heard.Seq, f.knows[r.run] = f.packets, true
	f.custody.seeRank(r.label.Rank)
	if earlier := f.custody.ranks.learnedSince(r.label.Rank); earlier != "" && r.run == f.run && !r.label.Rank.IsStatement() {
		r.label.Rank, r.knows = packet.Statement(packet.Tick{Run: r.label.Rank.Run}, earlier), maps.Clone(f.knows)
		f.waiting = append(f.waiting, r)
	}
}

// raise follows some reports of the present run with a statement of its clock, which must upset no proof.
func (f *fortunes) raise(r fortune) {
	if r.run == f.run && r.number%2 == 0 && !r.label.Rank.IsStatement() {
		r.label.Rank, r.knows, r.heard = packet.Statement(f.custody.clock(), ""), nil, 0
		f.waiting = append(f.waiting, r)
	}
}

func (f *fortunes) step(random *rand.Rand) {
	switch draw := random.IntN(16); {
	case draw < 1:
		f.start(f.copyDisk())
	case draw < 3:
		f.copies = append(f.copies, f.copyDisk())
	case draw < 5:
		f.start(f.copies[random.IntN(len(f.copies))])
	case draw < 8:
		f.packets += random.Uint64N(100)
		f.heard.Seq = max(f.heard.Seq, random.Uint64N(f.packets+1)) // a neighbour may be behind
	case draw < 10 && len(f.waiting) > 0:
		f.log(random.IntN(len(f.waiting)))
	case draw < 12 && len(f.logged) > 0:
		r := f.logged[random.IntN(len(f.logged))]
		f.read(r)
		f.raise(r)
	default:
		f.report([]string{"at", "at", "sos"}[random.IntN(3)])
	}
}

func TestAReportThatIsProvedOlderNeverKeepsItsSubject(t *testing.T) {
	longtest.Only(t)
	r, seed := newRig(t, 1), uint64(0)
	defer func() { t.Log("the last seed was", seed) }()
	for seed = range 1000 {
		f, random := newFortunes(t, r), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			f.step(random)
		}
		for len(f.waiting) > 0 {
			f.log(random.IntN(len(f.waiting)))
		}
	}
}

func TestARunOnACopyOfADiskFollowsTheRunThatItWasCopiedIn(t *testing.T) {
	for _, c := range []struct{ reporting, silent int }{{0, 0}, {packet.MaxEarlier - 1, 0}, {0, 2 * packet.MaxEarlier}} {
		f := newFortunes(t, newRig(t, 1))
		f.report("at")
		copied := f.copyDisk()
		f.packets, f.heard.Seq = 900, 900
		f.report("at")
		f.start(copied)
		for i := range c.reporting + c.silent {
			if i < c.reporting {
				f.report("sos")
			}
			f.start(f.copyDisk())
		}
		f.report("at")
		f.log(len(f.waiting) - 1)
		f.log(1)
	}
}

func TestAnEntryDoesNotGrowWithRestarts(t *testing.T) {
	f := newFortunes(t, newRig(t, 1))
	for run := range 100 {
		f.start(f.copyDisk())
		f.report([]string{"sos", "at"}[min(run%10, 1)])
		e := f.log(0)
		if alone, _ := table.NewEntry(e.Record(), 0); e.Weight() != alone.Weight() || len(slices.Collect(e.Rank().Earlier.All())) > alwaysNamed {
			t.Fatalf("in run %d it weighs %d, and %d alone, with %+v", run, e.Weight(), alone.Weight(), e.Rank())
		}
		f.read(f.logged[run])
	}
}

func TestARetryUnderAKeyIsCutAtTheSamePlaces(t *testing.T) {
	f, lengths := newFortunes(t, newRig(t, 1)), map[int]bool{}
	for _, restarts := range []int{0, 2, 2 * packet.MaxEarlier} {
		f.start(f.copies[0])
		for range restarts {
			f.start(f.copyDisk())
		}
		f.heard.Seq = uint64(restarts) << 40
		if err := f.send(Report{Subject: "at", Key: "k"}); err != nil {
			t.Fatal(err)
		}
		lengths[len(f.custody.queues[0].reports[0].data)] = true
	}
	if len(lengths) != 1 {
		t.Errorf("the tries have the lengths %v", lengths)
	}
}
