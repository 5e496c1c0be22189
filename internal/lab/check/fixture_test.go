package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

const (
	ms  = time.Millisecond
	sec = time.Second
	// twoBridges has a cut of 100 packets/s, between nodes 1 and 3 and nodes 2 and 4.
	twoBridges = "nodes: 6\nlinks: [[0,1,400],[0,2,400],[1,3,60],[2,4,40],[3,5,400],[4,5,400]]\n"
	light      = "duration: 100s\nload: [{at: 0s, pps: 50}]\n"
	flatOut    = "duration: 100s\nload: [{at: 0s, pps: max}]\n"
)

var firstTerm, secondTerm = record.Term{Count: 1, Nonce: 11}, record.Term{Count: 2, Nonce: 22}

// story is a run written by hand. It starts as a perfect one, which a test then spoils.
type story struct {
	t        *testing.T
	text     string
	scenario *scenario.Scenario
	blind    bool // disks cannot be seen
	end      time.Duration

	updates []record.Update
	answers []record.Answer
	syncs   []record.Sync
	copies  []record.Copy // nil if the disks were not read
	holds   []record.Hold
	faults  []record.Fault
	got     [][]delivery       // by node
	latest  map[int][]delivery // to readers from the latest
}

type delivery struct {
	at        time.Duration
	term      record.Term
	seq, hash uint64
	recovered bool
	origin    place
	notice    record.NoticeKind // if set, the reader goes on after seq
}

func (d delivery) playTo(reader *record.Reader) {
	if d.notice != "" {
		reader.Notice(d.at, d.notice, d.seq)
	} else {
		reader.Got(d.at, d.term, d.seq, d.hash, record.Recovery{Recovered: d.recovered, OriginTerm: d.origin.term, OriginSeq: d.origin.seq})
	}
}

func hashOf(id uint64) uint64 { return id * 7919 }

// newStory has the post take updates in at pps, or as they are offered if that is slower. Each is synced by nodes
// 0, 1 and 2 after 5 ms, acknowledged after 20 ms, and delivered after 100 ms, and 10 ms more for each next node.
func newStory(t *testing.T, text string, pps float64) *story {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	st := &story{t: t, text: text, scenario: s, end: s.Duration + 2*sec, got: make([][]delivery, s.Nodes)}
	for _, link := range s.Links {
		st.holds = append(st.holds, record.Hold{At: 500 * ms, A: link.A, B: link.B, Up: true})
	}
	pile := s.NewPile()
	gap := time.Duration(float64(sec) / pps)
	for at := pile.Next(0); at < s.Duration; at = max(at+gap, pile.Next(at+gap)) {
		due, _ := pile.Take(at)
		id := due.Counter
		st.updates = append(st.updates, record.Update{ID: id, Offered: due.Offered, Bytes: due.Cost, Hash: hashOf(id)})
		st.answers = append(st.answers, record.Answer{
			Update: id, Sent: at, Taken: at, At: at + 20*ms, Verdict: record.Acknowledged, Term: firstTerm, Seq: id,
		})
		for node := range s.Nodes {
			if node < 3 {
				st.syncs = append(st.syncs, record.Sync{At: at + 5*ms, Node: node, First: id, Last: id})
			}
			st.got[node] = append(st.got[node], delivery{at: at + time.Duration(100+10*node)*ms, term: firstTerm, seq: id, hash: hashOf(id)})
		}
	}
	return st
}

// retime moves a node's deliveries, and the run's end if need be.
func (st *story) retime(node int, when func(d delivery) time.Duration) {
	var last time.Duration
	for i, d := range st.got[node] {
		last = max(last, when(d))
		st.got[node][i].at, st.end = last, max(st.end, last+sec)
	}
}

// stopAt drops what some nodes got from a time on.
func (st *story) stopAt(at time.Duration, nodes ...int) {
	for _, node := range nodes {
		st.got[node] = slices.DeleteFunc(st.got[node], func(d delivery) bool { return d.at >= at })
	}
}

// keepFirst drops what any node got after that many updates.
func (st *story) keepFirst(count int) {
	for node := range st.got {
		st.got[node] = st.got[node][:count]
	}
}

// record plays the story to one box, which sees only its own nodes and is alive when alive says.
func (st *story) record(meta record.Meta, alive func(time.Duration) bool) *record.Run {
	meta.Scenario, meta.Nodes, meta.Seed = []byte(st.text), st.scenario.Nodes, st.scenario.Seed
	recorder := record.NewRecorder(meta)
	if meta.Box == 0 {
		for _, row := range st.updates {
			recorder.Update(row)
		}
		for _, row := range st.answers {
			recorder.Answer(row)
		}
	}
	for _, row := range st.syncs {
		if meta.SeesDisks {
			recorder.Sync(row)
		}
	}
	for _, row := range st.holds {
		recorder.Hold(row)
		recorder.Traffic(record.Traffic{At: sec, From: row.A, To: row.B, Frames: len(st.updates)})
	}
	for _, row := range st.copies {
		recorder.Copy(row)
	}
	for _, row := range st.faults {
		recorder.Fault(row)
	}
	for node, got := range st.latest {
		for _, d := range got {
			d.playTo(recorder.LatestReader(node))
		}
	}
	for node, got := range st.got {
		if meta.Owns != nil && !slices.Contains(meta.Owns, node) {
			continue
		}
		reader := recorder.Reader(node)
		for at := time.Duration(0); at <= st.end; at += record.SampleEvery {
			for ; len(got) > 0 && got[0].at <= at; got = got[1:] {
				got[0].playTo(reader)
			}
			reader.Sample(at)
		}
	}
	for at := time.Duration(0); at < st.end; at += sec {
		if alive(at) {
			recorder.Beat(record.Beat{At: at})
		}
	}
	recorder.Beat(record.Beat{At: st.end, DataFrames: 200, Wasted: 10, Final: true})
	return recorder.Take()
}

func always(time.Duration) bool { return true }

func (st *story) run() *record.Run {
	return st.record(record.Meta{Driver: "sim", SeesDisks: !st.blind, ReadsDisks: st.copies != nil}, always)
}

func (st *story) judge() *Result {
	st.t.Helper()
	result, err := Judge(st.scenario, st.run())
	if err != nil {
		st.t.Fatal(err)
	}
	return result
}

// expect fails unless just the named promises are broken, and the reasons mention the phrase.
func expect(t *testing.T, result *Result, broken, phrase string) {
	t.Helper()
	var got []string
	for _, verdict := range result.Promises.List() {
		if verdict.Kept != nil && !*verdict.Kept {
			got = append(got, verdict.Name)
		}
	}
	if strings.Join(got, " ") != broken || !strings.Contains(fmt.Sprint(result.Why), phrase) || (result.Broken() == nil) != (broken == "") {
		t.Fatalf("want %q broken, for %q; got\n%s", broken, phrase, result.Summary())
	}
}
