package formats

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/stick"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// printed is an update as the earlier release gave it. The fifth gave no names.
type printed struct {
	Cursor                tidecast.Cursor
	Name                  tidecast.Name
	Subject, Sender, Text string
	Urgent, Removed, Part bool
}

func (p printed) is(u tidecast.Update) bool {
	return p == printed{Cursor: u.Cursor, Name: p.Name, Subject: u.Subject, Sender: u.Sender, Text: string(u.Body), Urgent: u.Urgent, Removed: u.Removes, Part: u.Part} &&
		cmp.Or(p.Name, u.Name) == u.Name
}

type queuedReport struct {
	Tablet             int
	Starts, ID, Status string
}

func linesOf[T any](t *testing.T, dir, name string) (all []T) {
	text, err := os.ReadFile(filepath.Join(dir, name+".jsonl"))
	must(t, err)
	for line := range bytes.Lines(text) {
		all = append(all, *new(T))
		must(t, json.Unmarshal(line, &all[len(all)-1]))
	}
	return all
}

func forFifthAndSixth(t *testing.T, test func(t *testing.T, dir string, mesh *meshtest.Mesh)) {
	t.Parallel()
	for _, fixture := range []string{"release5.zip", "release6.zip"} {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			dir := unpack(t, fixture)
			test(t, dir, meshtest.Open(t, enrol.Office(filepath.Join(dir, "site"))))
		})
	}
}

func expectPrinted(t *testing.T, node *meshtest.Node, after tidecast.Cursor, want []printed) {
	t.Helper()
	for update, err := range node.Subscribe(meshtest.Context(t), after) {
		if must(t, err); !want[0].is(update) {
			t.Fatalf("%s gave %+v, not %+v", node.Name(), update, want[0])
		}
		if want = want[1:]; len(want) == 0 {
			break
		}
	}
}

func TestEachLogOfTheFifthAndSixthReleasesReadsWholeWithNoNeighbour(t *testing.T) {
	forFifthAndSixth(t, func(t *testing.T, dir string, mesh *meshtest.Mesh) {
		stream, ctx := linesOf[printed](t, dir, "stream"), meshtest.Context(t)
		_, err := stick.Import(ctx, mesh.Nodes[6].Config.Dir, filepath.Join(dir, "export"), 0, func(uint64, uint64) {})
		must(t, err)
		for _, i := range []int{0, 1, 3, 4, 6} {
			node := mesh.Nodes[i]
			mesh.StartNode(i)
			expectPrinted(t, node, tidecast.Cursor{}, stream)
			expectPrinted(t, node, cursorIn(t, dir, "middle"), stream[150:])
			node.Stop()
		}
	})
}

// startAll starts every member that is not revoked, since a post whose folder is a copy waits for all.
func startAll(mesh *meshtest.Mesh) {
	for i := range 7 {
		mesh.StartNode(i)
	}
}

func TestTheValuesAndFilesOfTheFifthAndSixthReleasesAreKept(t *testing.T) {
	forFifthAndSixth(t, func(t *testing.T, dir string, mesh *meshtest.Mesh) {
		startAll(mesh)
		ctx := meshtest.Context(t)
		values := slices.DeleteFunc(linesOf[printed](t, dir, "state"), func(p printed) bool { return p.Sender != "" }) // later reports replace those
		for _, node := range mesh.Nodes[:7] {
			state, err := node.State(ctx, "")
			must(t, err)
			got := slices.DeleteFunc(state.Values, func(u tidecast.Update) bool { return u.Sender != "" })
			if len(got) != len(values) || slices.ContainsFunc(values, func(p printed) bool { return !slices.ContainsFunc(got, p.is) }) {
				t.Errorf("%s has the state %+v", node.Name(), got)
			}
			file, err := node.OpenFile(ctx, "plan.bin")
			must(t, err)
			content, err := io.ReadAll(file)
			if sum := fmt.Sprintf("%x", sha256.Sum256(content)); err != nil || !strings.HasPrefix(sum, "8daa15eb29212710585f") {
				t.Errorf("%s has a file of %d bytes, %v", node.Name(), len(content), err)
			}
		}
	})
}

