package stick

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/notice"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// read counts the updates that a stick or a node's folder gives, and checks each.
func (s *testSite) read(path string) (count uint64, err error) {
	var source *Source
	if identity, loadErr := enrol.Load(path); loadErr == nil {
		source, err = OpenNode(ledger.Config{Identity: identity, FS: vfs.ReadFolder(logFolder(path))})
	} else {
		source, err = openForReading(path, nil)
	}
	if err != nil {
		return 0, err
	}
	err = source.Read(s.t.Context(), Reading{Gap: func(_, _ uint64) {}, Update: func(u ledger.Update) error {
		if count++; !bytes.Equal(u.Body, body(u.Cursor.Seq)) {
			s.t.Errorf("%s has the wrong update %d", path, u.Cursor.Seq)
		}
		return nil
	}})
	return count, errors.Join(err, source.Close())
}

// exportStopped is an export that does not wait for the node to save more.
func (s *testSite) exportStopped(node, to string) (Exported, error) {
	identity, err := enrol.Load(node)
	must(s.t, err)
	source, err := OpenNode(ledger.Config{Identity: identity, FS: vfs.ReadFolder(logFolder(node))})
	must(s.t, err)
	folder, err := vfs.OpenFolder(to)
	must(s.t, err)
	defer func() { must(s.t, errors.Join(source.Close(), folder.Close())) }()
	return source.ExportTo(s.t.Context(), ledger.Config{Identity: identity, FS: folder}, quiet)
}

func copyOf(t *testing.T, folder string) string {
	twin := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(twin, os.DirFS(folder)))
	return twin
}

const firstSegment = "000000000000.seg"

func TestAStickWithAnyOneStateFileEmptyGivesEveryUpdateAndSaysSo(t *testing.T) {
	s, whole := exported(t)
	for _, name := range []string{"export.state", "log.state", "facts.state", "ledger.state"} {
		stick := copyOf(t, whole)
		must(t, os.Truncate(filepath.Join(stick, name), 0))
		count, err := s.read(stick)
		if wantError(t, err, name); count != 300 {
			t.Errorf("with %s empty, the stick gives %d updates", name, count)
		}
		must(t, os.RemoveAll(logFolder(s.Folder("late"))))
		if got, err := s.seed("late", stick); !errors.Is(err, ErrPartial) || got.Delivered != 300 {
			t.Errorf("with %s empty, the import gave %+v, %v", name, got, err)
		}
		s.export("post", stick)
		if count, err = s.read(stick); count != 300 || err != nil {
			t.Errorf("with %s mended, the stick gives %d updates, and %v", name, count, err)
		}
	}
}

func TestAFolderThatHasLostItsMarkIsNotTakenForEmpty(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	must(t, os.Truncate(filepath.Join(logFolder(s.Folder("one")), "ledger.state"), 0))
	_, err := s.read(s.Folder("one"))
	wantError(t, err, "300 more packets")
	// Its packets are of use to anybody who has the mark.
	must(t, os.Remove(filepath.Join(stick, firstSegment)))
	if got, err := s.exportStopped(s.Folder("one"), stick); !errors.Is(err, ErrIncomplete) || got.Written != 300 {
		t.Errorf("the export gave %+v, %v", got, err)
	}
	if count, err := s.read(stick); count != 300 || err != nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
}

func TestAFolderThatHasLostItsMarkAndItsPacketsIsNotTakenForEmpty(t *testing.T) {
	s := newSite(t)
	s.publish(300)
	s.stop()
	for _, name := range []string{"ledger.state", firstSegment} {
		must(t, os.Remove(filepath.Join(logFolder(s.Folder("one")), name)))
	}
	_, err := s.read(s.Folder("one"))
	wantError(t, err, "ledger.state is missing")
	_, err = s.exportStopped(s.Folder("one"), t.TempDir())
	wantError(t, err, "ledger.state is missing")
}

func TestAMissingEndFailsEveryCommand(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(300)
	s.stop()
	must(t, os.Truncate(filepath.Join(logFolder(s.Folder("post")), firstSegment), 128*1156))
	if got, err := s.exportStopped(s.Folder("post"), stick); !errors.Is(err, ErrIncomplete) || got.Lacking != 172 {
		t.Errorf("the export gave %+v, %v", got, err)
	}
	for _, path := range []string{s.Folder("post"), stick} {
		_, err := s.read(path)
		wantError(t, err, "accepted updates follow number 128")
	}
	_, err := s.seed("late", stick)
	wantError(t, err, "lacks 172 accepted packets")
}

func TestAnExportSparesAnotherSitesStickThatHasLostItsHeader(t *testing.T) {
	s, stick := exported(t)
	stranger, _ := exported(t)
	for _, name := range []string{"log.state", "export.state"} {
		must(t, os.Truncate(filepath.Join(stick, name), 0))
		_, err := stranger.tryExport("post", stick)
		wantError(t, err, "another site")
	}
	if got, _ := s.seed("late", stick); got.Delivered != 300 {
		t.Errorf("the import gave %+v", got)
	}
}

