package manual

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var bugsFlag = flag.String("bugs", "", "check: hold journal/bugs to its tests, the known issues and the limits; index: first write the known issues and the index")

const (
	// bugIndex is written on demand, and git ignores it.
	bugIndex    = "journal/bugs/README.md"
	bugOutcomes = "journal/bugs/outcomes.md"
	noTest      = "no test yet"
)

var (
	bugHead  = regexp.MustCompile(`^# (.+)\n+- State: (fixed|open|no fix possible)\b.*\n- Kind: (\w+).*\n- Case: (.+)\n- Found by: .+\n- Test: (.+)\n(?:- Now tested by: (.+)\n)?`)
	testName = regexp.MustCompile(`\bTest[A-Z]\w+|test/(?:open|record|restaged)/[\w/-]+\.py`)
	testFunc = regexp.MustCompile(`(?m)^func (Test\w+)`)
	// kinds are in order of harm.
	kinds     = []string{"loss", "security", "wrong", "crash", "hang", "promise"}
	kindWords = map[string]string{
		"loss": "lost updates", "security": "security", "wrong": "wrong answers", "crash": "crashes", "hang": "hangs", "promise": "other missed promises",
	}
)

type bug struct {
	file, title, state, kind string
	// tests must exist. Those that a fixed bug's entry names first may have gone with their mechanism, if it says what tests the story now.
	tests  string
	upheld bool
}

func readBugs(t *testing.T, top fs.FS) (bugs []bug) {
	names, _ := fs.Glob(top, "journal/bugs/*.md") // the pattern is sound
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == bugIndex || name == bugOutcomes }) {
		text, err := fs.ReadFile(top, name)
		head := bugHead.FindStringSubmatch(string(text))
		if head == nil || !slices.Contains(kinds, head[3]) {
			t.Errorf("%s does not start with its title, state, kind, case, finder and test: %v", name, err)
			continue
		}
		tests := head[5]
		if head[2] == "fixed" {
			tests = cmp.Or(head[6], tests)
		}
		bugs = append(bugs, bug{path.Base(name), head[1], head[2], head[3], tests, strings.Contains(string(text), "A second reader upholds this")})
	}
	return bugs
}

func indexOfBugs(bugs []bug) string {
	var text strings.Builder
	text.WriteString("# Bugs\n\nEach entry says who found a bug, how it showed, what caused it, what was tried, which test shows it, and what the fix cost.\n" +
		"`go test ./test/manual -run Bugs -bugs index` writes this page. [The outcomes](outcomes.md) are listed by case too.\n")
	for _, state := range []string{"open", "no fix possible", "fixed"} {
		some := slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return b.state != state })
		slices.SortStableFunc(some, func(a, b bug) int { return cmp.Compare(slices.Index(kinds, a.kind), slices.Index(kinds, b.kind)) })
		fmt.Fprintf(&text, "\n## %s%s: %d\n\n| Kind | Bug |\n| --- | --- |\n", strings.ToUpper(state[:1]), state[1:], len(some))
		for _, b := range some {
			fmt.Fprintf(&text, "| %s | [%s](%s) |\n", b.kind, strings.ReplaceAll(b.title, "|", `\|`), b.file)
		}
	}
	return text.String()
}

// testsIn lists the names of the Go tests, and the paths of the scripts.
func testsIn(t *testing.T, top fs.FS) map[string]bool {
	found := map[string]bool{}
	err := fs.WalkDir(top, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "node_modules"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if found[name] = true; err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(top, name)
		for _, match := range testFunc.FindAllSubmatch(text, -1) {
			found[string(match[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// limitsIn joins the sections of that name in the operator's pages.
func limitsIn(t *testing.T, top fs.FS) string {
	var limits strings.Builder
	pages, _ := fs.Glob(top, "docs/operating/*.md") // the pattern is sound
	for _, page := range pages {
		text, err := fs.ReadFile(top, page)
		if err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut(string(text), "\n## Limits\n")
		section, _, _ := strings.Cut(rest, "\n## ")
		limits.WriteString(section)
	}
	return limits.String()
}

func TestBugsAreIndexedTestedAndOwnedUpTo(t *testing.T) {
	if *bugsFlag == "" {
		t.Skip("pass -bugs check")
	}
	top := os.DirFS("../..")
	bugs, exists := readBugs(t, top), testsIn(t, top)
	write := func(name, text string) {
		if *bugsFlag == "index" {
			if err := os.WriteFile("../../"+name, []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
	write(bugIndex, indexOfBugs(bugs))
	oldPage, _ := fs.ReadFile(top, knownIssuesPage) // both are read again below
	oldReadme, _ := fs.ReadFile(top, "README.md")
	page, readme := withKnownIssues(string(oldPage), string(oldReadme), bugs)
	for name, want := range map[string]string{knownIssuesPage: page, "README.md": readme} {
		write(name, want)
		if text, err := fs.ReadFile(top, name); string(text) != want {
			t.Errorf("%s is out of date, so run this test with -bugs index: %v", name, err)
		}
	}
	limits := limitsIn(t, top)
	for _, b := range bugs {
		tests := testName.FindAllString(b.tests, -1)
		for _, test := range tests {
			if !exists[test] {
				t.Errorf("%s names %s, which does not exist. A fixed bug may add a line \"- Now tested by:\" under its test", b.file, test)
			}
		}
		switch {
		case len(tests) == 0 && (b.state != "open" || b.tests != noTest):
			t.Errorf("%s names no test", b.file)
		case b.state == "no fix possible" && !b.upheld:
			t.Errorf("%s is open until a second reader upholds that no fix is possible", b.file)
		case b.state == "no fix possible" && !strings.Contains(limits, "/journal/bugs/"+b.file+")"):
			t.Errorf("%s has no fix, and no page of the manual links it from its limits", b.file)
		}
	}
}

func TestOnlyAFixedBugMayOutliveItsTest(t *testing.T) {
	entry := func(state string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("# It stops\n- State: " + state + "\n- Kind: hang\n- Case: none\n- Found by: a test\n- Test: `TestGone`\n- Now tested by: `TestStory`\n")}
	}
	bugs := readBugs(t, fstest.MapFS{"journal/bugs/a.md": entry("fixed"), "journal/bugs/b.md": entry("open")})
	if len(bugs) != 2 || bugs[0].tests != "`TestStory`" || bugs[1].tests != "`TestGone`" {
		t.Errorf("got %+v", bugs)
	}
}
