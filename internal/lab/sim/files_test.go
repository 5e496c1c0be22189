package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/record"
	"tidecast/internal/testkit/longtest"
)

func TestAFileTakesWhatTheStreamLeaves(t *testing.T) {
	t.Parallel()
	const sparePackets, filePackets = 40, 1000
	got := keepsPromises(t, start(t, `nodes: 4, links: [`+fastCore+`, [2,3,100]], duration: 45s, load: [{at: 0s, pps: 60}],
		files: [{at: 8s, bytes: 1024000}]`, Options{StandIn: true}), 2600)
	if took := got.Files[0].GotS; took == nil || filePackets / *took < 0.8*sparePackets || got.StaleWorstS > 5 {
		t.Errorf("%+v, and the stream was %v s stale", got.Files, got.StaleWorstS)
	}
}

func TestAFileWaitsWhileTheStreamLeavesNothing(t *testing.T) {
	t.Parallel()
	got := keepsPromises(t, start(t, `nodes: 3, links: [[0,1,100], [0,2,100]], duration: 30s, load: [{at: 0s, pps: max}, {at: 20s, pps: 10}],
		files: [{at: 8s, bytes: 200000}]`, Options{StandIn: true}), 1500)
	if took := got.Files[0].AcceptedS; took == nil || *took < 12 {
		t.Errorf("%+v", got.Files)
	}
}

func TestAFileAndNotTheStreamMakesWayForATabletThatReturns(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	got := keepsPromises(t, start(t, `nodes: 5, links: [`+fastCore+`, [2,3,200], [1,4,200]], duration: 115s, load: [{at: 0s, pps: 100}],
		files: [{at: 5s, bytes: 12000000}], events: [{at: 15s, do: crash, nodes: [3]}, {at: 33s, do: restart, nodes: [3]}]`, Options{StandIn: true}), 11000)
	if got.StaleWorstS > 5 {
		t.Errorf("the stream was %v s stale", got.StaleWorstS)
	}
}

func TestFilesSurvivePowerCutsAndATakeoverAndTheCheckerWouldKnow(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 5, spares: [1], links: [[0,1,100], [0,2,100], [0,3,100], [1,2,100], [1,3,100], [2,3,100], [3,4,100]], duration: 40s, load: [{at: 0s, pps: 20}],
		files: [{at: 2s, name: map, bytes: 1000000}, {at: 30s, name: map, bytes: 400000}],
		events: [{at: 5s, do: power_loss, nodes: [0, 4]}, {at: 25s, do: restart, nodes: [4], disk: empty}]`, Options{StandIn: true})
	records := finish(t, run)
	got, err := check.Judge(run.scenario, records)
	if err != nil || got.Broken() != nil || got.Files[0].Readers == 0 || got.Files[1].Readers == 0 {
		t.Fatal(err, got.Broken(), got.Files)
	}
	honest := records.Files
	for name, spoil := range map[string]func(*record.File){
		"wrong bytes": func(row *record.File) { row.Hash++ },
		"no end":      func(row *record.File) { row.Step = record.FileLost },
	} {
		records.Files = slices.Clone(honest)
		for i := range records.Files {
			if records.Files[i].Step == record.FileGot {
				spoil(&records.Files[i])
			}
		}
		if got, err := check.Judge(run.scenario, records); err != nil || *got.Promises.Files {
			t.Errorf("a read with %s passes: %v", name, err)
		}
	}
}

func TestAPutThatTwoPostsAcceptEndsOnceAndTheCheckerWouldKnow(t *testing.T) {
	t.Parallel()
	puts := "" // one of them ends just as the publisher moves
	for at := 21700; at < 22000; at += 30 {
		puts += fmt.Sprintf("{at: %dms, name: f%[1]d, bytes: 1000},", at)
	}
	run := start(t, `nodes: 6, spares: [4], links: [[0,1,100], [0,2,100], [1,2,100], [2,3,100], [3,4,100], [3,5,100], [4,5,100]], duration: 50s,
		load: [{at: 0s, pps: 5}], files: [`+puts+`],
		events: [{at: 3s, do: partition, nodes: [3, 4, 5]}, {at: 22s, do: promote, spare: 4}, {at: 35s, do: heal}]`, Options{StandIn: true})
	records := finish(t, run)
	if got, err := check.Judge(run.scenario, records); err != nil || got.Broken() != nil {
		t.Fatal(err, got.Broken())
	}
	entries, ended := map[uint64]int{}, map[int]record.Content{}
	for _, row := range records.Files {
		if row.Step == record.FileManifest {
			entries[row.Hash] = row.Entry
		}
	}
	var stranded record.Content
	for _, c := range records.Contents {
		if entry, isManifest := entries[c.Hash]; isManifest && !c.Recovered {
			if other, twice := ended[entry]; twice && other.Hash != c.Hash {
				stranded = slices.MinFunc([]record.Content{c, other}, func(a, b record.Content) int { return cmp.Compare(a.Term.Count, b.Term.Count) })
			}
			ended[entry] = c
		}
	}
	if stranded.Seq == 0 {
		t.Fatal("no put was accepted by both posts")
	}
	second := &records.Contents[slices.IndexFunc(records.Contents, func(c record.Content) bool { return c.Recovered })]
	second.Hash, second.OriginTerm, second.OriginSeq = stranded.Hash, stranded.Term, stranded.Seq
	if got, err := check.Judge(run.scenario, records); err != nil || !strings.Contains(fmt.Sprint(got), "did not get the end of the file") {
		t.Errorf("a put that ends twice passes: %v", err)
	}
}
