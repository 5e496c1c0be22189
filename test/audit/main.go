// Audit holds the built tidecast program to its promises, from what real clients send and get back while nodes fail.
// It shares no code with the product. See docs/audit.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidecast/test/audit/disk"
	"tidecast/test/audit/history"
)

// longest bounds a run in which the product keeps missing deadlines.
const longest = 10 * time.Minute

type options struct {
	seed                 uint64
	stories, binary, out string
}

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "draws the links, faults and updates")
	flag.StringVar(&o.stories, "stories", "crashes,tablet-disks,post-disks,promotion,absence,links", "which to run, side by side; quick is the short one")
	flag.StringVar(&o.binary, "binary", "", "the program to audit (default: build this checkout's)")
	flag.StringVar(&o.out, "out", "", "a folder for each story's diary and record (default: a temporary one, kept on failure)")
	flag.Parse()
	if err := audit(o); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func audit(o options) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	names := strings.Split(o.stories, ",")
	for _, name := range names {
		if !slices.ContainsFunc(stories, func(s story) bool { return s.name == name }) {
			return fmt.Errorf("there is no story %q", name)
		}
	}
	scratch, err := os.MkdirTemp("", "tidecast-audit-")
	if err != nil {
		return err
	}
	defer func() {
		if err == nil || o.out != scratch {
			err = errors.Join(err, os.RemoveAll(scratch))
		}
	}()
	if o.out == "" {
		o.out = scratch
	}
	if o.binary == "" {
		o.binary = filepath.Join(scratch, "tidecast")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", o.binary, "tidecast/cmd/tidecast").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	mountPoint := filepath.Join(scratch, "disks")
	if err := os.Mkdir(mountPoint, 0o700); err != nil {
		return err
	}
	mount, err := disk.NewMount(mountPoint)
	if err != nil {
		return err
	}
	ctx, stop = context.WithTimeoutCause(ctx, longest, fmt.Errorf("not finished in %v", longest))
	defer stop()
	failures := make([]error, len(stories))
	var running sync.WaitGroup
	for slot, s := range stories {
		if slices.Contains(names, s.name) {
			running.Go(func() { failures[slot] = tell(ctx, o, mount, slot) })
		}
	}
	running.Wait()
	return errors.Join(append(failures, mount.Close())...)
}

// tell runs one story, and judges and saves its record.
func tell(ctx context.Context, o options, mount *disk.Mount, slot int) error {
	s := stories[slot]
	dir := filepath.Join(o.out, fmt.Sprintf("%s-%d", s.name, o.seed))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	diary, err := os.Create(filepath.Join(dir, "diary.txt"))
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	m := &mesh{
		recorder: newRecorder(), ctx: running, binary: o.binary, dir: dir, mount: mount, diary: diary,
		random: rand.New(rand.NewPCG(o.seed, uint64(slot))),
	}
	if err = m.build(slot); err == nil {
		m.play(s)
	}
	stop()
	m.clients.Wait()
	if err := errors.Join(err, diary.Close(), context.Cause(ctx)); err != nil {
		return fmt.Errorf("%s: %w; see %s", s.name, err, dir)
	}
	result := history.Check(&m.record)
	fmt.Printf("%s, seed %d, %.0f s: %s", s.name, o.seed, m.now().Seconds(), describe(result))
	record, err := json.Marshal(&m.record)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "record.json"), record, 0o600)
	}
	if len(result.Breaches) > 0 {
		return errors.Join(err, fmt.Errorf("a promise is broken; see %s, and rerun with -stories %s -seed %d", dir, s.name, o.seed))
	}
	return err
}

func describe(r history.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d accepted, %d after a retry, %d recovered, %d notices\n", r.Accepted, r.Retried, r.Recovered, r.Notices)
	if s := r.Speed; s != nil {
		fmt.Fprintf(&text, "  cut %.0f, share %.3f, p99 %.2f s, backlog %.2f s, %d catching up, machine stalled %.0f%% of the judged time\n",
			s.Cut, s.Share, s.P99.Seconds(), s.Backlog, s.CatchingUp, 100*s.Stalled)
	}
	for _, check := range slices.Sorted(maps.Keys(r.Breaches)) {
		found := r.Breaches[check]
		fmt.Fprintf(&text, "  BROKEN %s (%d): %s\n", check, len(found), strings.Join(found[:min(3, len(found))], "\n    "))
	}
	if len(r.Breaches) == 0 {
		text.WriteString("  every check passed\n")
	}
	return text.String()
}
