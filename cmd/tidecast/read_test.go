package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/meshtest"
)

func run(t *testing.T, args ...string) (out, notices string, err error) {
	var stdout, stderr strings.Builder
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	err = root.ExecuteContext(meshtest.Context(t))
	return stdout.String(), stderr.String(), err
}

func TestReadNeedsNoNodeAndNoKey(t *testing.T) {
	t.Parallel()
	mesh, export, began := meshtest.Start(t, 3), filepath.Join(t.TempDir(), "stick"), time.Now()
	post := mesh.Nodes[0]
	use(t, post, newPublishCommand(), "", "1\n", "gauge 3.1")
	use(t, post, newPublishCommand(), "", "2\n", "--urgent", "leave\tnow")
	var live apiwire.Update
	if err := json.Unmarshal([]byte(use(t, mesh.Nodes[1], newSubscribeCommand(), "", `"urgent":true`, "--json", "--from=2", "--count=1")), &live); err != nil {
		t.Fatal(err)
	}
	slack := time.Second
	if os.Getenv("TIDECAST_WILD_CLOCK") != "" { // test/layers has the wall clock jump by two days, and its seconds turn apart from its nanoseconds
		slack += 48*time.Hour + time.Second
	}
	if live.Time.Before(began.Add(-slack)) || live.Time.After(time.Now().Add(slack-time.Second)) {
		t.Errorf("an update of %v has the time %v", began, live.Time)
	}
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	if _, _, err := run(t, "export", post.Config.Dir, export); err != nil {
		t.Fatal(err)
	}
	order := "2\t" + live.Time.Format(timeLayout) + "\turgent\t\"leave\\tnow\"\n"
	if out, _, err := run(t, "read", post.Config.Dir, "--from=2"); err != nil || out != order {
		t.Errorf("the post's folder gave %q, %v", out, err)
	}
	if err := os.RemoveAll(string(mesh.Office)); err != nil {
		t.Fatal(err)
	}
	if out, notices, err := run(t, "read", export); err != nil || notices != "" || !strings.HasSuffix(out, "\t-\tgauge 3.1\n"+order) {
		t.Errorf("the export gave %q, %q, %v", out, notices, err)
	}
	if out, _, err := run(t, "read", export, "--json", "--from=2", "--count=1"); err != nil || out != string(jsonLine(live)) {
		t.Errorf("as JSON it gave %q, %v", out, err)
	}
	if _, _, err := run(t, "read", t.TempDir()); err == nil || !strings.Contains(err.Error(), "not a folder that") {
		t.Errorf("an empty folder gave %v", err)
	}
}

func TestReadGoesPastDamageAndSaysSo(t *testing.T) {
	t.Parallel()
	post, ctx, export := meshtest.StartUncompressed(t, 3).Nodes[0], meshtest.Context(t), filepath.Join(t.TempDir(), "stick")
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 600, 1024)}); err != nil {
		t.Fatal(err)
	}
	post.Stop()
	if _, _, err := run(t, "export", post.Config.Dir, export); err != nil {
		t.Fatal(err)
	}
	segment := filepath.Join(export, "000000000000.seg")
	whole := contentOf(t, segment)
	rewrite(t, segment, whole[:100_000]+"rot"+whole[100_003:])
	out, notices, err := run(t, "read", export)
	if err == nil || !strings.Contains(err.Error(), "damaged") || !strings.Contains(notices, "are not in") ||
		!strings.HasPrefix(out, "1\t") || !strings.Contains(out, "\n600\t") {
		t.Errorf("it printed %d lines and %q, and ended with %v", strings.Count(out, "\n"), notices, err)
	}
}
