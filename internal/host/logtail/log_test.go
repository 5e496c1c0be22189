package logtail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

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
	log.add(".1.gz", gzipped("a\n"))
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
	log.rerun().gives(all)
}

func TestFollowingEndsAnUnfinishedLineWithItsFile(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "4,3.1\n4,")
	log.rotate(".2")
	log.gives("4,3.1\n")
	log.add(".2", "3.")
	log.rotate(".1")
	log.add("", "7,9.5\n")
	log.gives("4,3.\n7,9.5\n")
	log.warned("gauges.log")
}

func TestFollowingReadsAFileWithTwoNamesOnce(t *testing.T) {
	t.Parallel()
	for _, link := range []func(string, string) error{os.Symlink, os.Link} {
		log := newFollowedLog(t)
		for _, day := range []string{".2027-01-07", ".2027-01-08"} {
			log.add(day, day+"\n")
			log.must(errors.Join(os.RemoveAll(log.path), link(log.path+day, log.path)))
			log.gives(day + "\n")
		}
		log.rerun().gives(".2027-01-07\n.2027-01-08\n")
		log.warned()
	}
}

func TestFollowingReadsNoFileTwiceWhateverItIsRenamed(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	for n := 1; n < 5; n++ {
		log.add("", fmt.Sprintln(n))
		log.gives(fmt.Sprintln(n))
		log.rotate(fmt.Sprint(".", n))
	}
	log.warned()
}

func TestFollowingOrdersDatesThatEndInTheirYear(t *testing.T) {
	t.Parallel()
	for _, days := range [][]string{{".31-12-2026", ".30-01-2027", ".01-02-2027"}, {"-12.31.2026", "-01.12.2027", "-02.01.2027"}} {
		log := newFollowedLog(t)
		for _, day := range days {
			log.add(day, day+"\n")
		}
		log.gives(strings.Join(days, "\n") + "\n")
	}
}

func TestFollowingSeesFromTheirTimesThatCountsRise(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	for n := range int64(2) {
		log.add(fmt.Sprint(".", n+1), fmt.Sprintln(n+1))
		log.written(fmt.Sprint(".", n+1), n)
	}
	log.gives("1\n2\n")
}

func TestFollowingPassesOverNoNewerFileInSilence(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a\n")
	log.written("", 0)
	log.gives("a\n")
	log.add(".20270107", "a\n") // a copy
	log.gives("")
	log.must(os.Remove(log.path + ".20270107"))
	log.rotate(".1")
	log.add("", "b\n")
	log.rotate(".2")
	log.add("", "c\n")
	log.gives("b\nc\n")
}

func TestFollowingGivesLinesThatAreAddedToAnOldFile(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a1\n")
	log.rotate(".1")
	log.add("", "b1\nb")
	log.gives("a1\nb1\n")
	log.add(".1", "a2\na")
	log.gives("a2\n")
	log.add(".1", "3\n")
	log.must(os.Remove(log.path + ".1"))
	log.add("", "2\n")
	log.gives("a3\nb2\n")
}

func TestFollowingTakesNoNewFileForOneThatWasDeleted(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	for n := range 20 { // many file systems give the new file the number of the deleted one
		log.add("", fmt.Sprintln(n))
		log.gives(fmt.Sprintln(n))
		log.must(os.RemoveAll(log.path + ".1"))
		log.rotate(".1")
	}
	if open := slices.DeleteFunc(slices.Clone(log.files), func(f *file) bool { return f.source == nil }); len(open) > 2 || len(log.files) > 2+mostForgotten {
		t.Errorf("%d of %d files are still open", len(open), len(log.files))
	}
}

// moveTo starts a new file, and gives the old one any name.
func (l followedLog) moveTo(name string) {
	l.t.Helper()
	path := filepath.Join(filepath.Dir(l.path), name)
	l.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Rename(l.path, path)))
}

