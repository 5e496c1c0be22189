package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

// triesStory has node 4 send reports 1 to 3, at 10, 20 and 30 s, and the stream end with some copies of them.
type triesStory struct {
	// stream has a word for each copy: its report, and then + again, - superseded, ? may repeat, > passed, u unjudged or r a retry from 35 s.
	stream string
	// state is the place among those of the copy that an exact state ends with, from 1. With none there is no subject.
	state     int
	events    string
	urgent    bool
	bytes     [3]int
	replaced  uint64
	slowClock bool // since 25 s
	// hidden has when report 1 is hidden, and then when it is uncovered and hidden by turns. marked says that the state calls its value unjudged.
	hidden         []time.Duration
	marked         bool
	broken, phrase string
}

const (
	emptiedAt25    = "{at: 25s, do: restart, nodes: [4], disk: empty}"
	emptiedAt11    = "{at: 11s, do: restart, nodes: [4], disk: empty}"
	holeAt5        = "{at: 5s, do: corrupt, nodes: [0]}"
	holeAndEmptied = holeAt5 + "," + emptiedAt25
	splitAt5       = "{at: 5s, do: partition, nodes: [5]}, {at: 6s, do: heal}"
)

func TestStampedReportsCountOnceAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	playTries(t, map[string]triesStory{
		"right":                             {stream: "1 2 3"},
		"lost":                              {stream: "1 3", broken: "reports", phrase: "the stream lacks it"},
		"lost with a disk at once":          {stream: "2 3", events: emptiedAt11},
		"lost though a neighbour had it":    {stream: "1 3", events: "{at: 28s, do: restart, nodes: [4], disk: empty}", broken: "reports", phrase: "the stream lacks it"},
		"replaced by nothing":               {stream: "1 3", replaced: 2, broken: "reports", phrase: "nothing could replace it"},
		"twice":                             {stream: "1 2 3 2", events: holeAt5, broken: "reports", phrase: "in the stream twice"},
		"twice, and marked":                 {stream: "1 2 3 2?", events: holeAt5},
		"marked with no hole":               {stream: "1 2 3?", events: splitAt5, broken: "reports", phrase: "no post could have a hole"},
		"again with no subject":             {stream: "1 2 3 2+", events: emptiedAt25, broken: "reports", phrase: "no subject to take back"},
		"swapped":                           {stream: "1 3 2", events: splitAt5, broken: "reports", phrase: "after its report 3"},
		"passed, and marked":                {stream: "2> 3 1", events: splitAt5},
		"passed before the mark":            {stream: "2 3> 1", events: splitAt5, broken: "reports", phrase: "after its report 2"},
		"passed with no cause":              {stream: "1 3> 2", broken: "reports", phrase: "nothing had gone wrong"},
		"from before a lost disk":           {stream: "1 3 2>", events: emptiedAt25},
		"from before a lost disk, unmarked": {stream: "1 3 2", events: emptiedAt25, broken: "reports", phrase: "after its report 3"},
		"behind a forgotten retry":          {stream: "2r 1> 3", events: emptiedAt25},
		"behind a retry that it knew of":    {stream: "2r 1 3", events: splitAt5, broken: "reports", phrase: "after its report 2"},
		"swapped before a lost disk":        {stream: "2 1 3", events: emptiedAt25, broken: "reports", phrase: "after its report 2"},
		"a call before a picture":           {stream: "1 3 2", urgent: true, bytes: [3]int{9, 9000, 9}},
		"a picture before a call":           {stream: "1 3 2", urgent: true, bytes: [3]int{9, 9, 9000}, broken: "reports", phrase: "after its report 3"},
		"a call before the call it names":   {stream: "2 3 1", urgent: true, bytes: [3]int{9, 9000, 9}, broken: "reports", phrase: "after its report 2"},
	})
}

