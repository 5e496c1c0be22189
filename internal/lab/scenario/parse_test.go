package scenario

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"
)

const everyKey = `name: every key
seed: 7
duration: 3m
nodes: 3
radio: {max_links: 2, latency: 1ms, jitter: 3ms, loss: 0.25, byte_share: 0.5, channel: {pps: 900, queue: 50, uplinks: true}, connect_time: 1s, rate_by_range: [[10, 100], [20, 50]]}
disk: {sync_time: 9ms, capacity_mb: 1.5}
positions: [[0, 0], [5, -5], [15.5, 0]]
load:
  - {at: 0s, pps: 010}
  - {at: 9s, pps: max, bytes: [10, 2000]}
events:
  - {at: 9s, do: heal}
  - {at: 1s, do: link, a: 1, b: 2, pps: 40, loss: 0}
  - {at: 1s, do: move, nodes: [2, 1, 2], by: [3, 4], speed: 1.4}
  - {at: 2s, do: churn, for: 5s, share: 0.05}
  - {at: 3s, do: partition, nodes: [1]}
  - {at: 4s, do: snapshot, nodes: [1]}
  - {at: 4s, do: crash, nodes: [1]}
  - {at: 4s, do: power_loss, nodes: [2]}
  - {at: 5s, do: restart, nodes: [1], disk: old}
  - {at: 5s, do: restart, nodes: [2]}
  - {at: 6s, do: corrupt, nodes: [0]}
  - {at: 7s, do: promote, spare: 0}
  - {at: 8s, do: pause, nodes: [0]}
  - {at: 8s, do: resume, nodes: [0]}
`

const least = "duration: 1s\nnodes: 2\nlinks: [[0, 1, 40]]\n"

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryKeyIsRead(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	want := &Scenario{
		Name: "every key", Seed: 7, Duration: 180 * s, Nodes: 3,
		Radio: Radio{MaxLinks: 2, Latency: ms, Jitter: 3 * ms, Loss: 0.25, LossBurst: 1, ByteShare: 0.5, Channel: Channel{PPS: 900, Queue: 50, Uplinks: true}, ConnectTime: s,
			RateByRange: []RangeRate{{10, 100}, {20, 50}}},
		Disk:      Disk{9 * ms, 1.5},
		Positions: []Point{{0, 0}, {5, -5}, {15.5, 0}},
		Load:      []Load{{0, 10, false, nil, 1024, 1024, Subjects{}}, {9 * s, 0, true, nil, 10, 2000, Subjects{}}},
		Events: []Event{
			{At: s, Do: SetLink, A: 1, B: 2, PPS: 40, Loss: new(0.0)},
			{At: s, Do: Move, Nodes: []int{1, 2}, By: Point{3, 4}, Speed: 1.4},
			{At: 2 * s, Do: Churn, For: 5 * s, Share: 0.05},
			{At: 3 * s, Do: Partition, Nodes: []int{1}},
			{At: 4 * s, Do: Snapshot, Nodes: []int{1}},
			{At: 4 * s, Do: Crash, Nodes: []int{1}},
			{At: 4 * s, Do: PowerLoss, Nodes: []int{2}},
			{At: 5 * s, Do: Restart, Nodes: []int{1}, Disk: DiskOld},
			{At: 5 * s, Do: Restart, Nodes: []int{2}, Disk: DiskKept},
			{At: 6 * s, Do: Corrupt, Nodes: []int{0}},
			{At: 7 * s, Do: Promote, Spare: new(0)},
			{At: 8 * s, Do: Pause, Nodes: []int{0}},
			{At: 8 * s, Do: Resume, Nodes: []int{0}},
			{At: 9 * s, Do: Heal},
		},
	}
	if got := parse(t, everyKey); !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%+v\nwant\n%+v", got, want)
	}
}

