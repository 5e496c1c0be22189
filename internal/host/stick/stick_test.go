package stick

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

func quiet(_, _ uint64) {}

func (s *testSite) export(name, to string) Exported {
	s.t.Helper()
	result, err := s.tryExport(name, to)
	must(s.t, err)
	return result
}

func (s *testSite) tryExport(name, to string) (Exported, error) {
	s.t.Helper()
	result, err := Export(s.t.Context(), s.Folder(name), to, quiet)
	if err == nil && result.Place != SameDisk {
		s.t.Error("a folder beside the node's was taken for a stick")
	}
	result.Place = OwnDisk
	return result, err
}

func (s *testSite) seed(name, from string) (Imported, error) {
	// These nodes keep no anchor, and run so briefly that their files would have the times of a copy.
	_ = os.Chtimes(filepath.Join(logFolder(s.Folder(name)), "ledger.state"), time.Time{}, time.Now().Add(time.Hour)) // it may have none
	return Import(s.t.Context(), s.Folder(name), from, 0, quiet)
}

// exported is a site with 300 updates, and its post's export.
func exported(t *testing.T) (s *testSite, stick string) {
	s, stick = newSite(t), filepath.Join(t.TempDir(), "stream")
	s.publish(300)
	s.export("post", stick)
	return s, stick
}

// alter changes an export and keeps its checksums right, as only a forger would.
func (s *testSite) alter(stick string, change func(*store.Log, *manifest)) {
	folder, err := vfs.OpenFolder(stick)
	must(s.t, err)
	var disk jobs
	log, err := store.Open(0, store.Config{FS: folder, Disk: &disk, Site: s.members[0].Site, MaxPacket: packet.MaxSize})
	must(s.t, err)
	value, m, err := openManifest(folder, &disk)
	must(s.t, err)
	change(log, &m)
	data, err := json.Marshal(m)
	must(s.t, err)
	must(s.t, disk.await(func(done store.Done) { log.Sync(0, done); value.Set(data, done) }))
	must(s.t, errors.Join(log.Close(), folder.Close()))
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestAStickSeedsATabletAndIsBroughtUpToDate(t *testing.T) {
	s, stick := exported(t)
	got, err := s.seed("late", stick)
	if err != nil || got != (Imported{Added: 300, Delivered: 300}) {
		t.Fatalf("the import gave %+v, %v", got, err)
	}
	s.expect("late", 0, 0, 300)

	s.stop()
	s.start() // in a new term
	s.publish(100)
	if got := s.export("one", stick); got != (Exported{Packets: 400, Written: 100}) {
		t.Fatalf("the second export gave %+v", got)
	}
	if got, err = s.seed("late", stick); err != nil || got != (Imported{Added: 100, Delivered: 400}) {
		t.Fatalf("the second import gave %+v, %v", got, err)
	}
	s.expect("late", 0, 0, 400)
}

func TestUpdatesThatAreNotAcceptedAreNotReadFromAStick(t *testing.T) {
	longtest.Only(t)
	s, stick := exported(t)
	post := s.nodes[0]
	post.Offer(s.now, ledger.Offer{Counter: 301, Body: body(301), Done: func(time.Duration, ledger.Outcome) {}})
	post.Admit(s.now, 1, 300)
	s.disk.finish()
	if held := post.Status(s.now).Synced; held != 301 {
		t.Fatalf("the post has synced %d packets", held)
	}
	if got := s.export("post", stick); got != (Exported{Packets: 301, Written: 1, Unmarked: 1}) {
		t.Fatalf("the export gave %+v", got)
	}
	if count, err := s.read(stick); count != 300 || err == nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
	var shown []uint64
	_, err := Read(t.Context(), stick, Reading{Unconfirmed: true, Update: func(u ledger.Update) error { shown = append(shown, u.Cursor.Seq); return nil }})
	if len(shown) != 1 || shown[0] != 301 || !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("on request it gives %v, and %v", shown, err)
	}
	_, err = s.seed("late", stick)
	must(t, err)
	s.expect("late", 0, 0, 300)
}

func TestADamagedStickGivesWhatIsGoodAndCanBeMended(t *testing.T) {
	s, stick := exported(t)
	segment := filepath.Join(stick, "000000000000.seg")
	data, err := os.ReadFile(segment)
	must(t, err)
	data[100*1156+500] ^= 3 // one bit would be mended
	must(t, os.WriteFile(segment, data, 0o600))
	got, err := s.seed("late", stick)
	if !errors.Is(err, ErrPartial) || got != (Imported{Added: 299, Delivered: 100}) {
		t.Fatalf("the import gave %+v, %v", got, err)
	}
	if got := s.export("post", stick); got.Written != 1 {
		t.Fatalf("the second export gave %+v", got)
	}
	_, err = s.seed("late", stick)
	must(t, err)
	s.expect("late", 0, 0, 300)
}

func TestAnAlteredUpdateIsNotImported(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(log *store.Log, _ *manifest) {
		raw := log.Read(130, nil)
		raw[200]++
		log.Withdraw(0, 130, 131)
		log.Put(0, 130, raw)
	})
	_, err := s.seed("late", stick)
	wantError(t, err, "64 of the export's 300 packets")
	s.expect("late", 0, 0, 128)

	s.export("post", stick)
	_, err = s.seed("late", stick)
	must(t, err)
	s.expect("late", 0, 0, 300)
}