func TestFollowingFindsOldFilesThatKeepTheirExtension(t *testing.T) {
	t.Parallel()
	for _, endings := range [][]string{
		{"-2027-01-05", "-2027-01-06"}, {"_20270105", "_20270106"}, {".2", ".1"}, {".31-01-2027", ".01-02-2027"},
		{"-2027-01-05T09-00-00.000", "-2027-01-05T10-00-00.000"}, {"-2027-01-05-9", "-2027-01-05-10"},
	} {
		log := newFollowedLog(t)
		log.add("", "another log\n")
		log.moveTo("gauges-2.log")
		log.add("", "a\n")
		log.gives("a\n")
		for _, ending := range endings {
			log.moveTo("gauges" + ending + ".log")
			log.add("", ending+"\n")
		}
		log.gives(strings.Join(endings, "\n") + "\n")
		log.rerun().gives("a\n" + strings.Join(endings, "\n") + "\n")
		log.warned()
	}
}

func TestFollowingMissesNoFileOfAnUnknownNameInSilence(t *testing.T) {
	t.Parallel()
	names := []string{"gauges-%d.log", "day%d.txt"}
	if runtime.GOOS == "linux" {
		names = append(names, "old/gauges.log.%d", "anywhere/gauges.log.%d")
	}
	for _, name := range names {
		log := newFollowedLog(t)
		for n := range 4 {
			log.add("", fmt.Sprintln(n))
			if log.written("", int64(n)); n < 2 {
				log.gives(fmt.Sprintln(n))
			} else if n == 3 {
				log.gives("2\n3\n")
			}
			log.moveTo(fmt.Sprintf(name, n))
		}
		log.warned()
	}
}

func TestFollowingGoesOnInALongerCopyOfTheLog(t *testing.T) {
	t.Parallel()
	log, all := newFollowedLog(t), ""
	for i, added := range []string{"a\n", "b\nc", "", "d\n"} {
		all += added
		log.add(".new", all)
		log.must(os.Rename(log.path+".new", log.path))
		log.gives([]string{"a\n", "b\n", "", "cd\n"}[i])
	}
	log.must(os.Remove(log.path))
	log.add("", "no copy of it\n")
	log.gives("no copy of it\n")
	log.warned()
}

func TestFollowingTakesEqualLinesOfANewFileForNew(t *testing.T) {
	t.Parallel()
	for _, putAway := range []func(followedLog){
		func(l followedLog) { l.moveTo("gauges.old") },
		func(l followedLog) { l.must(errors.Join(os.Link(l.path, l.path+".0"), os.Remove(l.path))) },
		func(l followedLog) {
			l.add(".1.gz", gzipped("tip\n"))
			l.written(".1.gz", 0)
			l.must(os.Remove(l.path))
		},
	} {
		log := newFollowedLog(t)
		log.add("", "tip\n")
		log.written("", 0)
		log.gives("tip\n")
		putAway(log)
		log.add("", "tip\ntip\n")
		log.gives("tip\ntip\n")
	}
}

func TestFollowingStaysWithTheLogWhenTheClockIsSetBack(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	for _, day := range []string{".2027-01-07", ".2001-09-09"} {
		log.add(day, day+"\n")
		log.must(errors.Join(os.RemoveAll(log.path), os.Symlink(log.path+day, log.path)))
		log.gives(day + "\n")
	}
	log = newFollowedLog(t)
	for _, hour := range []int64{9, 0} {
		log.must(os.RemoveAll(log.path))
		log.add("", fmt.Sprintln(hour))
		log.written("", hour)
		log.gives(fmt.Sprintln(hour))
	}
}

func TestFollowingFindsOutALogThatWasEmptiedAndHasGrownAgain(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "level 1\n")
	log.gives("level 1\n")
	log.must(os.WriteFile(log.path, []byte("level 22\nlevel 3\n"), 0o600))
	log.gives("level 22\nlevel 3\n")
	log.warned("emptied")
}

