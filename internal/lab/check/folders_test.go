package check

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

func save(t *testing.T, run *record.Run) string {
	t.Helper()
	dir := t.TempDir()
	if err := run.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func judgeFolders(t *testing.T, dirs ...string) *Result {
	t.Helper()
	result, err := Folders(dirs...)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// twoBoxes gives nodes 4 and 5 to a second box.
func twoBoxes(st *story, secondAlive func(time.Duration) bool) (first, second string) {
	return save(st.t, st.record(record.Meta{Driver: "cluster", Boxes: 2, Owns: []int{0, 1, 2, 3}}, always)),
		save(st.t, st.record(record.Meta{Driver: "cluster", Boxes: 2, Box: 1, Owns: []int{4, 5}}, secondAlive))
}

func TestAFolderIsJudgedAsMemoryIs(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+flatOut, 91)
	fromMemory, fromFolder := st.judge(), judgeFolders(t, save(t, st.run()))
	fromMemory.Timeline, fromFolder.Timeline = Timeline{}, Timeline{}
	if !reflect.DeepEqual(fromMemory, fromFolder) {
		t.Errorf("%s\nis not\n%s", fromFolder.Summary(), fromMemory.Summary())
	}
}

func TestBoxesAreMergedAndAMissingOneIsNamed(t *testing.T) {
	t.Parallel()
	first, second := twoBoxes(newStory(t, twoBridges+light, 1000), always)
	expect(t, judgeFolders(t, second, first, first), "", "")
	if result := judgeFolders(t, first); result.OK() || !slices.Equal(result.Boxes.Missing, []int{1}) {
		t.Error(result.Summary())
	}
	if _, err := Folders(second); err == nil || !strings.Contains(err.Error(), "missing: [0]") {
		t.Errorf("without the publisher's box: %v", err)
	}
	other, _ := twoBoxes(newStory(t, twoBridges+flatOut, 10), always)
	if _, err := Folders(other, second); err == nil || !strings.Contains(err.Error(), "different runs") {
		t.Errorf("with another run's box: %v", err)
	}
}

func TestWrongBytesOnAnotherBoxAreCaught(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 10s\nload: [{at: 0s, pps: 50}]", 1000)
	st.got[4][70].hash++
	st.got[5][70].hash++
	first, second := twoBoxes(st, always)
	expect(t, judgeFolders(t, first, second), "prefix", "nobody published")
}

func TestABoxThatDiesIsItsNodesCrashing(t *testing.T) {
	t.Parallel()
	// Its readers saved number 480, and its records lost all from 9 s.
	st := newStory(t, twoBridges+light, 1000)
	for node := 4; node < 6; node++ {
		later := slices.Clone(st.got[node][480:])
		st.stopAt(9*sec, node)
		st.got[node] = append(append(st.got[node], delivery{at: 15 * sec, notice: record.Reopened, seq: 480}), later...)
		st.retime(node, func(d delivery) time.Duration { return d.at })
	}
	first, second := twoBoxes(st, func(at time.Duration) bool { return at < 10*sec || at >= 15*sec })
	result := judgeFolders(t, first, second)
	expect(t, result, "", "")
	near(t, "judged from", result.Settled.FromS, 75, 0)
	if !strings.Contains(result.Summary(), "box 1 was down from 9 s to 15 s") {
		t.Error(result.Summary())
	}
}

func TestABoxThatIsBackAtOnceHasDiedThoughItsReadersHadSavedNothing(t *testing.T) {
	t.Parallel()
	for at, want := range map[time.Duration][2]string{2 * sec: {}, 0: {"admission", "refused, and yet delivered"}} { // at 0 it has only begun
		st := newStory(t, twoBridges+light, 1000)
		st.answers[50].Verdict = record.Refused // the offer that was taken has lost its row
		st.got[0] = slices.Insert(st.got[0], 0, delivery{at: at, notice: record.Reopened})
		st.retime(0, func(d delivery) time.Duration { return d.at })
		first, second := twoBoxes(st, always)
		expect(t, judgeFolders(t, first, second), want[0], want[1])
	}
}

func TestARealNetworkCutAndOverloadAreReported(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+light, 1000)
	first, second := twoBoxes(st, always)
	run, err := record.Load(first, second)
	if err != nil {
		t.Fatal(err)
	}
	run.Faults = []record.Fault{{At: 5 * sec, Box: 1, Kind: record.Unheard}, {At: 8 * sec, Box: 1, Kind: record.Heard}}
	run.Beats[41].Overloaded = true
	result, err := Judge(st.scenario, run)
	if err != nil {
		t.Fatal(err)
	}
	near(t, "judged from", result.Settled.FromS, 68, 0)
	near(t, "connected in the cut", float64(result.Timeline.Seconds[6].Connected), 3, 0)
	if !slices.Equal(result.Boxes.Overloaded, []int{1}) || len(result.Notes) != 2 {
		t.Error(result.Summary())
	}
}

