package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const withCells = `duration: 1s
nodes: 4
radio: {loss: 0.1, jitter: 3ms}
links: [[0, 1, 40, 300ms], [0, 2, 40, 1ms, 20ms]]
cells: [{nodes: [2, 1], pps: 900}, {nodes: [2, 3], pps: 500, queue: 9, group: {pps: 0, loss: 0.05, hold: 300ms, deaf: [3]}}]
events: [{at: 1s, do: link, a: 0, b: 1, pps: 9, latency: 1s, jitter: 2s}]
`

func TestCellsAndDelaysAreReadAndWritten(t *testing.T) {
	const ms = time.Millisecond
	s := parse(t, withCells)
	cells := []Cell{
		{[]int{1, 2}, Channel{PPS: 900, Queue: 100}, Group{PPS: 900, Loss: 0.1}},
		{[]int{2, 3}, Channel{PPS: 500, Queue: 9}, Group{Loss: 0.05, Hold: 300 * ms, Deaf: []int{3}}},
	}
	links := []Link{{0, 1, 40, &Delay{300 * ms, 3 * ms}}, {0, 2, 40, &Delay{ms, 20 * ms}}}
	if !reflect.DeepEqual(s.Cells, cells) || !reflect.DeepEqual(s.Links, links) || s.LeastLatency() != ms {
		t.Errorf("got %+v", s)
	}
	if again := parse(t, string(s.Encode())); !reflect.DeepEqual(again, s) {
		t.Errorf("encoded as\n%s", s.Encode())
	}
}

func TestMistakesInCellsAndDelaysAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"links: [], cells: [{nodes: [1, 1], pps: 9}]":                              "at least two nodes",
		"links: [], cells: [{nodes: [0, 1]}]":                                      `needs the key "pps"`,
		"links: [], cells: [{nodes: [0, 1], pps: 9, uplinks: true}]":               `unknown key "uplinks"`,
		"links: [], cells: [{nodes: [0, 1], pps: 9, group: {deaf: [2]}}]":          "node 2 is listed as deaf",
		"links: [], cells: [{nodes: [0, 1], pps: 9}, {nodes: [0, 1, 2], pps: 9}]":  "node 0 and node 1 share two cells",
		"links: [], cells: [{nodes: [0, 1], pps: 9}], radio: {channel: {pps: 90}}": "cannot be given with radio.channel",
		"links: [[0, 1, 9, 300]]":                                                  "latency must be a time with its unit",
		"links: [[0, 1, 9, 1s, 1s, 1s]]":                                           "latency, jitter], not a list of 6",
	} {
		if _, err := Parse([]byte("{duration: 1s, nodes: 3, " + text + "}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}
