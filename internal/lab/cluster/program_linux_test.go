package cluster_test

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/record"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/porttest"
	"tidecast/internal/testkit/programtest"
)

// These tests run the real program. They judge what no load on the machine can change: not rate or delay.

var program string

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "8") // these tests mostly wait; the command line can still say otherwise
	programtest.With(func(built string) {
		program = built
		m.Run()
	})
}

const sixNodes = `
nodes: 6
radio: {connect_time: 50ms, loss: 0.01}
links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [2,3,400], [1,4,400], [3,5,400], [4,5,400], [2,4,400]]
load: [{at: 0s, pps: 50, bytes: [100, 1500]}]
`

// site is a scenario file and the folder around it.
type site struct {
	*testing.T
	dir string
}

func newSite(t *testing.T, scenario string) site {
	programtest.Track()
	t.Parallel()
	s := site{t, t.TempDir()}
	if err := os.WriteFile(s.path("scenario.yaml"), []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s site) path(names ...string) string {
	return filepath.Join(append([]string{s.dir}, names...)...)
}

type run struct {
	*exec.Cmd
	output bytes.Buffer
	wait   func() error
}

func (s site) start(out string, args ...string) *run {
	r := &run{Cmd: exec.Command(program, append([]string{"cluster", s.path("scenario.yaml"), "--out", s.path(out)}, args...)...)}
	r.Stdout, r.Stderr, r.wait = &r.output, &r.output, sync.OnceValue(r.Wait)
	if err := r.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(r.kill)
	return r
}

func (r *run) kill() { _, _ = r.Process.Kill(), r.wait() }

func (s site) finish(r *run) {
	s.Helper()
	if err := r.wait(); err != nil {
		s.Fatalf("%v\n%s", err, &r.output)
	}
}

func (s site) await(what string, holds func() bool) {
	s.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.Fatalf("waited in vain for %s", what)
		}
	}
}

// nodes lists the site's processes by state.
func (s site) nodes() (states string) {
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if args, _ := process.CmdLine(); len(args) > 2 && args[1] == "node" && strings.HasPrefix(args[2], s.dir) {
			stat, _ := process.Stat()
			states += stat.State
		}
	}
	return states
}

func (s site) judge(outs ...string) *check.Result {
	s.Helper()
	for i := range outs {
		outs[i] = s.path(outs[i])
	}
	result, err := check.Folders(outs...)
	if err != nil {
		s.Fatal(err)
	}
	if !result.OK() || result.Accepted == 0 || s.nodes() != "" {
		s.Fatalf("%d processes are left, and the result is\n%s", len(s.nodes()), result.Summary())
	}
	return result
}

func TestEveryEventOnRealProcesses(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+`duration: 7s
events:
  - {at: 2s, do: snapshot, nodes: [4]}
  - {at: 2s, do: pause, nodes: [5]}
  - {at: 2.2s, do: link, a: 0, b: 3, pps: 40}
  - {at: 2.4s, do: resume, nodes: [5]}
  - {at: 2.5s, do: churn, for: 1s, share: 0.05}
  - {at: 3s, do: power_loss, nodes: [0, 1, 2]}
  - {at: 3s, do: crash, nodes: [4, 5]}
  - {at: 3.1s, do: corrupt, nodes: [1]}
  - {at: 3.2s, do: restart, nodes: [0, 1, 2]}
  - {at: 3.2s, do: restart, nodes: [4], disk: old}
  - {at: 3.2s, do: restart, nodes: [5], disk: empty}
  - {at: 3.3s, do: partition, nodes: [5]}
  - {at: 3.6s, do: heal}
`)
	s.finish(s.start("out"))
	s.judge("out")
	for name, want := range map[string]bool{"result.json": true, "links.csv": true, "box-0": false} {
		if _, err := os.Stat(s.path("out", name)); (err == nil) != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestThePublisherMovesToASpare(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+`duration: 9s
events: [{at: 2.5s, do: crash, nodes: [0]}, {at: 2.6s, do: promote, spare: 2}]
`)
	s.finish(s.start("out", "--keep", "--data", s.path("disks")))
	s.judge("out")
	run, err := record.Load(s.path("out"))
	if err != nil || !slices.ContainsFunc(run.Answers, func(a record.Answer) bool { return a.Post == 2 && a.Verdict == record.Acknowledged }) {
		t.Errorf("the spare accepted nothing: %v", err)
	}
	if _, err := os.Stat(s.path("disks", "box-0", "tablet-2", "log")); err != nil {
		t.Error(err)
	}
}

func TestNoProcessOutlivesItsBox(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newSite(t, sixNodes+"duration: 1h\nevents: [{at: 100ms, do: pause, nodes: [3]}]")
			r := s.start("out")
			s.await("six nodes, one frozen", func() bool { return len(s.nodes()) == 6 && strings.Contains(s.nodes(), "T") })
			if err := r.Process.Signal(signal); err != nil || r.wait() == nil {
				t.Errorf("signalling: %v; the box said\n%s", err, &r.output)
			}
			s.await("the nodes' end", func() bool { return s.nodes() == "" })
			if _, err := os.Stat(s.path("out", "box-0")); signal == syscall.SIGINT && err == nil {
				t.Error("the nodes' folders are left")
			}
		})
	}
}

