package check

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// largeRun has 80,000 updates reach every node in batches 50 ms apart, with churn for the first 100 s.
func largeRun(b *testing.B, nodes int) (*scenario.Scenario, *record.Run) {
	text := fmt.Sprintf("nodes: %d\nlayout: {kind: spread}\nduration: 200s\nload: [{at: 0s, pps: 400}]\n"+
		"events: [{at: 0s, do: churn, for: 100s, share: 0.05}]", nodes)
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		b.Fatal(err)
	}
	recorder := record.NewRecorder(record.Meta{Driver: "sim", Nodes: nodes, Scenario: []byte(text)})
	const updates, gap = 80_000, 2500 * time.Microsecond
	for id := uint64(1); id <= updates; id++ {
		at := time.Duration(id-1) * gap
		recorder.Update(record.Update{ID: id, Offered: at, Bytes: 1024, Hash: hashOf(id)})
		recorder.Answer(record.Answer{Update: id, Sent: at, Taken: at, At: at + 20*ms, Verdict: record.Acknowledged, Term: firstTerm, Seq: id})
	}
	for node := range nodes {
		reader := recorder.Reader(node)
		for id := uint64(1); id <= updates; id++ {
			at := time.Duration(id+19)/20*50*ms + time.Duration(node)*50*time.Microsecond
			if reader.Got(at, firstTerm, id, hashOf(id), record.Recovery{}); id%100 == 0 {
				reader.Sample(at.Truncate(record.SampleEvery))
			}
		}
	}
	for _, link := range s.Links {
		recorder.Hold(record.Hold{A: link.A, B: link.B, Up: true})
	}
	recorder.Beat(record.Beat{At: 202 * sec, Final: true})
	return s, recorder.Take()
}

func BenchmarkJudge(b *testing.B) {
	for _, nodes := range []int{30, 800, 10_000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			s, run := largeRun(b, nodes)
			for b.Loop() {
				if result, err := Judge(s, run); err != nil || !result.OK() || result.Settled == nil {
					b.Fatal(err, result.Summary())
				}
			}
		})
	}
}
