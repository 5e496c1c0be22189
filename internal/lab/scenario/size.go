package scenario

import (
	"fmt"

	"go.yaml.in/yaml/v4"
)

// valueBytes is how much of a long text counts as one value, since reading it takes time too.
const valueBytes = 32

// checkLength refuses a text before it is parsed, which takes some 200 bytes a value.
// Every value follows one of the marks that it counts.
func checkLength(text []byte) error {
	if len(text) > MaxFileBytes {
		return fmt.Errorf("a scenario is at most %d MiB", MaxFileBytes>>20)
	}
	marks := 0
	for i, b := range text {
		if b == ',' || b == ':' || b == '[' || b == '{' || b == '?' || b == '-' && (i+1 == len(text) || text[i+1] <= ' ' || text[i+1] == '-') {
			marks++
		}
	}
	if marks > MaxValues {
		return fmt.Errorf("a scenario holds at most %d values, and this one has about %d", MaxValues, marks)
	}
	return nil
}

// checkAliases refuses a document that is too large with its aliases written out, without writing them out.
func checkAliases(root *yaml.Node) (err error) {
	anchors, total := map[*yaml.Node]int{}, 0
	var count func(node *yaml.Node)
	count = func(node *yaml.Node) {
		before := total
		if node.Kind != yaml.AliasNode {
			total += 1 + len(node.Value)/valueBytes
		} else if size, done := anchors[node.Alias]; done {
			total += size
		} else {
			err = fmt.Errorf("line %d: the alias *%.60s is inside its own anchor", node.Line, node.Value)
		}
		if total > MaxValues {
			err = fmt.Errorf("line %d: a scenario holds at most %d values, counting those that its aliases stand for", node.Line, MaxValues)
		}
		for i := 0; i < len(node.Content) && err == nil; i++ {
			count(node.Content[i])
		}
		if node.Anchor != "" {
			anchors[node] = total - before
		}
	}
	count(root)
	return err
}
