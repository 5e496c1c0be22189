package logtail

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"tidecast/internal/testkit/longtest"
)

// rotator is a logger and its follower, on one clock. The follower may look, read or restart between any two of the logger's steps.
type rotator struct {
	followedLog
	random *rand.Rand
	clock  time.Time

	dated, copies, compresses, alike bool
	heading                          string
	rotations, lines                 int
	written, got                     strings.Builder
}

const keptFiles = 4

func (r *rotator) restart() {
	r.followedLog = r.stopped()
	r.now = func() time.Time { return r.clock }
}

func (r *rotator) follow() { r.got.WriteString(r.publish()) }

func (r *rotator) step() {
	r.clock = r.clock.Add(10 * time.Millisecond)
	switch r.random.IntN(10) {
	case 0:
		r.Look()
		r.Read() // and nothing is accepted
		r.restart()
	case 1:
		r.Look()
	case 2:
		r.listDue = time.Time{}
		fallthrough
	case 3:
		r.follow()
	}
}

func (r *rotator) write(ending, text string) {
	cut := r.random.IntN(len(text) + 1)
	for _, part := range []string{text[:cut], text[cut:]} {
		r.add(ending, part)
		// Whether an inode is used again depends on other programs, so none is: a seed must always give the same run.
		held, err := os.Open(r.path + ending)
		r.must(err)
		r.t.Cleanup(func() { _ = held.Close() })
		r.must(os.Chtimes(r.path+ending, time.Time{}, r.clock))
		r.step()
	}
}

func (r *rotator) log(text string) {
	r.written.WriteString(text)
	r.write("", text)
}

func (r *rotator) content(ending string) string {
	text, err := os.ReadFile(r.path + ending)
	r.must(err)
	return string(text)
}

func (r *rotator) rotate() {
	r.rotations++
	newest, oldest, packing := ".1", fmt.Sprint(".", keptFiles+1), map[bool]string{true: ".gz"}[r.compresses]
	if r.dated {
		newest, oldest = fmt.Sprint("-", 20270110+r.rotations), fmt.Sprint("-", 20270110+r.rotations-keptFiles)
	}
	for n := keptFiles; n > 0; n-- {
		if os.Rename(fmt.Sprint(r.path, ".", n, packing), fmt.Sprint(r.path, ".", n+1, packing)) == nil {
			r.step()
		}
	}
	if r.copies {
		r.write(newest, r.content(""))
		r.must(os.Truncate(r.path, 0))
	} else {
		r.must(os.Rename(r.path, r.path+newest))
		r.step()
	}
	if r.log(r.heading); r.compresses {
		r.write(newest+packing, gzipped(r.content(newest)))
		r.must(os.Remove(r.path + newest))
	}
	r.must(os.RemoveAll(r.path + oldest + packing))
}

func (r *rotator) catchUp() {
	for range 3 {
		r.clock = r.clock.Add(time.Minute)
		r.follow()
	}
}

func TestEveryOrdinaryRotationGivesEachLineOnceAndInOrder(t *testing.T) {
	t.Parallel()
	seeds := []int{391, 416, 573, 8492} // that have failed
	for seed := range longtest.Seeds(180) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			r := &rotator{followedLog: newFollowedLog(t), random: random, clock: time.Unix(1e9, 0)}
			r.dated, r.copies, r.compresses = random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(2) == 0
			// An emptied file that has the same lines again shows no sign of it.
			r.alike, r.heading = !r.copies && random.IntN(3) == 0, []string{"", "time,level\n"}[random.IntN(2)]
			r.restart()
			r.log(r.heading)
			for range 9 {
				for range 1 + random.IntN(3) {
					var text string
					for range 1 + random.IntN(2)*random.IntN(40) {
						if r.lines++; r.alike {
							text += "tip\n"
						} else {
							text += fmt.Sprintf("%d,level %d\n", r.lines, random.IntN(99))
						}
					}
					r.log(text)
				}
				if r.rotations%(keptFiles-1) == 0 {
					r.catchUp()
				}
				r.rotate()
			}
			if r.catchUp(); r.got.String() != r.written.String() {
				t.Errorf("dated %t, copied %t, compressed %t, alike %t: it read %d lines of %d, and said %q", r.dated, r.copies, r.compresses, r.alike,
					strings.Count(r.got.String(), "\n"), strings.Count(r.written.String(), "\n"), *r.warnings)
			}
		})
	}
}

