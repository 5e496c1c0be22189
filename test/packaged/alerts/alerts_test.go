package alerts

import (
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/calls"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/meshtest"
)

const rulesFile = "../../../packaging/alerts.yml"

var needPromtool = flag.Bool("promtool", false, "fail, and do not skip, where promtool (Debian's prometheus package) is missing")

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil && !*needPromtool {
		t.Skip(err)
	}
	cmd := exec.CommandContext(t.Context(), "promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", args, err, said)
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func scrape(t *testing.T, node *meshtest.Node) string {
	answer, err := http.Get("http://" + node.HTTP + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEachAlertFiresInItsStoryAndInNoOther(t *testing.T) {
	const stories = "testdata/stories.yml"
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(read(t, rulesFile), -1) {
		if !strings.Contains(read(t, stories), alert[1]) {
			t.Errorf("no story fires %s", alert[1])
		}
	}
	promtool(t, "", "test", "rules", stories)
}

func TestAPostExportsAllThatTheRulesRead(t *testing.T) {
	mesh := meshtest.New(t, 4)
	post := mesh.Nodes[0]
	post.Equip = func(s *httpapi.Server) { s.Calls = calls.New(post.Node).Standing }
	for i := range 3 {
		mesh.StartNode(i)
	}
	var metrics string
	post.Await("two reports", func(tidecast.Status) bool {
		metrics = scrape(t, post)
		return strings.Contains(metrics, `tidecast_tablets{state="current"} 2`) && strings.Contains(metrics, "tidecast_calls_in_doubt 0")
	})
	wanted := regexp.MustCompile(`tidecast_\w+`).FindAllString(read(t, rulesFile), -1)
	wanted = append(wanted, `tidecast_tablets{state="unheard"} 1`, `tidecast_tablets{state="silent"} 0`,
		`tidecast_tablet_info{state="unheard",tablet="tablet-3"} 1`, `tidecast_tablet_disk_free_bytes{tablet="tablet-1"}`)
	for _, name := range wanted {
		if !regexp.MustCompile(`\n` + regexp.QuoteMeta(name) + `[ {\n]`).MatchString(metrics) {
			t.Errorf("the post does not export %s", name)
		}
	}
	promtool(t, metrics, "check", "metrics")
}