func TestFollowingGoesOnInALogThatIsSavedWithABackup(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{".bak", "~", ".orig", ".~1~"} {
		log := newFollowedLog(t)
		log.add("", "a\n")
		log.gives("a\n")
		log.must(os.Rename(log.path, log.path+backup))
		log.add("", "a")
		log.gives("")
		log.add("", "\nb\n")
		log.gives("b\n")
		log.warned()
	}
}

func TestFollowingGivesWhatIsAddedToAnOldFileWhoseLinesEndWithCR(t *testing.T) {
	t.Parallel()
	log := newFollowedLog(t)
	log.add("", "a\r")
	log.rotate(".1")
	log.add("", "b\r")
	log.gives("a\nb\n")
	log.add(".1", "late\r")
	log.gives("late\n")
}

// refilled is a follower that has read one text, and was stopped while the log was emptied and given another.
func refilled(t *testing.T, before, after string) followedLog {
	log := newFollowedLog(t)
	log.add("", before)
	log.gives(before)
	log.must(os.WriteFile(log.path, []byte(after), 0o600))
	return log.stopped()
}

// See journal/bugs/equal-lines-pass-for-published-ones.md.
func TestALogThatRegainsTheSameLinesIsOneThatHasGrown(t *testing.T) {
	t.Parallel()
	refilled(t, "tip\ntip\n", "tip\ntip\ntip\n").gives("tip\n")
}

func TestFollowingFindsOutARefilledLogThatDiffersOnlyInItsMiddle(t *testing.T) {
	t.Parallel()
	for _, calm := range []string{strings.Repeat("level 3\n", 50), strings.Repeat("level 3\n", 50) + "end\n"} {
		before, after := calm+"level 3\n"+calm, calm+"level 9\n"+calm
		// It may instead have been cut to its last lines, and have grown again.
		refilled(t, before, after).stops(Publish).gives(after)
		for _, keepsCopy := range []bool{false, true} {
			log := newFollowedLog(t)
			log.add("", before)
			log.written("", 0)
			if log.gives(before); keepsCopy {
				log.add(".1.gz", gzipped(before))
			}
			if log.must(os.WriteFile(log.path, []byte(after), 0o600)); !keepsCopy {
				log = log.stops(Publish)
			}
			log.gives(after)
		}
	}
}

func TestALongLogIsNotReadAgainAtEachLineYetIsFoundOut(t *testing.T) {
	t.Parallel()
	log, calm, began := newFollowedLog(t), strings.Repeat("level 3\n", alwaysReread/8), time.Now()
	log.now = func() time.Time { return began.Add(*log.skipped) }
	log.add("", calm+"level 3\n"+calm)
	log.take()
	log.add("", "a\n")
	*log.skipped += time.Millisecond
	log.publish()
	after := calm + "level 9\n" + calm + "a\n"
	log.must(os.WriteFile(log.path, []byte(after), 0o600))
	log.written("", 0)
	*log.skipped += time.Millisecond
	log.Look()
	log.warned()
	log.stops(Publish).gives(after)
	log.warned("emptied")
}

func TestFollowingSaysThatALogWasEditedAndRepeatsNothing(t *testing.T) {
	withEachKindOfLine(t, func(log followedLog, readings func(int, int) string) {
		log.logs(readings(0, 50) + "levle 4\n" + readings(50, 100))
		log.replace(readings(0, 50) + "level 4\n" + readings(50, 101))
		log.gives(readings(100, 101))
		log.warned("edited")
	})
}

func TestAnEditAmongEqualLinesCannotBeToldFromANewLog(t *testing.T) {
	t.Parallel()
	log, calm := newFollowedLog(t), strings.Repeat("level 3\n", 50)
	log.logs(calm + "levle 4\n" + calm + "end\n")
	log.replace(calm + "level 4\n" + calm + "end\nnew\n")
	log.stops(Skip).gives("new\n")
}
