package align

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// spelt has a line for each letter, and an unreadable one for each question mark.
func spelt(letters string) (lines []Line) {
	for _, letter := range strings.ReplaceAll(letters, "?", string(rune(Unreadable))) {
		lines = append(lines, Line(letter))
	}
	return lines
}

// found gives each file's count, with any other that is possible after a question mark.
func found(published, files string, origin Origin) string {
	var log []File
	for file := range strings.FieldsSeq(files) {
		log = append(log, File{Lines: spelt(file), Origin: origin})
	}
	log[len(log)-1].Live = true
	var counts []string
	for _, m := range Find(spelt(published), 0, log) {
		if counts = append(counts, fmt.Sprint(m.Count)); m.Perhaps > m.Count {
			counts[len(counts)-1] += fmt.Sprint("?", m.Perhaps)
		}
	}
	return strings.Join(counts, " ")
}

func TestALogIsAlignedWithWhatWasPublished(t *testing.T) {
	for name, c := range map[string]struct{ published, files, want string }{
		"every file is kept":          {"abcd", "ab cde", "2 2"},
		"the oldest is deleted":       {"abcd", "cde f", "2 0"},
		"readings come again":         {"abaabb", "abba b", "3 0"},
		"all lines are alike":         {"aaa", "aa aa", "0?2 0?1"},
		"each file has a heading":     {"HabHcd", "Hcde Hf", "3 0"},
		"a heading came last":         {"HabHcdH", "He Hf", "1 0"},
		"headings were left out":      {"Habcdef", "Hcd Hef Hg", "3 3 0"},
		"counts rose with time":       {"HaHbHcHd", "Hd Hc Hb Ha e", "2 2 2 2 0"},
		"a line came late":            {"acb", "ab cd", "2 1"},
		"the log's end was lost":      {"abcdef", "cdx", "2"},
		"an older file has turned up": {"abaab", "bbb abaaba", "0 5"},
		"the readings go round":       {"abab", "bb ababa", "0 0?4"},
		"another log":                 {"abc", "xyz", "0"},
		"a hole in the stream":        {"a??d", "abcde", "4"},
		"a hole at its end":           {"ab???", "abcdef", "5"},
		"a hole at its start":         {"???de", "abcdef", "5"},
		"old readings are no proof":   {"abababc", "ab", "0"},
	} {
		if got := found(c.published, c.files, Unknown); got != c.want {
			t.Errorf("%s: %v are taken as published, and not %v", name, got, c.want)
		}
	}
}

func TestAPositionLeavesNoDoubtWhateverTheLines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := rapid.StringMatching(`([ab]{1,6} ){1,4}`).Draw(t, "files")
		lines := strings.ReplaceAll(files, " ", "")
		left := rapid.IntRange(0, len(lines)).Draw(t, "published")
		got, want := found(lines[:left], files, Proved), ""
		for file := range strings.FieldsSeq(files) {
			want, left = want+fmt.Sprint(" ", min(left, len(file))), max(left-len(file), 0)
		}
		if got != want[1:] {
			t.Fatalf("it is %s, and not%s", got, want)
		}
	})
}

func TestTheOverlapIsTheLongest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`(a{0,9}b?){0,5}`)
		published, log := text.Draw(t, "published"), text.Draw(t, "log")
		want := len(log)
		for !strings.HasSuffix(published, log[:want]) {
			want--
		}
		if got := scan(spelt(published), spelt(log)).atEnd; got != want {
			t.Fatalf("it is %d, and not %d", got, want)
		}
	})
}
