package stick

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// rot flips a bit of packet n in a folder's log.
func rot(t *testing.T, folder string, n uint64) {
	files, err := vfs.OpenFolder(folder)
	must(t, err)
	must(t, errors.Join(store.Flip(files, n), files.Close()))
}

// The segment is full and sealed, so the post takes it for whole until it reads it.
func TestAStickOutlivesAndMendsABadBitAtThePost(t *testing.T) {
	longtest.Only(t)
	const last = 16384 + 100
	s, stick := newSite(t), t.TempDir()
	s.publish(last)
	s.stop()
	s.export("post", stick)
	rot(t, logFolder(s.Folder("post")), 100)
	if got := s.export("post", stick); got != (Exported{Packets: last}) {
		t.Fatalf("the second export gave %+v", got)
	}
	if got, err := s.seed("post", stick); err != nil || got != (Imported{Added: 1, Delivered: last}) {
		t.Fatalf("the import gave %+v, %v", got, err)
	}
	s.expect("post", 0, 0, last)
}

func TestTwoDamagedCopiesOfABlockMendEachOther(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	rot(t, logFolder(s.Folder("post")), 100)
	rot(t, stick, 110)
	s.export("post", stick)
	_, err := s.seed("post", stick)
	must(t, err)
	s.expect("post", 0, 0, 300)
}

// The whole site goes back to old disks and carries on, so a stick has the only copy of 100 updates.
func TestAStrandedBranchOnAStickIsKeptAndPublishedAgain(t *testing.T) {
	longtest.Only(t)
	for _, exportAgain := range []bool{false, true} {
		s, stick := exported(t)
		s.stop()
		site, old := filepath.Dir(s.Folder("post")), filepath.Join(t.TempDir(), "old")
		must(t, os.CopyFS(old, os.DirFS(site)))
		s.start()
		s.publish(100)
		s.export("post", stick)
		s.stop()
		for _, name := range []string{"post", "one", "two"} {
			must(t, os.RemoveAll(logFolder(s.Folder(name))))
			must(t, os.Rename(logFolder(filepath.Join(old, name)), logFolder(s.Folder(name))))
		}
		for s.published = 300; s.published < 320; s.stop() { // two terms, to be the newer side
			s.start()
			s.publish(10)
		}
		if exportAgain {
			s.export("post", stick)
		}
		if got, err := s.seed("one", stick); err != nil || got.Stranded < 100 || got.Delivered != 320 {
			t.Fatalf("the import gave %+v, %v", got, err)
		}
		s.start()
		for range 100 {
			s.step()
		}
		s.stop()
		s.expect("two", 0, 0, 400)

		s.export("post", stick)
		shelved, err := filepath.Glob(filepath.Join(stick, "stranded-*.seg"))
		if err != nil || len(shelved) == 0 {
			t.Fatalf("the stick has the branches %q, %v", shelved, err)
		}
		must(t, os.Truncate(shelved[0], 0))
		s.export("post", stick)
		if count, err := s.read(stick); count != 400 || err != nil {
			t.Errorf("without its copy of a branch that has come back, the stick gives %d updates, and %v", count, err)
		}
	}
}

func TestAnExportWaitsForTheMarkOfWhatWasJustAccepted(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	accepted := false
	for !accepted {
		s.nodes[0].Offer(s.now, ledger.Offer{Counter: 1, Body: body(1), Done: func(_ time.Duration, o ledger.Outcome) { accepted = o.Verdict == ledger.Accepted }})
		s.step()
	}
	var running sync.WaitGroup
	running.Go(func() {
		time.Sleep(200 * time.Millisecond)
		for range 30 {
			s.step()
		}
	})
	defer running.Wait()
	if got := s.export("post", stick); got.Packets != 1 {
		t.Fatalf("the export gave %+v", got)
	}
}