func TestKilledBoxesRejoinTheirRun(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+"duration: 7s")
	addresses := []string{porttest.Reserve(t), porttest.Reserve(t), porttest.Reserve(t)}
	startAt := time.Now().Add(time.Second).Format(time.RFC3339Nano)
	start := func(box string) *run {
		return s.start(box, "--box", box, "--boxes", strings.Join(addresses, ","), "--start-at", startAt)
	}
	boxes := []*run{start("0"), start("1"), start("2")}
	s.await("an accepted update", func() bool {
		run, err := record.Load(s.path("0"))
		return err == nil && len(run.Accepted) > 0
	})
	boxes[0].kill()
	boxes[2].kill()
	s.await("their nodes' end", func() bool { return len(s.nodes()) == 2 })
	if err := os.RemoveAll(s.path("2", "box-2")); err != nil {
		t.Fatal(err)
	}
	boxes[0], boxes[2] = start("0"), start("2")
	for _, box := range boxes {
		s.finish(box)
	}
	s.judge("0", "1", "2")

	if result, err := check.Folders(s.path("0"), s.path("1")); err != nil || result.OK() {
		t.Errorf("a run passed without one box's records: %v", err)
	}
	if again := start("1"); again.wait() == nil || !strings.Contains(again.output.String(), "finished") {
		t.Errorf("a finished box started again, and said: %s", &again.output)
	}
}

func TestAFolderOfOtherFilesIsLeftAlone(t *testing.T) {
	s := newSite(t, sixNodes+"duration: 1s")
	precious := s.path("out", "box-0", "photos")
	if err := os.MkdirAll(precious, 0o700); err != nil {
		t.Fatal(err)
	}
	r := s.start("out")
	failed := r.wait()
	if _, err := os.Stat(precious); err != nil || failed == nil || !strings.Contains(r.output.String(), "files that no run made") {
		t.Errorf("%v; the box said %s", err, &r.output)
	}
}

func TestRecordsAreNotPutAmongTheDisks(t *testing.T) {
	s := newSite(t, sixNodes+"duration: 1s")
	for _, out := range []string{"box-0", filepath.Join("box-0", "records")} {
		if r := s.start(out, "--data", s.dir); r.wait() == nil || !strings.Contains(r.output.String(), "removed after the run") {
			t.Errorf("with --out %s the box said %s", out, &r.output)
		}
	}
}

func TestAPostThatDiesUnderAFullWindowIsBlamedForNothing(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, strings.Replace(sixNodes, "pps: 50", "pps: max", 1)+"duration: 9s\nevents: [{at: 7s, do: crash, nodes: [0]}]")
	s.finish(s.start("out"))
}

func TestAPromotionReachesASpareThatWasDown(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+`duration: 15s
events: [{at: 2s, do: crash, nodes: [0, 2]}, {at: 2.1s, do: promote, spare: 2}, {at: 2.2s, do: restart, nodes: [2]}]
`)
	s.finish(s.start("out"))
	run, err := record.Load(s.path("out"))
	if err != nil || !slices.ContainsFunc(run.Answers, func(a record.Answer) bool { return a.Post == 2 && a.Verdict == record.Acknowledged }) {
		t.Errorf("the spare accepted nothing: %v", err)
	}
}

func TestThePublisherTurnsToASpareThatTakesOverByItself(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+"duration: 45s\nspares: [4]\nevents: [{at: 15s, do: pause, nodes: [0]}]")
	s.finish(s.start("out"))
	if posts := s.judge("out").Posts; posts.Changes == 0 || posts.Handovers[posts.Changes-1].To != 4 {
		t.Errorf("%+v", posts)
	}
}

func TestASpareTakesOverWhenThePostsBoxDies(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+"duration: 45s\nspares: [4]")
	var boxes, addresses []string
	for box := range 6 {
		boxes, addresses = append(boxes, strconv.Itoa(box)), append(addresses, porttest.Reserve(t))
	}
	startAt := time.Now().Add(2 * time.Second).Format(time.RFC3339Nano)
	var runs []*run
	for _, box := range boxes {
		runs = append(runs, s.start(box, "--box", box, "--boxes", strings.Join(addresses, ","), "--start-at", startAt))
	}
	s.await("ten seconds of updates", func() bool {
		run, err := record.Load(s.path("1"))
		return err == nil && len(run.Accepted) > 500
	})
	runs[0].kill()
	for _, r := range runs[1:] {
		s.finish(r)
	}
	if posts := s.judge(boxes...).Posts; posts.Changes == 0 || posts.Handovers[posts.Changes-1].To != 4 {
		t.Errorf("%+v", posts)
	}
}

func TestReportsAndFilesOnRealProcesses(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, sixNodes+`duration: 15s
reports: [{every: 1s}, {every: 500ms, subject: at, nodes: [5]}, {at: 4s, urgent: true, subject: sos, nodes: [3]}]
files: [{at: 1s, name: map, bytes: 100000}]
events:
  - {at: 2s, do: partition, nodes: [5]}
  - {at: 3s, do: power_loss, nodes: [4]}
  - {at: 4s, do: restart, nodes: [4]}
  - {at: 8s, do: heal}
`)
	s.finish(s.start("out"))
	if got := s.judge("out"); got.Reports.Published < 30 || got.Files[0].Readers != 6 {
		t.Errorf("%+v, %+v", got.Reports, got.Files)
	}
}