func TestACrewsSubjectHasItsLatestStampedReport(t *testing.T) {
	t.Parallel()
	playTries(t, map[string]triesStory{
		"right":                         {stream: "1 3 2-", state: 2},
		"replaced, and published":       {stream: "1 2 3", state: 3, replaced: 2},
		"replaced":                      {stream: "1 3", state: 2, replaced: 2},
		"replaced by one that is lost":  {stream: "1", state: 1, replaced: 2, broken: "reports", phrase: "its report 2 at"},
		"the last replaced":             {stream: "1 2", state: 2, replaced: 3, broken: "reports", phrase: "nothing could replace it"},
		"an urgent one replaced":        {stream: "1 3", state: 2, replaced: 2, urgent: true, broken: "reports", phrase: "nothing could replace it"},
		"a state that lags":             {stream: "1 2 3", state: 2, broken: "prefix", phrase: "not the fold of the log"},
		"an older one wins":             {stream: "1 3 2", state: 3, events: emptiedAt25, broken: "prefix", phrase: "replaced a later report"},
		"falsely superseded":            {stream: "1 2 3-", state: 2, broken: "prefix", phrase: "called superseded"},
		"unjudged, and older":           {stream: "1 3 2u", state: 2, events: splitAt5},
		"unjudged, older and held":      {stream: "1 3 2u", state: 3, events: splitAt5, broken: "prefix", phrase: "not the fold of the log"},
		"again with no retry":           {stream: "1 2 3 3+", state: 4, events: emptiedAt25, broken: "prefix", phrase: "no older one could have replaced it"},
		"a retry that was remembered":   {stream: "2 3 1r", state: 3, events: splitAt5, broken: "prefix", phrase: "replaced a later report"},
		"a retry with no first try":     {stream: "2 3 1r", state: 3, events: emptiedAt11},
		"a retry that a keeper undoes":  {stream: "2 3 1r 3+", state: 4, events: emptiedAt25},
		"a retry that it does not undo": {stream: "2 3 1r", state: 3, events: emptiedAt25, broken: "prefix", phrase: "ends at report 1"},
		"a retry that costs two copies": {stream: "2 3 1r 3+ 3+", state: 5, events: emptiedAt25, broken: "prefix", phrase: "no older one could have replaced it"},
		"a hidden first try":            {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, hidden: seconds(40), marked: true},
		"hidden, with a verdict":        {stream: "1 2 3 1r?", state: 4, events: holeAndEmptied, hidden: seconds(40), marked: true},
		"hidden, and put right":         {stream: "1 2 3 1r? 3+", state: 5, events: holeAndEmptied, hidden: seconds(40, 99)},
		"hidden, and just uncovered":    {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, hidden: seconds(40, 99), marked: true},
		"hidden again":                  {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, hidden: seconds(40, 50, 55), marked: true},
		"hidden, and long uncovered":    {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, hidden: seconds(40, 50), marked: true, broken: "prefix", phrase: "not the fold of the log"},
		"hidden, and unmarked":          {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, hidden: seconds(40), broken: "prefix", phrase: "not the fold of the log"},
		"hidden from a known retry":     {stream: "1 2 3 1ru?", state: 4, events: holeAt5, hidden: seconds(40), marked: true, broken: "prefix", phrase: "not the fold of the log"},
		"marked, and not hidden":        {stream: "1 2 3 1ru?", state: 4, events: holeAndEmptied, marked: true, broken: "prefix", phrase: "not the fold of the log"},
		"an old one behind a hidden":    {stream: "1 3 1r? 2", state: 4, events: holeAndEmptied, hidden: seconds(40), broken: "prefix", phrase: "replaced a later report"},
		"a slow clock, put right":       {stream: "1 2 3- 3+", state: 4, events: emptiedAt25, slowClock: true},
		"a slow clock, put right twice": {stream: "1 2 3- 3+ 3+", state: 5, events: emptiedAt25, slowClock: true, broken: "prefix", phrase: "no older one could have replaced it"},
		"a slow clock, not put right":   {stream: "1 2 3-", state: 2, events: emptiedAt25, slowClock: true, broken: "prefix", phrase: "ends at report 2"},
		"a slow clock and no lost disk": {stream: "1 2 3-", state: 2, events: splitAt5, slowClock: true, broken: "prefix", phrase: "called superseded"},
	})
}

func seconds(counts ...int) (all []time.Duration) {
	for _, count := range counts {
		all = append(all, time.Duration(count)*sec)
	}
	return all
}

func playTries(t *testing.T, stories map[string]triesStory) {
	for name, c := range stories {
		t.Run(name, func(t *testing.T) { c.play(t, func(*story) {}) })
	}
}

