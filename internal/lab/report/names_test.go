package report

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
)

func TestThePageNamesAndMarksItsTabletsAndOpensAtTheFirstBreach(t *testing.T) {
	longtest.Only(t)
	dir := saved(t, `nodes: 5
names: [Town hall, Boat 1, node 4, "<b>Łódź</b>", O'Brien]
links: [[0,1,400],[0,2,400],[1,3,160],[2,3,40]]`)
	if result := read(t, dir, "result.json"); !strings.Contains(result, "Still cut off at the end: 1 tablet (O'Brien).") {
		t.Errorf("result.json does not use the names:\n%s", result)
	}
	tab := browsertest.Open(t, "file://"+filepath.Join(dir, "report.html"))
	tab.Await("Boat 1–<b>Łódź</b> (160), node 4–<b>Łódź</b> (40)", "Boat 1 got 0 packets/s from 60 s to 80 s", "The narrowest place")
	tab.Until(`document.querySelectorAll("#track i").length >= 2 && document.getElementById("now").textContent === "0 s"`)
	tab.Tap(`.findings [data-at="80"]`)
	tab.Until(`document.getElementById("now").textContent === "80 s"`)
	tab.Picture("report")
}

func TestThePostIsNeverTheFurthestBehind(t *testing.T) {
	longtest.Only(t)
	s := parse(t, "duration: 5s\nnodes: 3\nlinks: [[0,1,400],[0,2,400]]\nload: [{at: 0s, pps: 20}]")
	run, err := sim.New(s, sim.Options{StandIn: true})
	if err != nil {
		t.Fatal(err)
	}
	records, err := run.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	result, err := check.Judge(s, records)
	if err != nil {
		t.Fatal(err)
	}
	for _, frame := range result.Timeline.Frames {
		copy(frame.LagS, []float32{3, 1, 2})
	}
	dir := t.TempDir()
	if err := Save(dir, result); err != nil {
		t.Fatal(err)
	}
	browsertest.Open(t, "file://"+filepath.Join(dir, "report.html")).Await("Furthest behind: node 2, by 2 s")
}

func TestEveryLateTabletAndEveryAbsentOneCanBeFoundOnTheMap(t *testing.T) {
	longtest.Only(t)
	var links []string
	for node := 1; node <= 20; node++ {
		links = append(links, fmt.Sprintf("[%d,%d,400]", (node-1)/3, node))
	}
	s := parse(t, "duration: 95s\nnodes: 23\nload: [{at: 0s, pps: 5}]\nevents: [{at: 10s, do: crash, nodes: [20]}]\n"+
		"links: [[21,22,400],"+strings.Join(links, ",")+"]")
	freeze := func(at time.Duration, frozen bool) sim.Action {
		return sim.Action{At: at, Do: func(run *sim.Sim) {
			for node := 1; node < 20; node++ {
				run.FreezeReader(node, frozen)
			}
		}}
	}
	run, err := sim.New(s, sim.Options{StandIn: true, Actions: []sim.Action{freeze(75*time.Second, true), freeze(83*time.Second, false)}})
	if err != nil {
		t.Fatal(err)
	}
	records, err := run.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	records.Faults = nil // so the checker takes the frozen readers for late tablets
	result, err := check.Judge(s, records)
	dir := t.TempDir()
	if err == nil {
		err = Save(dir, result)
	}
	if err != nil {
		t.Fatal(err)
	}
	tab := browsertest.Open(t, "file://"+filepath.Join(dir, "report.html"))
	tab.Await("it was first 5 s behind at 80", "and 15 more, at 15 tablets", "Never attached to the post: 2 tablets (nodes 21, 22)",
		"Still down or paused at the end: 1 tablet (node 20), since 10 s", "(leaving out 2 down or cut off)",
		"Cut off, and getting nothing new: node 21, node 22. Down or paused: node 20.")
	tab.Until(`document.getElementById("now").textContent === "80 s"`)
	tab.Tap(".rest summary")
	tab.Until(`new Set([...document.querySelectorAll(".bad [data-node]")].filter(b => b.checkVisibility()).map(b => b.dataset.node)).size === 19`)
	tab.Tap(".verdict [data-at]")
	tab.Until(`document.getElementById("now").textContent === "10 s"`)
	tab.Tap(".rest [data-node]")
	tab.Until(`document.getElementById("now").textContent === "80 s"`)
	tab.Picture("findings")
}