func TestFollowingReadsEachKindOfCompressedFile(t *testing.T) {
	t.Parallel()
	log, want := newFollowedLog(t), "a\n"
	log.add(".5.bz2", "\x42\x5a\x68\x39\x31\x41\x59\x26\x53\x59\x63\x3e\xd6\xe2\x00\x00\x00\xc1\x00\x00\x10\x20\x00\x20\x00\x21\x00\x82\xb1\x77\x24\x53\x85\x09\x06\x33\xed\x6e\x20")
	var packed bytes.Buffer
	pack := func(ending string, w io.Writer, end io.Closer) {
		text := strings.Repeat(ending+" is longer than one read\n", 9000)
		_, err := io.WriteString(w, text)
		log.must(err)
		log.must(end.Close())
		log.add(ending, packed.String())
		want += text
		packed.Reset()
	}
	inXZ, _ := xz.NewWriter(&packed)
	pack(".4.xz", inXZ, inXZ)
	inZstd, _ := zstd.NewWriter(&packed)
	pack(".3.zst", inZstd, inZstd)
	archive := zip.NewWriter(&packed)
	inZip, _ := archive.Create("gauges.log")
	pack(".2.zip", inZip, archive)
	log.add(".1.gz", "damaged")
	log.add("", "z\n")
	log.gives(want + "z\n")
	log.warned("gauges.log.1.gz")
}

func TestFollowingRepeatsNothingOfACopyThatLacksTheLastLines(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a\nb\n")
	log.gives("a\nb\n")
	log.add(".1", "a\n")
	log.must(os.WriteFile(log.path, append(make([]byte, 3<<20), "c\n"...), 0o600)) // by a logger that keeps its offset
	log.gives("c\n")
	log.warned("copying and emptying")
}

// See journal/bugs/follow-loses-or-repeats-at-the-edges.md.
func TestALineBetweenCopyingAndEmptyingLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, between := range []string{"", "lost\n"} {
		log := newFollowedLog(t)
		log.logs("a\n")
		log.add(".1", "a\n")
		log.add("", between)
		log.must(os.Truncate(log.path, 0))
		log.add("", "b\n")
		log.gives("b\n")
		log.warned("loses any line that is written between the two")
	}
}

func TestFollowingGoesOnInALogThatHasLostItsFirstLines(t *testing.T) {
	t.Parallel()
	log, text := newFollowedLog(t), ""
	for n := range 200 {
		text += fmt.Sprintf("%09d\n", n)
	}
	log.add("", text)
	log.gives(text)
	log.must(os.WriteFile(log.path, []byte(text[1000:]+"new\n"), 0o600))
	log.gives("new\n")
	log.add("", "newer\n")
	log.stopped().gives("newer\n")
}

func TestFollowingWaitsForAFolderAndForALinksTarget(t *testing.T) {
	t.Parallel()
	log, disk := newFollowedLog(t), filepath.Join(t.TempDir(), "disk")
	target := followFrom(t, filepath.Join(disk, "other.txt"), Position{})
	log.must(os.Symlink(target.path, log.path))
	log.gives("")
	log.must(os.Mkdir(disk, 0o700))
	target.add("", "a\n")
	log.gives("a\n")
	log.must(os.Rename(disk, disk+" is away"))
	log = log.stopped()
	log.gives("")
	log.must(os.CopyFS(disk, os.DirFS(disk+" is away")))
	target.add("", "b\n")
	target.rotate(".1")
	target.add("", "c\n")
	log.gives("b\nc\n")
}

func TestAnIdleLookListsNoFolder(t *testing.T) {
	log := newFollowedLog(t)
	for hour := range 168 {
		log.add(fmt.Sprint(".2030010", 1000+hour), "a\n")
	}
	log.add("", "b\n")
	log.take()
	log.now = func() time.Time { return log.listDue.Add(-time.Second) }
	if allocations := testing.AllocsPerRun(100, func() { log.Look(); log.Read() }); allocations > 30 {
		t.Errorf("it takes %v allocations", allocations)
	}
}

func TestADamagedOldFileKeepsNoDeletedOneOpen(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add(".9.gz", "damaged")
	for n := range 3 {
		log.must(os.RemoveAll(log.path))
		log.add("", fmt.Sprintln(n))
		log.gives(fmt.Sprintln(n))
	}
	if log.files[0].source != nil {
		t.Error("the first file still takes room on the disk")
	}
}