func TestAStickDoesNotHideThatAPostIsOld(t *testing.T) {
	s, stick := exported(t)
	backup := copyOf(t, logFolder(s.Folder("post")))
	s.publish(100)
	s.export("post", stick)
	s.stop()
	must(t, os.RemoveAll(logFolder(s.Folder("post"))))
	must(t, os.Rename(backup, logFolder(s.Folder("post"))))
	s.expectDoubtAfterImport(stick, 400)
}

// A tablet in a busy stream has saved its mark and its packets at different times, whenever one looks.
func TestAnExportOfABusyNodeIsWhole(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(10)
	next := uint64(10)
	busy := func() {
		for range 5 {
			next++
			s.nodes[0].Offer(s.now, ledger.Offer{Counter: next, Body: body(next), Done: func(time.Duration, ledger.Outcome) {}})
			s.step()
		}
	}
	for _, node := range []int{0, 1} {
		busy()
		accepted := s.nodes[0].Status(s.now).Accepted
		source, err := openRunning(ledger.Config{Identity: s.members[node], FS: vfs.ReadFolder(logFolder(s.Folder(s.members[node].Name)))}, func() notice.Notice { return notice.Notice{} }, busy)
		must(t, err)
		folder, err := vfs.OpenFolder(stick)
		must(t, err)
		_, err = source.ExportTo(t.Context(), ledger.Config{Identity: s.members[node], FS: folder}, quiet)
		must(t, errors.Join(err, source.Close(), folder.Close()))
		if count, err := s.read(stick); count < accepted || err != nil {
			t.Errorf("of %d updates, node %d's export gives %d, and %v", accepted, node, count, err)
		}
	}
}

func TestAFolderInMemoryIsNoStick(t *testing.T) {
	mounts, _ := os.ReadFile("/proc/mounts")
	if !bytes.Contains(mounts, []byte(" /dev/shm tmpfs ")) || onOneDisk("/dev/shm", "/") {
		t.Skip("needs /dev/shm to be a file system in memory")
	}
	if place := placeOf("/dev/shm", "/"); place != Memory {
		t.Errorf("/dev/shm is taken for place %d", place)
	}
}

func TestAStickKeepsThatItsNodeCouldNotSaveAllThatItHad(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(10)
	source, err := OpenNode(ledger.Config{Identity: s.members[1], FS: vfs.ReadFolder(logFolder(s.Folder("one")))})
	must(t, err)
	source.manifest.Short = source.view.End + 1 // only root can mount a read-only disk
	folder, err := vfs.OpenFolder(stick)
	must(t, err)
	_, err = source.ExportTo(t.Context(), ledger.Config{Identity: s.members[1], FS: folder}, quiet)
	wantError(t, err, "read-only")
	must(t, errors.Join(source.Close(), folder.Close()))
	_, err = s.read(stick)
	wantError(t, err, "read-only")
	s.export("post", stick)
	_, err = s.read(stick)
	must(t, err)
}

func TestAFlippedBitCostsAnExportNothing(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(200)
	s.stop()
	segment := filepath.Join(logFolder(s.Folder("one")), firstSegment)
	data, err := os.ReadFile(segment)
	must(t, err)
	data[70*1156+500] ^= 16
	must(t, os.WriteFile(segment, data, 0o600))
	s.export("one", stick)
	if count, err := s.read(stick); count != 200 || err != nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
}

// An earlier release kept no anchor, so only the times of its state files show a copy, and an import writes to those.
func TestAnImportDoesNotHideThatAPostsFolderIsABackup(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	log := logFolder(s.Folder("post"))
	folder, err := vfs.OpenFolder(log)
	must(t, err)
	born := folder.Born(vfs.LockName)
	if must(t, folder.Close()); born < 1<<32 { // or it is a generation
		t.Skip("this file system does not say when a file was made")
	}
	var disk jobs
	editState := func(edit func(state map[string]json.RawMessage)) {
		folder, err := vfs.OpenFolder(log)
		must(t, err)
		value, data, err := store.OpenValue(folder, &disk, "ledger")
		state := map[string]json.RawMessage{}
		must(t, errors.Join(err, json.Unmarshal(data, &state)))
		edit(state)
		data, err = json.Marshal(state)
		must(t, errors.Join(err, disk.await(func(done store.Done) { value.Set(data, done) }), folder.Close()))
	}
	editState(func(state map[string]json.RawMessage) { delete(state, "Anchor") })
	anchors, err := filepath.Glob(filepath.Join(log, "anchor-*"))
	for _, anchor := range anchors {
		err = errors.Join(err, os.Remove(anchor))
	}
	must(t, errors.Join(err, os.Chtimes(filepath.Join(log, "ledger.state"), time.Time{}, time.Now().Add(-time.Hour)))) // as `cp -a` leaves it
	_, err = Import(t.Context(), s.Folder("post"), stick, 0, quiet)
	must(t, err)
	editState(func(state map[string]json.RawMessage) {
		if state["Doubt"] == nil {
			t.Error("the post has no doubt of its log")
		}
	})
}