func (c triesStory) play(t *testing.T, change func(*story)) {
	st := newStory(t, twoBridges+"duration: 100s\nload: [{at: 0s, pps: 1}]\nevents: ["+c.events+"]", 100)
	copies, before := strings.Fields(c.stream), uint64(len(st.updates))
	for node, got := range st.got {
		for _, word := range copies {
			next := got[len(got)-1]
			next.seq, next.hash = next.seq+1, uint64(word[0]-'0')
			got = append(got, next)
		}
		st.got[node] = got
	}
	change(st)
	run := st.run()
	c.send(run)
	c.mark(run, copies, before)
	result, err := Judge(st.scenario, run)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, result, c.broken, c.phrase)
}

func (c triesStory) subject() string { return strings.Repeat("at", min(c.state, 1)) }

func (c triesStory) clockAt(at time.Duration) uint64 {
	if at += time.Hour; c.slowClock && at > time.Hour+25*sec {
		at -= time.Minute
	}
	return uint64(at.Milliseconds())
}

func (c triesStory) send(run *record.Run) {
	for id := uint64(1); id <= 3; id++ {
		at := time.Duration(id) * 10 * sec
		steps := []record.Report{
			{Step: record.ReportSent, Hash: id, Bytes: c.bytes[id-1], Subject: c.subject(), Urgent: c.urgent, Sent: c.clockAt(at)},
			{Step: record.ReportQueued},
		}
		if id == c.replaced {
			steps = append(steps, record.Report{Step: record.ReportReplaced})
		}
		if strings.Contains(c.stream, fmt.Sprint(id, "r")) {
			steps = append(steps, record.Report{At: 35 * sec, Step: record.ReportRetried, Sent: c.clockAt(35 * sec)})
		}
		for _, step := range steps {
			step.At, step.Node, step.ID = cmp.Or(step.At, at), 4, id
			run.Reports = append(run.Reports, step)
		}
		for disk := range 3 {
			run.Reports = append(run.Reports, record.Report{At: 40 * sec, Node: disk, Step: record.ReportSynced, Hash: id})
		}
	}
	for i, at := range c.hidden {
		run.Reports = append(run.Reports, record.Report{At: at, Step: []record.ReportStep{record.ReportHidden, record.ReportUncovered}[i%2], Hash: 1})
	}
	slices.SortStableFunc(run.Reports, func(a, b record.Report) int { return cmp.Compare(a.At, b.At) })
}

func (c triesStory) mark(run *record.Run, copies []string, before uint64) {
	for i := range run.Contents {
		content := &run.Contents[i]
		if content.Seq <= before {
			continue
		}
		has := func(mark string) bool { return strings.Contains(copies[content.Seq-before-1], mark) }
		content.Recovery = record.Recovery{Again: has("+"), Superseded: has("-"), MayRepeat: has("?"), Passed: has(">"), Unjudged: has("u")}
		if content.Sent = c.clockAt(time.Duration(content.Hash) * 10 * sec); has("r") {
			content.Sent = c.clockAt(35 * sec)
		}
		if content.Seq == before+uint64(c.state) {
			run.States = []record.State{{At: 101 * sec, Node: 1, Term: firstTerm, Seq: before + uint64(len(copies)), Values: 1, Sum: record.ValueHash(c.subject(), content.Seq, content.Hash)}}
			if c.marked {
				run.States[0].Unjudged = record.ValueName(run.States[0].Sum)
			}
		}
	}
}

func TestARetryInDoubtMustLeaveTheStateSoonAfterItsHoleIsFilled(t *testing.T) {
	retry := copyOf{report: &report{hidings: []record.Report{{At: 40 * sec, Step: record.ReportHidden}, {At: 50 * sec, Step: record.ReportUncovered}}}, isInDoubt: true}
	state := record.State{Unjudged: record.ValueName(record.ValueHash("", 0, 0))}
	for at, want := range map[time.Duration]bool{39 * sec: false, 40 * sec: true, 64 * sec: true, 65 * sec: false} {
		if retry.mayBeIn(state, at) != want {
			t.Errorf("at %v it may be there: %t", at, !want)
		}
	}
}
