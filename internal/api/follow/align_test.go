package follow

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tidecast/internal/api/apiwire"
)

// spelt has a line for each letter, and an unreadable one for each question mark.
func spelt(letters string) (lines []fingerprint) {
	for _, letter := range strings.ReplaceAll(letters, "?", string(rune(apiwire.Unreadable))) {
		lines = append(lines, fingerprint(letter))
	}
	return lines
}

func TestALogIsAlignedWithWhatWasPublished(t *testing.T) {
	for name, c := range map[string]struct {
		published, files string
		want             []int
	}{
		"every file is kept":          {"abcd", "ab cde", []int{2, 2}},
		"the oldest is deleted":       {"abcd", "cde f", []int{2, 0}},
		"readings come again":         {"abaabb", "abba b", []int{3, 0}},
		"all lines are alike":         {"aaa", "aa aa", []int{2, 1}},
		"each file has a heading":     {"HabHcd", "Hcde Hf", []int{3, 0}},
		"counts rose with time":       {"HaHbHcHd", "Hd Hc Hb Ha e", []int{2, 2, 2, 2, 0}},
		"a line came late":            {"acb", "ab cd", []int{2, 1}},
		"the log's end was lost":      {"abcdef", "cdx", []int{2}},
		"an older file has turned up": {"abab", "bb ababa", []int{0, 4}},
		"another log":                 {"abc", "xyz", []int{0}},
		"a hole in the stream":        {"a??d", "abcde", []int{4}},
		"old readings are no proof":   {"abababc", "ab", []int{0}},
	} {
		var files [][]fingerprint
		for file := range strings.FieldsSeq(c.files) {
			files = append(files, spelt(file))
		}
		if got := align(spelt(c.published), files); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are taken as published, and not %v", name, got, c.want)
		}
	}
}

func TestTheOverlapIsTheLongest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`(a{0,9}b?){0,5}`)
		published, log := text.Draw(t, "published"), text.Draw(t, "log")
		want := len(log)
		for !strings.HasSuffix(published, log[:want]) {
			want--
		}
		if got := overlap(spelt(published), spelt(log)); got != want {
			t.Fatalf("it is %d, and not %d", got, want)
		}
	})
}