func TestFilesAsPeopleSaveThemReadTheSame(t *testing.T) {
	want := parse(t, least)
	utf16 := "\xff\xfe"
	for _, r := range least {
		utf16 += string(r) + "\x00"
	}
	for name, text := range map[string]string{
		"byte-order mark": "\ufeff" + least,
		"CRLF":            strings.ReplaceAll(least, "\n", "\r\n"),
		"no-break spaces": strings.ReplaceAll(least, " ", "\u00a0"),
		"UTF-16":          utf16,
		"document marks":  "---\n" + least + "...\n",
		"trailing marker": least + "---\n",
		"empty keys":      least + "events:\nradio:\nload: []\n",
		"tabbed JSON":     "{\n\t\"duration\": \"1s\",\n\t\"nodes\": 2.0,\n\t\"links\": [[0, 1, 4e1]]\n}",
		"alias":           "duration: 1s\nnodes: 2\nseed: &zero 0\nlinks: [[*zero, 1, 40]]",
	} {
		if got, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestJSONFromOtherProgramsIsRead(t *testing.T) {
	s := parse(t, `{"name": "\ud83c\udf0a", "duration": "1s", "nodes": 2, "layout": {"kind": "line", "pps": "50.5"}}`)
	if s.Name != "🌊" || s.Links[0].PPS != 50.5 {
		t.Errorf("got %+v", s)
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	event := func(text string) string { return least + "events:\n  - " + text }
	for text, want := range map[string]string{
		"":                                   `line 1: .*empty`,
		"```yaml\n" + least:                  "line 1: .*```yaml",
		"- 1":                                `line 1: the scenario must be a mapping`,
		least + "# caf\xe9":                  `line 4 is not UTF-8`,
		least + "load: [{pps: 5}, {pps: 7}]": `line 4: .*needs the key "at"`,
		event("&a {at: 1s, do: heal}\n  - {<<: *a, at: 2s}"): `line 6: YAML's merge key <<`,
		least + "speed: 3":            `line 4: unknown key "speed" in the scenario`,
		least + "nodes: 3":            `line 4: the key "nodes" appears twice`,
		least + "---\n" + least:       `line \d: a second scenario`,
		least + "radio:\n  los: 1":    `line 5: unknown key "los" in radio, which takes .*loss`,
		least + "radio: {loss: 5}":    `line 4: loss must be a number from 0 to 1, not "5"`,
		least + "radio: {loss: .nan}": `line 4: loss must be`,
		least + "radio: {latency: 2}": `line 4: latency must be a time with its unit`,
		least + "radio: {loss: 0":     `line \d: `,
		least + "positions: []":       `line 4: positions cannot be given with links`,

		least + "radio: {rate_by_range: [[9, 1], [8, 1]]}":       `line 4: .*must increase`,
		least + "load: [{pps: fast}]":                            `line 4: pps, unless it is max, must be a number`,
		least + "load: [{pps: 1, bytes: [9, 8]}]":                `line 4: most bytes must be a whole number from 9`,
		least + "load: [{pps: 1, bytes: 2000000}]":               `line 4: bytes must be a whole number from 1 to 1048576`,
		least + "load: [{at: 2s, pps: 1}, {pps: 1}]":             `line 4: .*order of time`,
		"nodes: 2\nlinks: []":                                    `line 1: the scenario needs the key "duration"`,
		"duration: 1s\nnodes: 2":                                 `line 1: .*one of links, positions or layout`,
		"duration: 1s\nnodes: 1e9\nlinks: []":                    `line 2: nodes must be a whole number from 1 to 20000`,
		"duration: 1s\nnodes: 2\nlinks:\n- [0, 2, 9]":            `line 4: node b must be a whole number from 0 to 1`,
		"duration: 1s\nnodes: 2\nlinks:\n- [0, 1]":               `line 4: .*\[node a, node b, pps\], not a list of 2`,
		"duration: 1s\nnodes: 2\nlinks:\n- [1, 1, 9]":            `line 4: node 1 is linked to itself`,
		"duration: 1s\nnodes: 2\nlinks: [[0, 1, 9], [1, 0, 9]]":  `line 3: .*listed twice`,
		"duration: 1s\nnodes: 2\npositions: [[0, 0]]":            `line 3: there are 1 positions for 2 nodes`,
		"duration: 1s\nnodes: 2\nlayout: {kind: moon}":           `line 3: layout: .*kind`,
		"duration: 1s\nnodes: 2\nlayout: {kind: line, pps: n/a}": `line 3: pps must be a number`,
		"duration: 1s\nnodes: 2\nlayout:\n kind: even\n wide: 1": `line 5: .*wide`,

		event("{at: 1s, do: explode}"): `line 5: do must be one of churn, `,
		event("crash"):                 `line 5: an event must be a mapping`,
		event("{do: heal}"):            `line 5: the heal event needs the key "at"`,
		event("{at: 1s, do: crash, nodes: [1], disk: empty}"):         `line 5: unknown key "disk" in the crash event`,
		event("{at: 1s, do: crash, nodes: 1}"):                        `line 5: nodes must be a list`,
		event("{at: 1s, do: restart, nodes: [1], disk: new}"):         `line 5: disk must be kept, empty or old`,
		event("{at: 1s, do: restart, nodes: [1], disk: old}"):         `line 5: .*no snapshot`,
		event("{at: 1s, do: move, nodes: [1], by: [1, 1], speed: 1}"): `line 5: move needs positions`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !regexp.MustCompile("^"+want).MatchString(err.Error()) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(everyKey))
	f.Add([]byte(least))
	f.Add([]byte(withCells))
	f.Add([]byte("duration: 1s\nnodes: 9\nlayout: {kind: river}"))
	f.Add([]byte("duration: 1s\nnodes: 2\nlinks: &a [*a]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		s.Layout = nil
		if again, err := Parse(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
			t.Errorf("encoded as\n%s\nwhich reads as %+v, %v", s.Encode(), again, err)
		}
	})
}
