package drill

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func page(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("../../../docs/operating/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// fenced lists the lines of a page's blocks in one language.
func fenced(page, language string) (lines []string) {
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(strings.TrimSpace(block[1])) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines
}

// The drill is run on real processes, so what the runbook shares with it is known to work.
func TestTheDrillHasEveryCommandAndOutputOfTheRunbook(t *testing.T) {
	runbook, drill := page(t, "runbook.md"), page(t, "drill.md")
	onOneMachine := strings.NewReplacer("sudo ", "", "/var/lib/tidecast", `site/\S+`, "/media/", "", " 41", ` \$order`, `10\.0\.0`, `\$net`)
	ofTheSystem := regexp.MustCompile(`^sudo (systemctl|apt|cp) `)
	for _, language := range []string{"sh", "text"} {
		lines, drilled := fenced(runbook, language), strings.Join(fenced(drill, language), "\n")
		if len(lines) == 0 {
			t.Errorf("the runbook has no %s blocks", language)
		}
		for _, line := range lines {
			same := regexp.MustCompile("(?m)^" + onOneMachine.Replace(regexp.QuoteMeta(line)) + "( >.*)?$")
			if !ofTheSystem.MatchString(line) && !same.MatchString(drilled) {
				t.Errorf("the drill lacks: %s", line)
			}
		}
	}
}