func TestEveryReportThatWaitedThroughAnUpgradeComesOnceAndInOrder(t *testing.T) {
	longtest.Only(t)
	forFifthAndSixth(t, expectUpgradedReports)
}

// A kill leaves a part of the journal beside all the old files, or all of it beside some of them.
func TestAnUpgradeThatIsKilledHalfwayLosesAndRepeatsNoReport(t *testing.T) {
	longtest.Only(t)
	forFifthAndSixth(t, func(t *testing.T, dir string, mesh *meshtest.Mesh) {
		for i, whileWriting := range map[int]bool{1: false, 2: true, 4: true, 6: false} {
			log, old := filepath.Join(mesh.Nodes[i].Config.Dir, site.LogFolder), map[string][]byte{}
			list := func(pattern string) []string { names, _ := filepath.Glob(filepath.Join(log, pattern)); return names }
			for _, name := range slices.Concat(list("report-*"), list("receipt-*"), list("run-*")) {
				old[name], _ = os.ReadFile(name)
			}
			mesh.StartNode(i)
			mesh.Nodes[i].Await("the old files' removal", func(tidecast.Status) bool { return len(list("report-*")) == 0 })
			mesh.Nodes[i].Stop()
			for at, name := range slices.Sorted(maps.Keys(old)) {
				if whileWriting || at%2 == 0 {
					must(t, os.WriteFile(name, old[name], 0o600))
				}
			}
			for at, name := range list("reports-*") {
				if info, err := os.Stat(name); err == nil && whileWriting { // the second copy follows the first
					must(t, os.Truncate(name, info.Size()/2*int64(1-at%2)))
				}
			}
		}
		expectUpgradedReports(t, dir, mesh)
	})
}

func expectUpgradedReports(t *testing.T, dir string, mesh *meshtest.Mesh) {
	startAll(mesh)
	mesh.Nodes[0].PromoteIfCopied()
	ctx, reports, post := meshtest.Context(t), linesOf[queuedReport](t, dir, "reports"), mesh.Nodes[0]
	for _, report := range reports {
		if report.Tablet == 5 { // whose log is lost
			continue
		}
		status, err := mesh.Nodes[report.Tablet].AwaitReport(ctx, report.ID)
		if must(t, err); status.Fate != tidecast.ReportAccepted && (status.Fate != tidecast.ReportReplaced || report.Starts != "replaced position") {
			t.Errorf("%q ended as %+v", report.Starts, status)
		}
	}
	for key, body := range map[string]string{"note-1": "accepted note", "note-2": "waiting keyed note"} {
		retry, err := mesh.Nodes[1].Send(ctx, tidecast.Report{Key: key, Body: []byte(body)})
		if must(t, err); retry.Fate != tidecast.ReportAccepted {
			t.Errorf("a retry of %q is %+v", body, retry)
		}
	}
	expectReports(t, post, reports)

	state, err := post.State(ctx, "crews/")
	must(t, err)
	for subject, want := range map[string]string{
		"tablet-1/position": "waiting position", "tablet-1/sos": "waiting SOS", "tablet-2/sos": "waiting end of SOS",
		"tablet-4/position": "waiting lone position", "tablet-5/sos": "kept SOS",
	} {
		if !slices.ContainsFunc(state.Values, func(u tidecast.Update) bool { return u.Subject == "crews/"+subject && string(u.Body) == want }) {
			t.Errorf("%s is not %q in %+v", subject, want, state.Values)
		}
	}
	for order, want := range map[uint64][]string{1: {"tablet-1", "tablet-2"}, 310: {"tablet-4"}} {
		post.Await(fmt.Sprint("the acknowledgements of ", order), func(tidecast.Status) bool {
			receipts, err := post.Receipts(tidecast.Cursor{Seq: order})
			return err == nil && slices.Equal(receipts.Acknowledged, want)
		})
	}
}