func TestAnAlteredMarkDeliversNothing(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(_ *store.Log, m *manifest) {
		mark := m.Proofs[len(m.Proofs)-1]
		mark[len(mark)-1]++
	})
	must(t, os.Remove(filepath.Join(stick, "ledger.state"))) // it has the mark too
	_, err := s.seed("late", stick)
	wantError(t, err, "no mark that this site's post signed")
	s.expect("late", 0, 0, 0)
}

func TestAnInterruptedExportSaysSoAndResumes(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(3000)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := Export(ctx, s.Folder("post"), stick, func(done, _ uint64) {
		if done > 1500 {
			interrupt()
		}
	})
	wantError(t, err, "canceled")
	got, err := s.seed("late", stick)
	wantError(t, err, "interrupted")
	if again := s.export("post", stick); got.Added == 0 || again.Written != 3000-got.Added {
		t.Fatalf("after importing %+v, the second export gave %+v", got, again)
	}
}

func TestAPostSeededFromAStickStillDoubtsItsLog(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	must(t, os.RemoveAll(logFolder(s.Folder("post"))))
	s.expectDoubtAfterImport(stick, 300)
}

// expectDoubtAfterImport fills the stopped post from a stick, and starts it with too few of its panel to vouch for it.
func (s *testSite) expectDoubtAfterImport(stick string, held uint64) {
	_, err := s.seed("post", stick)
	must(s.t, err)
	must(s.t, os.RemoveAll(logFolder(s.Folder("two"))))
	s.start()
	for range 1000 {
		s.step()
	}
	if status := s.nodes[0].Status(s.now); status.State != ledger.StateNeedsPromote || status.Held != held {
		s.t.Fatalf("with two tablets silent, the post is %+v", status)
	}
}

func TestRefusals(t *testing.T) {
	s, stick := exported(t)
	stranger, foreign := exported(t)
	export := func(name, to string) error {
		_, err := s.tryExport(name, to)
		return err
	}
	seed := func(name, from string) error {
		_, err := s.seed(name, from)
		return err
	}
	wantError(t, export("late", t.TempDir()), "no accepted updates")
	wantError(t, export("post", logFolder(s.Folder("one"))), "has other files in it")
	wantError(t, export("post", foreign), "another site")
	wantError(t, seed("late", foreign), "another site")
	wantError(t, seed("late", t.TempDir()), "not a folder that")
	wantError(t, seed("late", filepath.Join(stick, "absent")), "not a folder that")
	wantError(t, seed("one", stick), "in use by another")
	s.alter(stick, func(_ *store.Log, m *manifest) { m.Version = manifestVersion + 1 })
	wantError(t, seed("late", stick), "upgrade tidecast")

	_, err := stranger.seed("late", foreign)
	must(t, err)
}

func TestAQuotaTrimsTabletsButNeverThePost(t *testing.T) {
	longtest.Only(t)
	const segment, last = 16384, 2*16384 + 100
	s, stick := newSite(t), t.TempDir()
	s.publish(last)
	s.stop()
	s.expect("post", 1, 0, last)
	s.expect("one", 1, segment, last)

	s.export("post", stick)
	if got, err := Import(t.Context(), s.Folder("late"), stick, 1, quiet); err != nil || got.Shed != segment {
		t.Errorf("the import into a small tablet gave %+v, %v", got, err)
	}
	for _, name := range []string{"one", "late"} {
		n := s.open(name, 1)
		got, err := n.Read(ledger.Cursor{Seq: segment - 1}, 1, nil)
		if first, _ := n.NextHeld(0); len(got) > 0 || err != nil || first != segment || n.Missing(0) != last {
			t.Errorf("%s wants packet %d, holds from %d, and a reader of shed history got %v, %v", name, n.Missing(0), first, got, err)
		}
		n.close()
	}
	if got, err := s.tryExport("one", t.TempDir()); !errors.Is(err, ErrIncomplete) || got != (Exported{Packets: last - segment, Written: last - segment, Lacking: segment}) {
		t.Errorf("the export of a trimmed tablet gave %+v, %v", got, err)
	}
	if got := s.export("one", stick); got != (Exported{Packets: last}) {
		t.Errorf("a trimmed tablet left the post's export as %+v", got)
	}
}

var updates = flag.Uint64("updates", 100_000, "how many updates BenchmarkStick carries")

func BenchmarkStick(b *testing.B) {
	s := newSite(b)
	s.publish(*updates)
	var exporting, importing time.Duration = math.MaxInt64, math.MaxInt64
	for b.Loop() {
		stick, began := b.TempDir(), time.Now()
		s.export("post", stick)
		exporting, began = min(exporting, time.Since(began)), time.Now()
		got, err := s.seed("late", stick)
		if importing = min(importing, time.Since(began)); err != nil || got.Delivered != *updates {
			b.Fatalf("the import gave %+v, %v", got, err)
		}
		must(b, errors.Join(os.RemoveAll(stick), os.RemoveAll(logFolder(s.Folder("late")))))
	}
	b.ReportMetric(float64(*updates)/exporting.Seconds(), "exported/s")
	b.ReportMetric(float64(*updates)/importing.Seconds(), "imported/s")
}