// Whatever a broken node or a damaged file puts in the records, the checker must give an answer.
func TestScrambledRecordsNeverPanic(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	st := branched(t, "{at: 1s, do: promote}, {at: 0s, do: churn, for: 11s, share: 0.1}")
	st.scenario.Duration, st.end = 95*sec, 96*sec
	random := rand.New(rand.NewPCG(4, 5))
	for range 400 {
		run := st.run()
		for range 1 + random.IntN(6) {
			tables := reflect.ValueOf(run).Elem()
			if table := tables.Field(1 + random.IntN(tables.NumField()-1)); table.Len() > 0 {
				row := table.Index(random.IntN(table.Len()))
				switch cell := row.Field(random.IntN(row.NumField())); {
				case cell.CanUint():
					cell.SetUint([]uint64{0, 1, 7, 1 << 40, math.MaxUint64}[random.IntN(5)])
				case cell.CanInt():
					cell.SetInt([]int64{-1, 0, 3, int64(70 * sec), int64(-70 * sec)}[random.IntN(5)])
				case cell.Kind() == reflect.Slice:
					cell.SetBytes(binary.AppendUvarint(append(cell.Bytes(), 1), random.Uint64()|math.MaxUint64<<random.IntN(64)))
				}
			}
		}
		if result, err := Judge(st.scenario, run); err == nil {
			if _, err := json.Marshal(result); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestEditedRecordsDoNotPass(t *testing.T) {
	t.Parallel()
	for _, edit := range [][4]string{
		{"prefixes.csv", "\n5,3,244\n", "\n5,3,100\n", "node 3's prefix is 100"},
		{"accepted.csv", "\n3,0.04,0.04,0.06\n", "\n", "accepted.csv is cut short"},
		{"accepted.csv", "\n3,0.04,0.04,0.06\n", "\n2,0.02,0.02,0.04\n", "accepted.csv does not match"},
		{"beats.csv", "true\n", "false\n", "did not finish"},
		{"links.csv", "\n1,0,1,", "\n1,0,6,", "names node 6"},
		{"holds.csv", "\n0.5,0,1,", "\nsoon,0,1,", "holds.csv: line 2: t_s"},
	} {
		dir := save(t, newStory(t, twoBridges+"duration: 10s\nload: [{at: 0s, pps: 50}]", 1000).run())
		path := filepath.Join(dir, edit[0])
		text, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, bytes.Replace(text, []byte(edit[1]), []byte(edit[2]), 1), 0o644)
		}
		if err != nil {
			t.Fatal(err)
		}
		result, err := Folders(dir)
		if err == nil {
			err = result.Err()
		}
		if err == nil || !strings.Contains(err.Error(), edit[3]) {
			t.Errorf("%s: got %v, want %q", edit[0], err, edit[3])
		}
	}
}

func TestAFailedNodeFailsTheRun(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+light, 1000)
	run := st.run()
	run.Faults = []record.Fault{{At: sec, Node: 2, Kind: record.Failed, Note: "out of range"}}
	if result, err := Judge(st.scenario, run); err != nil || result.OK() {
		t.Error(err, result)
	}
}

func TestTheExampleScenariosParse(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no examples")
	}
	for _, path := range paths {
		if _, err := scenario.Read(path); err != nil {
			t.Error(err)
		}
	}
}
