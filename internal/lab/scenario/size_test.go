package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestInputPastALimitIsRefusedInWords(t *testing.T) {
	const small = "duration: 1s\nnodes: 2\nlinks: [[0, 1, 40]]\n"
	many := func(item string, count int) string { return strings.Repeat(item+",", count) }
	for name, c := range map[string]struct{ text, cause string }{
		"aliases":                  {small + "events: [&e {at: 0s, do: crash, nodes: [" + many("1", 50_000) + "]}," + many("*e", 36_000) + "]", "aliases stand for"},
		"aliases of a long number": {small + "events: [{at: 0s, do: crash, nodes: [&n " + strings.Repeat("0", 100_000) + "," + many("*n", 36_000) + "]}]", "aliases stand for"},
		"an alias of itself":       {small + "events: &e [*e]", "inside its own anchor"},
		"values":                   {small + "events: [" + many("1", MaxValues) + "]", "at most 1000000 values"},
		"nodes":                    {"{duration: 1s, nodes: 100000, layout: {kind: line}}", "from 1 to 20000"},
		"a dense layout":           {"{duration: 1s, nodes: 20000, layout: {kind: even, width: 10, height: 10}}", "pairs of nodes"},
		"a dense spread":           {"{duration: 1s, nodes: 20000, layout: {kind: spread, width: 10, height: 10}}", "pairs of nodes"},
		"dense positions":          {"{duration: 1s, nodes: 20000, positions: [" + many("[0, 0]", 20_000) + "]}", "pairs of nodes"},
		"ranges":                   {small + "radio: {rate_by_range: [" + ranges(MaxRanges+1) + "]}", "at most 100"},
	} {
		if _, err := Parse([]byte(c.text)); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: got %v, want %q", name, err, c.cause)
		}
	}
}

func ranges(count int) (text string) {
	for i := range count {
		text += fmt.Sprintf("[%d, 40],", i)
	}
	return text
}

func TestAliasesWithinTheLimitAreRead(t *testing.T) {
	s, err := Parse([]byte("{duration: 1s, nodes: 3, links: [], events: [{at: 0s, do: crash, nodes: &n [1, 2]}, {at: 1s, do: restart, nodes: *n}]}"))
	if err != nil || len(s.Events[1].Nodes) != 2 {
		t.Errorf("read %+v, %v", s, err)
	}
}
