package manual

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	outcomeLink = regexp.MustCompile("\\[(?:\\*\\*Open\\*\\*|Fixed|Fixed in part|No fix possible)\\]\\(([\\w-]+\\.md)\\): (?:`[^`]+`(?:, )?|" + noTest + ")+(?: \\([^)]+\\))?\\.")
	openCount   = regexp.MustCompile(`of which \d+ are open`)
)

// withOutcomes gives each link in the table the state and tests of its entry, and counts the open rows of each section.
func withOutcomes(page string, bugs []bug) string {
	entry := func(link string) bug {
		file := outcomeLink.FindStringSubmatch(link)[1]
		if at := slices.IndexFunc(bugs, func(b bug) bool { return b.file == file }); at >= 0 {
			return bugs[at]
		}
		return bug{file: file, state: "open"} // the test of links names it
	}
	var text strings.Builder
	var open []int
	for line := range strings.Lines(page) {
		words := map[string]string{"open": "**Open**", "fixed": "Fixed", "no fix possible": "No fix possible"}
		if strings.HasPrefix(line, "## ") {
			open = append(open, 0)
		} else if slices.ContainsFunc(outcomeLink.FindAllString(line, -1), func(link string) bool { return entry(link).state == "open" }) {
			words["fixed"] = "Fixed in part"
			open[len(open)-1]++
		}
		text.WriteString(outcomeLink.ReplaceAllStringFunc(line, func(link string) string {
			b, tests := entry(link), noTest
			if names := testName.FindAllString(b.tests, 2); names != nil {
				tests = "`" + strings.Join(names, "`, `") + "`"
			}
			return fmt.Sprintf("[%s](%s): %s.", words[b.state], b.file, tests)
		}))
	}
	return openCount.ReplaceAllStringFunc(text.String(), func(string) (count string) {
		count, open = fmt.Sprintf("of which %d are open", open[0]), open[1:]
		return count
	})
}

func TestARowIsOpenWhileAnyOfItsEntriesIs(t *testing.T) {
	got := withOutcomes("Two, of which 2 are open.\n## Rows\n| 1 | [**Open**](a.md): no test yet. |\n| 2 | [**Open**](a.md): no test yet. [Fixed](b.md): `TestTwo`, `TestThree`. |\n",
		[]bug{{file: "a.md", state: "fixed", tests: "`TestOne`"}, {file: "b.md", state: "open", tests: "`TestTwo`"}})
	want := "Two, of which 1 are open.\n## Rows\n| 1 | [Fixed](a.md): `TestOne`. |\n| 2 | [Fixed in part](a.md): `TestOne`. [**Open**](b.md): `TestTwo`. |\n"
	if got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}