// expectReports waits for every report that was not replaced, and then reads on to an update of its own to see that none came twice.
func expectReports(t *testing.T, post *meshtest.Node, reports []queuedReport) {
	ctx, seen, isEnding := meshtest.Context(t), map[string]bool{}, false
	type lane struct {
		sender string
		urgent bool
	}
	latest := map[lane]int{}
	for update, err := range post.Subscribe(ctx, tidecast.Cursor{}) {
		if must(t, err); string(update.Body) == "the end" {
			return
		}
		if update.Sender == "" || len(update.Body) == 0 {
			continue
		}
		at := slices.IndexFunc(reports, func(r queuedReport) bool {
			return update.Sender == fmt.Sprint("tablet-", r.Tablet) &&
				(string(update.Body) == r.Starts || strings.HasSuffix(r.Starts, "photo") && bytes.HasPrefix(update.Body, []byte(r.Starts)))
		})
		if at < 0 || seen[reports[at].Starts] {
			t.Fatalf("update %d, %.40q of %s, is unknown or a repeat", update.Cursor.Seq, update.Body, update.Sender)
		}
		seen[reports[at].Starts] = true
		if in := (lane{update.Sender, update.Urgent}); at < latest[in] {
			t.Errorf("%q came after %q", reports[at].Starts, reports[latest[in]].Starts)
		} else {
			latest[in] = at
		}
		if !isEnding && !slices.ContainsFunc(reports, func(r queuedReport) bool { return !seen[r.Starts] && r.Starts != "replaced position" }) {
			_, err := post.Publish(ctx, "", []byte("the end"))
			must(t, err)
			isEnding = true
		}
	}
}

// Each side has named the order by its own place.
func TestAnAcknowledgementCountsThoughTheSiteWasUpgradedInASplit(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	mesh := meshtest.Open(t, enrol.Office(filepath.Join(unpack(t, "split5.zip"), "site")))
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	listsBoth := func(post *meshtest.Node) bool {
		orders, _ := post.Orders()
		if len(orders) != 1 {
			return false
		}
		receipts, _ := post.Receipts(orders[0].Cursor)
		return slices.Equal(receipts.Acknowledged, []string{"tablet-1", "tablet-4"})
	}
	for range 2 { // the second post has only its log to go by
		post := -1
		mesh.Nodes[1].Await("both sides' acknowledgements", func(tidecast.Status) bool {
			post = slices.IndexFunc(mesh.Nodes, listsBoth)
			return post >= 0
		})
		mesh.Nodes[post].Stop()
		mesh.StartNode(post)
	}
}

func TestAnOldExportSaysThatItHasNoReceiptsUntilThePostIsAddedToIt(t *testing.T) {
	forFifthAndSixth(t, func(t *testing.T, dir string, mesh *meshtest.Mesh) {
		export, acknowledged := filepath.Join(dir, "export"), []string(nil)
		reading := stick.Reading{Gap: func(_, _ uint64) {}, Order: func(order ledger.Update, _ bool, known []rollcall.Receipt) error {
			for _, r := range known {
				if r.State == rollcall.Acknowledged {
					acknowledged = append(acknowledged, fmt.Sprint(order.Cursor.Seq, r.Member.ID, r.NoLaterThan.IsZero()))
				}
			}
			return nil
		}}
		if _, err := stick.Read(t.Context(), export, reading); err == nil || !strings.Contains(err.Error(), "no receipts") {
			t.Errorf("the old export gave %v", err)
		}
		_, err := stick.Export(t.Context(), mesh.Nodes[0].Config.Dir, export, func(uint64, uint64) {})
		must(t, err)
		want := []string{"1 1 true", "1 2 true"}
		if strings.HasSuffix(t.Name(), "release5.zip") { // its post saved no lists
			want = nil
		}
		if _, err := stick.Read(t.Context(), export, reading); err != nil || !slices.Equal(acknowledged, want) {
			t.Errorf("it lists %q, with %v", acknowledged, err)
		}
	})
}
