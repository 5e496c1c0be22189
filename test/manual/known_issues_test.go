package manual

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"
	"testing"
)

const (
	countsLead  = "(#known-issues), by kind: "
	knownIssues = "\n## Known issues\n\n"
	noTest      = "no test yet"
)

var issueLine = regexp.MustCompile(`(?m)^- (.+) \(\[[^]]+\]\(journal/bugs/([\w-]+\.md)\)\)$`)

// withKnownIssues gives the README's last section a line for each open bug, and no other. It keeps the words of a line that is there.
func withKnownIssues(readme string, bugs []bug) string {
	top, section, _ := strings.Cut(readme, knownIssues)
	preface, _, _ := strings.Cut(section, "\n### ")
	words := map[string]string{}
	for _, line := range issueLine.FindAllStringSubmatch(section, -1) {
		words[line[2]] = line[1]
	}
	var counts []string
	var lists strings.Builder
	for _, kind := range kinds {
		var lines []string
		for _, b := range bugs {
			if b.state == "open" && b.kind == kind {
				test := path.Base(cmp.Or(testName.FindString(b.tests), noTest))
				lines = append(lines, fmt.Sprintf("- %s ([%s](journal/bugs/%s))\n", cmp.Or(words[b.file], b.title+"."), test, b.file))
			}
		}
		if name := kindWords[kind]; len(lines) > 0 {
			counts = append(counts, fmt.Sprint(name, " ", len(lines)))
			fmt.Fprintf(&lists, "\n### %s%s\n\n%s", strings.ToUpper(name[:1]), name[1:], strings.Join(lines, ""))
		}
	}
	before, rest, _ := strings.Cut(top, countsLead)
	_, after, _ := strings.Cut(rest, "\n")
	return before + countsLead + strings.Join(counts, ", ") + ".\n" + after + knownIssues + preface + lists.String()
}

func TestTheKnownIssuesFollowTheOpenEntries(t *testing.T) {
	got := withKnownIssues(countsLead+"hangs 2.\n"+knownIssues+"Each has a line.\n\n### Hangs\n\n"+
		"- It stops (at times). ([no test yet](journal/bugs/a.md))\n- Mended. ([TestB](journal/bugs/b.md))\n", []bug{
		{file: "a.md", title: "A", state: "open", kind: "loss", tests: "`test/open/x/a.py`"},
		{file: "b.md", title: "B", state: "fixed", kind: "hang", tests: "`TestB`"},
		{file: "c.md", title: "It is new", state: "open", kind: "loss", tests: noTest},
	})
	want := countsLead + "lost updates 2.\n" + knownIssues + "Each has a line.\n\n### Lost updates\n\n" +
		"- It stops (at times). ([a.py](journal/bugs/a.md))\n- It is new. ([no test yet](journal/bugs/c.md))\n"
	if got != want {
		t.Errorf("got:\n%s\nwant:\n%s", got, want)
	}
}
