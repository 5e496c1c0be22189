package record

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"
)

var term = Term{Count: 1, Nonce: 1 << 63}

func TestStepsAreNeverEarlyNorMuchLate(t *testing.T) {
	recorder := NewRecorder(Meta{Nodes: 800})
	when := func(seq uint64) time.Duration { return time.Duration(seq*seq) * 1237 * time.Nanosecond }
	for seq := uint64(1); seq <= 9000; seq++ {
		recorder.Reader(3).Got(when(seq), term, seq, seq, Recovery{})
	}
	spans, seq := recorder.Take().Spans, uint64(1)
	for at, last := range spans[0].Steps() {
		for ; seq <= last; seq++ {
			if late := at - when(seq); late < 0 || late > stepWidth(800)+time.Millisecond {
				t.Fatalf("number %d is recorded %s late", seq, late)
			}
		}
	}
	if len(spans) != 1 || seq != 9001 {
		t.Fatalf("%d spans reach %d", len(spans), seq-1)
	}
}

func TestRecordsDoNotDependOnInterleaving(t *testing.T) {
	play := func(start func(*sync.WaitGroup, func())) *Run {
		recorder := NewRecorder(Meta{Nodes: 8})
		var group sync.WaitGroup
		for node := range 8 {
			start(&group, func() {
				reader := recorder.Reader(node)
				for seq := uint64(1); seq < 2000; seq++ {
					at := time.Duration(int(seq)*10-node) * time.Millisecond
					reader.Got(at, term, seq, seq+uint64(node/7), Recovery{})
					reader.Sample(at)
				}
			})
		}
		group.Wait()
		return recorder.Take()
	}
	inTurn := play(func(_ *sync.WaitGroup, work func()) { work() })
	if !reflect.DeepEqual(inTurn, play((*sync.WaitGroup).Go)) || len(inTurn.Contents) != 2*1999 {
		t.Fatalf("the records differ, or %d contents are not two for each number", len(inTurn.Contents))
	}
}

func TestATornLastRowIsIgnoredAndOverwritten(t *testing.T) {
	dir := t.TempDir()
	recorder := NewRecorder(Meta{Scenario: []byte("nodes: 2")})
	faults := []Fault{{At: 1500 * time.Microsecond, Kind: Failed, Note: `said "no", twice`}, {At: 72 * time.Hour, Kind: Wiped}}
	for i, fault := range faults {
		recorder.Fault(fault)
		if err := recorder.Take().AppendTo(dir); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(dir, "faults.csv")
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, append(append(text, `2,0,1,failed,"cut sh`...), make([]byte, 4096)...), 0o644); err != nil {
			t.Fatal(err)
		}
		if run, err := Load(dir); err != nil || !reflect.DeepEqual(run.Faults, faults[:i+1]) {
			t.Fatal(run, err)
		}
	}
	other := NewRecorder(Meta{Scenario: []byte("nodes: 3")}).Take()
	if err := other.AppendTo(dir); err == nil {
		t.Error("another run was appended")
	}
	if err := other.Write(dir); err != nil {
		t.Fatal(err)
	}
	if run, err := Load(dir); err != nil || len(run.Faults) > 0 {
		t.Error("the old run outlived Write:", err)
	}
}

func TestRecordsWithoutTheLaterColumnsStillLoad(t *testing.T) {
	dir := t.TempDir()
	if err := NewRecorder(Meta{Driver: "sim", Nodes: 4}).Take().Write(dir); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"contents.csv": "term,nonce,seq,hash,recovered,first_s,more,digest\n1,2,3,4,true,5,0,0\n",
		"notices.csv":  "t_s,node,kind,after\n1,2,branched,3\n",
		"reads.csv":    "node,term,nonce,first,began_s,steps\n1,1,2,3,5,AQE\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	run, err := Load(dir)
	if err != nil || !run.Contents[0].Recovered || run.Notices[0].After != 3 || run.Spans[0].First != 3 {
		t.Errorf("got %+v, %v", run, err)
	}
}

func TestATableThatWasCutShortIsRefused(t *testing.T) {
	dir, recorder := t.TempDir(), NewRecorder(Meta{Scenario: []byte("nodes: 2")})
	path := filepath.Join(dir, "faults.csv")
	var earlier []byte
	for _, kind := range []FaultKind{Wiped, Failed} {
		earlier, _ = os.ReadFile(path) // there is none at first
		recorder.Fault(Fault{Kind: kind})
		if err := recorder.Take().AppendTo(dir); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(path, earlier, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "faults.csv is cut short: it has 1 of the run's 2 rows") {
		t.Error("loading it gave", err)
	}
}
