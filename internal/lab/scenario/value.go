package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// value is a place in the file. Reading it never fails: the first mistake is kept in err, and later
// reads give harmless results.
type value struct {
	node *yaml.Node // nil where a key is absent
	name string
	err  *error
}

func (v value) present() bool { return v.node != nil && *v.err == nil }

func (v value) fail(format string, args ...any) {
	if v.present() {
		*v.err = fmt.Errorf("line %d: %s", v.node.Line, fmt.Sprintf(format, args...))
	}
}

func (v value) mustBe(what string) {
	if !v.present() {
		return
	}
	found := strconv.Quote(v.node.Value)
	switch v.node.Kind {
	case yaml.SequenceNode:
		found = fmt.Sprintf("a list of %d", len(v.node.Content))
	case yaml.MappingNode:
		found = "a mapping"
	}
	v.fail("%s must be %s, not %.60s", v.name, what, found)
}

func (v value) child(node *yaml.Node, name string) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	for i := 0; node.Kind == yaml.MappingNode && i < len(node.Content); i += 2 {
		if key := node.Content[i]; key.Value == "<<" {
			value{key, name, v.err}.fail("YAML's merge key << is not read; write out the keys of %s", name)
		}
	}
	return value{node, name, v.err}
}

// key returns the value under a key of a mapping. A key with nothing after it counts as absent.
func (v value) key(name string) value {
	if v.present() && v.node.Kind == yaml.MappingNode {
		for pair := range slices.Chunk(v.node.Content, 2) {
			if pair[0].Value == name && pair[1].ShortTag() != "!!null" {
				return v.child(pair[1], name)
			}
		}
	}
	return value{nil, name, v.err}
}

func (v value) required(name string) value {
	found := v.key(name)
	if found.node == nil {
		v.fail("%s needs the key %q", v.name, name)
	}
	return found
}

// allow checks that v is a mapping with no other keys than these, and none twice.
func (v value) allow(keys ...string) {
	if !v.present() {
		return
	}
	if v.node.Kind != yaml.MappingNode {
		v.mustBe("a mapping with the keys " + strings.Join(keys, ", "))
		return
	}
	var seen []string
	for pair := range slices.Chunk(v.node.Content, 2) {
		key := v.child(pair[0], "")
		if !slices.Contains(keys, pair[0].Value) {
			key.fail("unknown key %.60q in %s, which takes %s", pair[0].Value, v.name, strings.Join(keys, ", "))
			return
		}
		if slices.Contains(seen, pair[0].Value) {
			key.fail("the key %q appears twice in %s", pair[0].Value, v.name)
		}
		seen = append(seen, pair[0].Value)
	}
}

// list returns the items of a list, each called itemName.
func (v value) list(itemName string) []value {
	if !v.present() {
		return nil
	}
	if v.node.Kind != yaml.SequenceNode {
		v.mustBe("a list")
		return nil
	}
	items := make([]value, len(v.node.Content))
	for i, node := range v.node.Content {
		items[i] = v.child(node, itemName)
	}
	return items
}

// tuple returns one value for each name, from a list of exactly that length.
func (v value) tuple(names ...string) []value {
	if v.present() && (v.node.Kind != yaml.SequenceNode || len(v.node.Content) != len(names)) {
		v.mustBe("[" + strings.Join(names, ", ") + "]")
	}
	items := make([]value, len(names))
	for i, name := range names {
		items[i] = value{nil, name, v.err}
		if v.present() {
			items[i] = v.child(v.node.Content[i], name)
		}
	}
	return items
}

func (v value) text(fallback string) string {
	if v.present() && v.node.Kind != yaml.ScalarNode {
		v.mustBe("text")
	}
	if !v.present() {
		return fallback
	}
	return v.node.Value
}

// scalar parses the text itself, since YAML would read 010 as eight.
func scalar[T any](v value, fallback T, what func() string, parse func(string) (T, bool)) T {
	if !v.present() {
		return fallback
	}
	parsed, ok := parse(v.node.Value)
	if !ok || v.node.Kind != yaml.ScalarNode {
		v.mustBe(what())
		return fallback
	}
	return parsed
}

func (v value) number(fallback, least, most float64) float64 {
	what := func() string { return "a number from " + decimal(least) + " to " + decimal(most) }
	return scalar(v, fallback, what, func(text string) (float64, bool) {
		n, err := strconv.ParseFloat(text, 64)
		return n, err == nil && n >= least && n <= most
	})
}

func (v value) whole(fallback, least, most int) int {
	what := func() string { return fmt.Sprintf("a whole number from %d to %d", least, most) }
	return scalar(v, fallback, what, func(text string) (int, bool) {
		n, err := strconv.ParseFloat(text, 64)
		return int(n), err == nil && n == math.Trunc(n) && n >= float64(least) && n <= float64(most)
	})
}

func (v value) truth(fallback bool) bool {
	return scalar(v, fallback, func() string { return "true or false" }, func(text string) (bool, bool) {
		return strings.EqualFold(text, "true"), strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
	})
}

func (v value) seed() uint64 {
	return scalar(v, 0, func() string { return "a whole number" }, func(text string) (uint64, bool) {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil {
			return uint64(n), true
		}
		n, err := strconv.ParseUint(text, 10, 64)
		return n, err == nil
	})
}

func (v value) duration(fallback time.Duration) time.Duration {
	what := func() string { return "a time with its unit, such as 90s or 2ms, from 0s to a year" }
	return scalar(v, fallback, what, func(text string) (time.Duration, bool) {
		d, err := time.ParseDuration(text)
		return d, err == nil && d >= 0 && d <= MaxTime
	})
}

// rate reads packets a second, where 0 means none.
func (v value) rate() float64 {
	pps := v.number(0, 0, MaxPPS)
	if pps > 0 && pps < MinPPS {
		v.mustBe("0 or at least " + decimal(MinPPS))
	}
	return pps
}

func (v value) point() Point {
	xy := v.tuple("x", "y")
	return Point{xy[0].number(0, -MaxMetres, MaxMetres), xy[1].number(0, -MaxMetres, MaxMetres)}
}

func decimal(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
