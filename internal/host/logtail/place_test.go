package logtail

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// withEachKindOfLine runs a test with readings that have a time, and with ones that only differ.
func withEachKindOfLine(t *testing.T, test func(log followedLog, readings func(from, to int) string)) {
	t.Helper()
	t.Parallel()
	for name, layout := range map[string]string{"timed": time.RFC3339, "numbered": "reading 150405"} {
		t.Run(name, func(t *testing.T) {
			log := followFrom(t, t.TempDir()+"/logs/gauges.log", Position{})
			log.must(os.Mkdir(filepath.Dir(log.path), 0o700))
			test(log, func(from, to int) (text string) {
				for n := from; n < to; n++ {
					text += time.Unix(1e9+int64(n), 0).UTC().Format(layout) + " level 3\n"
				}
				return text
			})
		})
	}
}

// put writes a file beside the log, in place if it is there.
func (l followedLog) put(name, text string) {
	l.t.Helper()
	path := filepath.Join(filepath.Dir(l.path), name)
	l.must(os.MkdirAll(filepath.Dir(path), 0o700))
	l.must(os.WriteFile(path, []byte(text), 0o600))
}

func (l followedLog) replace(text string) {
	l.t.Helper()
	l.add(".new", text)
	l.must(os.Rename(l.path+".new", l.path))
}

func (l followedLog) logs(text string) {
	l.t.Helper()
	l.add("", text)
	l.gives(text)
}

func TestALogThatIsWrittenAnewRepeatsNothing(t *testing.T) {
	withEachKindOfLine(t, func(first followedLog, readings func(int, int) string) {
		for _, text := range []string{
			readings(0, 40), readings(96, 100), readings(99, 100), readings(0, 98) + readings(99, 100),
			strings.ReplaceAll(readings(0, 100), "\n", "\r\n"), "time,level\n" + readings(50, 100),
		} {
			for _, rewrite := range []func(followedLog){func(l followedLog) { l.replace(text) }, func(l followedLog) { l.put("gauges.log", text) }} {
				log := newFollowedLog(first.t)
				log.logs(readings(0, 100))
				rewrite(log)
				log.gives("")
				log.logs(readings(100, 102))
			}
		}
	})
}

func TestACopyOfAnOldFileIsNotPublishedWheneverItComes(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 100))
		log.rotate(".1")
		log.logs(readings(100, 110))
		log.put("archive/gauges.log.1", readings(0, 100))
		log.gives("")
		log.must(os.Remove(log.path + ".1"))
		log.logs(readings(110, 111))
		log.must(os.RemoveAll(filepath.Dir(log.path) + "/archive"))
		log = log.elsewhere()
		log.gives("")
		for _, copied := range []int{30, 100} { // as rsync brings it after the log
			log.put("gauges.log.1", readings(0, copied))
			log.gives("")
		}
		log.logs(readings(111, 112))
	})
}

func TestManyOldFilesThatComeBackAreNotPublishedAgain(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		for n := range 2 * mostForgotten {
			log.logs(readings(n, n+1))
			log.moveTo(fmt.Sprint("old/gauges.log-", 20300100+n))
		}
		old := filepath.Dir(log.path) + "/old"
		log.logs(readings(100, 101))
		log.must(os.Rename(old, old+" is away"))
		log.gives("")
		log.must(os.Rename(old+" is away", old))
		log.logs(readings(101, 102))
	})
}

func TestADatedBackupIsNotPublished(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 100))
		log.put("gauges-2030-01-31.log", readings(0, 100))
		log.logs(readings(100, 110))
		log = log.elsewhere()
		log.logs(readings(110, 111))
		log = log.stopped()
		log.put("gauges-2030-02-01.log", readings(0, 120))
		log.add("", readings(111, 130))
		log.rotate(".1")
		log.put("gauges-2030-02-02.log", readings(130, 160))
		log.add("", readings(130, 170))
		log.gives(readings(111, 170))
	})
}

func TestAnArchiveFromBeforeTheFirstRunIsLeftOut(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(200, 300))
		log.add(".1", readings(0, 200))
		log.written(".1", 0)
		log = log.elsewhere()
		log.logs(readings(300, 301))
		log.warned("left out")
	})
}

func TestLateLinesAreFoundFromAnEarlierPosition(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 50))
		position := log.Position()
		log.rotate(".1")
		log.logs(readings(50, 55))
		log.add(".1", readings(55, 65))
		log.gives(readings(55, 65))
		log = log.from(position, 50)
		log.logs(readings(65, 66))
		log.elsewhere().logs(readings(66, 67))
	})
}

func TestALogThatKeepsItsLastLinesAtARotationRepeatsNone(t *testing.T) {
	t.Parallel()
	log, kept := newFollowedLog(t), "2030-01-31 09:01 normal\n2030-01-31 09:02 normal\n"
	log.logs("2030-01-31 09:00 normal\n" + kept)
	log.rotate(".1")
	log.add("", kept)
	log.logs("2030-01-31 09:03 normal\n")
}

func TestAReplacedLogOfEqualLinesStopsTheFollower(t *testing.T) {
	t.Parallel()
	for answer, want := range map[Choice]string{Skip: "tip\n", Publish: "tip\ntip\ntip\n"} {
		log := newFollowedLog(t)
		log.logs("tip\ntip\n")
		log.replace("tip\ntip\ntip\n")
		log = log.stops(answer)
		log.gives(want)
		log.stopped().logs("tip\n")
	}
}