func TestAStickThatOnlySeemsLongerLeavesAPostNoDoubt(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	must(t, os.WriteFile(filepath.Join(stick, "000000016384.seg"), bytes.Repeat([]byte{0xa5}, 20_000), 0o600))
	_, _ = s.seed("post", stick) // it may well say that the stick is damaged
	s.start()
	for range 10_000 {
		s.step()
	}
	if status := s.nodes[0].Status(s.now); status.State != ledger.StateAccepting {
		t.Fatalf("the post is %+v", status)
	}
}

func TestAFalseMarkOnAStickDoesNotPushOutTheTrueOne(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(_ *store.Log, m *manifest) {
		const packetsEnd = 1 + 12 + 8
		m.Proofs[len(m.Proofs)-1][packetsEnd-3]++
	})
	s.export("post", stick)
	must(t, os.Remove(filepath.Join(stick, "ledger.state"))) // it has the mark too
	_, err := s.seed("late", stick)
	must(t, err)
	s.expect("late", 0, 0, 300)
}

func TestARecordSaysWhomAPromotionWentWithout(t *testing.T) {
	s, stick := exported(t)
	promote := func() *testNode {
		must(t, s.nodes[0].Promote(s.now))
		for range 200 {
			s.step()
		}
		return s.nodes[0]
	}
	promote() // on its panel's word, which shows that nothing is missing
	s.export("post", stick)
	s.stop()
	must(t, os.RemoveAll(logFolder(s.Folder("post"))))
	_, err := s.seed("post", stick)
	must(t, err)
	s.start()
	post := promote()
	s.publish(5)
	expect := func(names string) {
		t.Helper()
		_, err := s.tryExport("post", stick)
		_, readErr := Read(t.Context(), stick, Reading{Update: func(ledger.Update) error { return nil }})
		if names == "" {
			must(t, errors.Join(err, readErr))
			return
		}
		wantError(t, err, "not heard from "+names+",")
		wantError(t, readErr, "not heard from "+names+",")
	}
	expect("late, later")

	// The last release must open the stick, and its export keeps only the fields that it knows.
	folder, err := vfs.OpenFolder(stick)
	must(t, err)
	var disk jobs
	value, m, err := openManifest(folder, &disk)
	if must(t, err); m.Version != 4 {
		t.Errorf("the stick has version %d", m.Version)
	}
	m.Unheard = nil
	must(t, errors.Join(m.save(value, &disk), folder.Close()))
	_, err = Read(t.Context(), stick, Reading{Update: func(ledger.Update) error { return nil }})
	wantError(t, err, "not heard from late, later,")

	post.NoteBack(s.now, func(id site.ID) bool { return id == s.members[3].ID })
	s.step()
	expect("later")

	_, err = s.seed("later", stick)
	must(t, err)
	s.export("later", stick)
	expect("")
}

func TestATabletsRecordDoesNotPassWhileAPromotionMayHaveLeftABranch(t *testing.T) {
	s, stick := exported(t)
	wait := func() {
		for range 200 {
			s.step()
		}
	}
	s.stop()
	must(t, os.RemoveAll(logFolder(s.Folder("post"))))
	_, err := s.seed("post", stick)
	must(t, err)
	s.start()
	must(t, s.nodes[0].Promote(s.now))
	wait()
	s.publish(5)
	faults := func(name, to string) (all []error) {
		_, err := s.tryExport(name, to)
		for _, path := range []string{to, s.Folder(name)} {
			_, readErr := Read(t.Context(), path, Reading{Update: func(ledger.Update) error { return nil }})
			all = append(all, readErr)
		}
		return append(all, err)
	}
	fresh := t.TempDir()
	for _, err := range slices.Concat(faults("one", stick), faults("one", fresh)) { // the first has the post's export from before
		wantError(t, err, "only the post knows")
	}
	for _, name := range []string{"post", "two"} {
		wantError(t, faults(name, stick)[0], "not heard from late, later,")
	}
	s.nodes[0].NoteBack(s.now, func(site.ID) bool { return true })
	wait()
	s.nodes[0].NoteBack(s.now, func(site.ID) bool { return true })
	wait()
	must(t, errors.Join(faults("one", fresh)...))
}

func TestATabletsRecordPassesOnceAllHaveAnsweredAPromotionWithNoHistory(t *testing.T) {
	s := newSite(t)
	must(t, s.nodes[0].Promote(s.now))
	s.publish(5)
	_, err := s.tryExport("one", t.TempDir())
	wantError(t, err, "only the post knows")
	for range 200 {
		s.nodes[0].NoteBack(s.now, func(site.ID) bool { return true })
		s.step()
	}
	s.export("one", t.TempDir())
}
