package main

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/longtest"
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

func TestAStickGivesBackEveryFileAndSubject(t *testing.T) {
	t.Parallel()
	mesh, export, folder := meshtest.Start(t, 3), filepath.Join(t.TempDir(), "stick"), t.TempDir()
	post, versions := mesh.Nodes[0], map[string][]byte{}
	for i, size := range []int{100_000, 0, 10, 100_000} {
		content := meshtest.Noise(byte(i%3), size)
		file, err := post.PutFile(meshtest.Context(t), tidecast.Upload{Name: "plan.pdf", Content: bytes.NewReader(content)})
		noError(t, err)
		versions[filepath.Join(folder, fmt.Sprint(file.Cursor.Seq), file.Name)] = content
	}
	use(t, post, newPublishCommand(), "", "\n", "--subject=roads/b4", "closed")
	use(t, post, newPublishCommand(), "", "\n", "--subject=roads/b4", "--remove")
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	_, _, err := run(t, "export", post.Config.Dir, export)
	noError(t, err, os.RemoveAll(string(mesh.Office)))
	if out, notices, err := run(t, "read", export); err != nil || !strings.Contains(notices, "--files") ||
		!strings.Contains(out, "\t-\tclosed\troads/b4\n") || !strings.HasSuffix(out, "\tremoved\t\troads/b4\n") {
		t.Errorf("it gave %q, %q, %v", out, notices, err)
	}
	_, _, err = run(t, "read", export, "--files", folder)
	noError(t, err)
	for path, content := range versions {
		if contentOf(t, path) != string(content) {
			t.Errorf("%s is not what was put", path)
		}
	}
	segment := filepath.Join(export, "000000000000.seg")
	whole := contentOf(t, segment)
	rewrite(t, segment, whole[:50_000]+"rot"+whole[50_003:])
	if _, _, err := run(t, "read", export, "--files", t.TempDir()); err == nil || !strings.Contains(err.Error(), `"files/plan.pdf" of update`) {
		t.Errorf("with a part damaged it gave %v", err)
	}
}

func FuzzACellIsOneCellOfTextInASpreadsheet(f *testing.F) {
	for _, text := range []string{`"09:00",3,"NAN"`, `"Do not cross"`, ` "a`, "=1+1", " @SUM(A1)", "'=1", "-3.5", "-3+A1", "two\nlines \\\"", "\xfc\t", `{"a":1}`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		written := cell(text)
		sheet := csv.NewReader(strings.NewReader("1\t" + written + "\n2\tnext\n"))
		sheet.Comma, sheet.LazyQuotes = '\t', !strings.HasPrefix(strings.TrimLeft(written, " "), `"`)
		rows, err := sheet.ReadAll()
		if err != nil || len(rows) != 2 || strings.Contains(written, "\n") {
			t.Fatalf("%q gave %q: %v", written, rows, err)
		}
		got := rows[0][1]
		if _, err := strconv.ParseFloat(got, 64); errors.Is(err, strconv.ErrSyntax) && strings.IndexAny(strings.TrimLeft(got, " "), "=+-@") == 0 {
			t.Errorf("%q is a formula", got)
		}
		if strings.HasPrefix(written, `"`) {
			got, _ = strconv.Unquote(`"` + strings.ReplaceAll(got, `"`, `\"`) + `"`)
		}
		if got != text && got != "'"+text {
			t.Errorf("%q came back as %q", text, got)
		}
	})
}

func TestQuotesAndFormulasStayTextInTheRecord(t *testing.T) {
	for text, want := range map[string]string{`"weir","NAN"`: `"""weir"",""NAN"""`, "=1+1": "'=1+1", "-3.5": "-3.5", `{"a":1}`: `{"a":1}`} {
		var row strings.Builder
		if noError(t, printStored(&row, tidecast.Update{Body: []byte(text)}, false, false)); row.String() != "0\t-\t-\t"+want+"\n" {
			t.Errorf("%s gave the row %q", text, &row)
		}
	}
}

func TestAStickWithBothSidesOfASplitGivesBoth(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, export := meshtest.Start(t, 5), filepath.Join(t.TempDir(), "stick")
	post := mesh.Nodes[0]
	mesh.Nodes[3].Stop()
	mesh.Nodes[4].Stop()
	use(t, post, newPublishCommand(), "", "1\n", "loser")
	_, _, err := run(t, "export", post.Config.Dir, export)
	noError(t, err)
	mesh.Strand(3, 4)
	use(t, post, newPublishCommand(), "", "1\n", "winner")
	_, _, err = run(t, "export", post.Config.Dir, export)
	refusedWith(t, err, "has not heard from tablet-1, tablet-2")
	if out, _, err := run(t, "read", export); !strings.Contains(out, "\t-\twinner\n") || !strings.HasSuffix(out, "\tstranded\tloser\n") || err == nil {
		t.Errorf("it gave %q, %v", out, err)
	}
}

func TestAFolderOfKeysIsNotReadAsAWholeRecord(t *testing.T) {
	if _, _, err := run(t, "read", meshtest.New(t, 3).Nodes[0].Config.Dir); err == nil {
		t.Error("it passed")
	}
}
