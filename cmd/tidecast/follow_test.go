package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// followedLog is a log with a follower that stops where it would wait.
type followedLog struct {
	*follower
	t *testing.T
}

func newFollowedLog(t *testing.T) followedLog {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log := followedLog{&follower{ctx: ctx, path: filepath.Join(t.TempDir(), "gauges.log")}, t}
	t.Cleanup(log.close)
	return log
}

func (l followedLog) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l followedLog) add(ending, text string) {
	l.t.Helper()
	file, err := os.OpenFile(l.path+ending, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	l.must(err)
	_, err = file.WriteString(text)
	l.must(errors.Join(err, file.Close()))
}

func (l followedLog) rotate(ending string) {
	l.t.Helper()
	l.must(os.Rename(l.path, l.path+ending))
	l.add("", "")
}

func (l followedLog) gives(want string) {
	l.t.Helper()
	if got, err := io.ReadAll(l); string(got) != want || !errors.Is(err, context.Canceled) {
		l.t.Fatalf("it read %q, and not %q: %v", got, want, err)
	}
}

func TestFollowingStaysWithARenamedLogUntilANewerFileIsWritten(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a1\n")
	log.rotate(".2")
	log.gives("a1\n")
	log.add(".2", "a2\n")
	log.gives("a2\n")
	log.rotate(".1") // it stays empty
	log.gives("")
	log.add(".2", "a3\n")
	log.add("", "b1\n")
	log.gives("a3\nb1\n")
}

func TestFollowingGoesOnWhenTheFileThatItHasReadIsCompressed(t *testing.T) {
	t.Parallel()
	log, written := newFollowedLog(t), time.Unix(1e9, 0)
	log.add("", "a\n")
	log.must(os.Chtimes(log.path, written, written))
	log.rotate(".1")
	log.gives("a\n")
	log.add(".1.gz", "packed")
	log.must(errors.Join(os.Chtimes(log.path+".1.gz", written, written), os.Remove(log.path+".1")))
	log.add("", "b\n")
	log.gives("b\n")
}

func TestFollowingOrdersTheCountsAfterADateAsNumbers(t *testing.T) {
	t.Parallel()
	log, all := newFollowedLog(t), ""
	for n := range 24 {
		line := fmt.Sprintln("file", n)
		all += line
		log.add("", line)
		log.gives(line)
		log.rotate(fmt.Sprintf(".2027-01-%02d.%d", 7+n/12, n%12))
	}
	rerun := newFollowedLog(t)
	rerun.path = log.path
	rerun.gives(all)
}

func TestFollowingEndsAnUnfinishedLineWithItsFile(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	var warnings []string
	log.warn = func(text string) { warnings = append(warnings, text) }
	log.add("", "4,3.1\n4,")
	log.rotate(".2")
	log.gives("4,3.1\n4,")
	log.add(".2", "3.")
	log.rotate(".1")
	log.add("", "7,9.5\n")
	log.gives("3.\n7,9.5\n")
	if len(warnings) != 1 || !strings.Contains(warnings[0], "gauges.log") {
		t.Errorf("it said %q", warnings)
	}
}