func TestEqualLinesAreNewOnceTheLogHasBeenSeenEmpty(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	for range 3 {
		log.logs("tip\ntip\n")
		log.put("gauges.log", "")
		log.gives("")
	}
}

func TestUnreadableLinesAreNotTakenForThoseOfAnEmptiedLog(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 50))
		clear(log.published)
		log.put("gauges.log", "")
		log.gives("")
		log.logs(readings(50, 60))
	})
}

func TestFilesThatAreDeletedUnreadAreReportedByTheNextRun(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 20))
		log.add("", readings(20, 70))
		log.rotate(".1")
		log.add("", readings(70, 71))
		for range 2 { // while the post is down
			*log.skipped += time.Minute
			log.Look()
			log.Read()
			log.must(os.RemoveAll(log.path + ".1"))
		}
		log = log.stopped()
		log.gives(readings(70, 71))
		log.warned("are lost")
		log = log.stopped()
		log.gives("")
		log.warned()
	})
}

func TestAStopOnAnEmptyLogHidesNoDeletedFile(t *testing.T) {
	withEachKindOfLine(t, func(first followedLog, readings func(int, int) string) {
		for _, heading := range []string{"", "time,level\n"} {
			log := newFollowedLog(first.t)
			log.logs(heading + readings(0, 20))
			log.rotate(".1")
			log.logs(heading)
			log.written("", 0)
			log.gives("")
			log.add(".1.gz", gzipped(heading+readings(120, 170)))
			log.must(os.Remove(log.path + ".1"))
			log.replace(heading + readings(170, 175))
			log = log.stopped()
			log.gives(readings(120, 170) + heading + readings(170, 175))
			log.warned("are lost")
		}
	})
}

func TestANameIsLearntThoughItsFileIsCompressedAtOnce(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 20))
		log.moveTo("../done/gauges.log.1")
		log.put("../done/gauges.log.2.gz", gzipped(readings(0, 20)))
		log.must(os.Remove(filepath.Dir(log.path) + "/../done/gauges.log.1"))
		log.logs(readings(20, 21))
		log.put("../done/gauges.log.1.gz", gzipped(readings(20, 90)))
		log.replace(readings(90, 91))
		log.stopped().gives(readings(21, 91))
	})
}

func TestALoggerMayWriteIntoRoomThatItHasSetAside(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	file, err := os.Create(log.path)
	log.must(err)
	defer func() { log.must(file.Close()) }()
	log.must(file.Truncate(1 << 16))
	for n := range 8 {
		_, err := file.WriteString(strings.Repeat("tip\n", 700))
		log.must(err)
		log.written("", 0) // as through a memory map
		if log.gives(strings.Repeat("tip\n", 700)); n == 4 {
			log = log.stopped()
		}
		log.warned()
	}
}

func TestAClockThatIsSetBackDoesNotTurnTheFilesRound(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 20))
		for n := range 3 {
			log.add("", readings(20+n, 21+n))
			log.written("", int64(9-n))
			log.rotate(fmt.Sprint(".", 3-n))
		}
		log.stopped().gives(readings(20, 23))
	})
}

func TestAChangeFromCountsToDatesKeepsTheOrder(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 20))
		for n, ending := range []string{".2", ".1", "-20300131", "-20300201"} {
			log.add("", readings(20+n, 21+n))
			log.written("", int64(n))
			log.rotate(ending)
		}
		log.stopped().gives(readings(20, 24))
	})
}

func TestANeighboursLogIsNoOldFile(t *testing.T) {
	t.Parallel()
	log := followFrom(t, t.TempDir()+"/gauge", Position{})
	log.add("-2", "another log\n")
	log.logs("a\n")
}

func TestANewFileWithTheInodeOfACopyIsRead(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		const heading = "time,level\n"
		log.logs(heading + readings(0, 20))
		position := log.Position()
		log.rotate(".2")
		log.add(".1", heading+readings(20, 40))
		quietDay := Sample{Size: int64(len(heading)), Head: []byte(heading), Tail: []byte(heading)}
		position.Files = append(position.Files, Mark{Path: log.path + ".1", FileID: FileID{Inode: IDOf(log.path + ".1").Inode}, Sample: quietDay, Stored: quietDay.Size, Copy: true})
		log.from(position, log.sent).gives(heading + readings(20, 40))
	})
}

func TestAQuietDayRepeatsNoAlarm(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 2))
		log.rotate(".1")
		log.add(".3.gz", gzipped(""))
		log.logs(readings(2, 3))
		log.add(".2.gz", gzipped(readings(0, 2)))
		log.must(os.Remove(log.path + ".1"))
		log.gives("")
	})
}

func TestLinesThatThePostCannotShowAreNamedWithTheirPlaces(t *testing.T) {
	t.Parallel()
	log, named := newFollowedLog(t), ""
	log.add("", "b\nc\n\nd\ne\nf\n")
	log.Look()
	_, err := log.Place(Record{
		Lines: []uint64{'a', 'b', 0, 0, 'e'}, Whole: true,
		Fingerprint: func(line Line) (uint64, error) { return uint64(line.Text[0]), nil },
		Unreadable:  func(place int, line Line) { named += fmt.Sprintf("%d%s ", place, line.Text) },
	})
	if log.must(err); named != "2c 3d " {
		t.Errorf("it named %q", named)
	}
}

func TestOnlyWhatTheReplacedLogHadIsInDoubt(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.logs("tip\ntip\ntip\n")
	log.rotate(".1")
	log.logs("tip\ntip\n")
	log.replace("tip\ntip\ntip\n")
	log.stops(Skip).gives("tip\n")
}
