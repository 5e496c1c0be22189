package logtail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const crowdedFiles, crowdedRoom = 30, 8

// newCrowdedLog has more counted files than it may hold, some of them compressed.
func newCrowdedLog(t *testing.T) (log followedLog, lines []string) {
	log = newFollowedLog(t)
	log.mostHeld = crowdedRoom
	for n := range crowdedFiles {
		line := fmt.Sprintf("2026-01-01T00:%02d:00 level %d\n", n, n)
		ending, stored := fmt.Sprint(".", crowdedFiles-n), line
		if n%5 == 1 {
			ending, stored = ending+".gz", gzipped(line)
		}
		log.add(ending, stored)
		log.written(ending, int64(n))
		lines = append(lines, line)
	}
	log.add("", "2026-01-02T00:00:00 level 99\n")
	return log, append(lines, "2026-01-02T00:00:00 level 99\n")
}

func (l followedLog) countOpen() (open int) {
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, l.path) {
			open++
		}
	}
	return open
}

func TestFollowingHoldsOnlySoManyFilesOpen(t *testing.T) {
	t.Parallel()
	log, lines := newCrowdedLog(t)
	most := 0
	log.sync = func(*os.File) error { most = max(most, log.countOpen()); return nil }
	log.gives(strings.Join(lines, ""))
	log.warned()
	if open := log.countOpen(); open > crowdedRoom || most > crowdedRoom+1 {
		t.Errorf("%d files are open, and %d were", open, most)
	}
	log.add(".15", "late\n")
	log.gives("late\n")
	next := log.stopped()
	next.mostHeld = crowdedRoom
	next.add("", "more\n")
	next.gives("more\n")
	next.warned()
	if open := next.countOpen(); open > crowdedRoom {
		t.Errorf("%d files are open after a stop", open)
	}
}

func TestFilesThatAreNotHeldAreFollowedThroughARotation(t *testing.T) {
	t.Parallel()
	log, lines := newCrowdedLog(t)
	log.Look()
	for n := crowdedFiles; n > 0; n-- {
		paths, _ := filepath.Glob(fmt.Sprint(log.path, ".", n, ".gz"))
		packing := strings.Repeat(".gz", len(paths))
		log.must(os.Rename(fmt.Sprint(log.path, ".", n, packing), fmt.Sprint(log.path, ".", n+1, packing)))
	}
	log.rotate(".1")
	log.add("", "new\n")
	if !log.place() { // with no listing since the rotation
		t.Fatal(log.doubt)
	}
	log.add(".16.gz", gzipped(lines[15]))
	log.written(".16.gz", 15)
	log.must(os.Remove(log.path + ".16"))
	log.gives(strings.Join(lines, "") + "new\n")
	log.warned()
}

func TestOfDeletedFilesTheOldestAreStillReadAndAnyOtherIsReported(t *testing.T) {
	t.Parallel()
	log, lines := newCrowdedLog(t)
	log.Look()
	log.must(errors.Join(os.Remove(log.path+".30"), os.Remove(log.path+".15")))
	log.gives(strings.Join(lines[:15], "") + strings.Join(lines[16:], ""))
	log.warned(".15 has been emptied or removed")
}

func TestAHandleTakesNoOtherFileForItsOwn(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a\n")
	log.written("", 0)
	h, err := openHandle(log.path)
	log.must(err)
	h.release()
	h.id.Born = max(h.id.Born-1, 0) // the new file may be born in the same tick
	log.must(os.Remove(log.path))
	log.add("", "b\n") // many file systems give it the same inode
	if _, err := h.ReadAt(make([]byte, 1), 0); !errors.Is(err, errLeft) {
		t.Error(err)
	}
}
