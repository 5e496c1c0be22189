package stick

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// failingOnce is a folder in which some files cannot be opened until they have been renamed or replaced.
type failingOnce struct {
	vfs.FS
	names []string
}

func (f *failingOnce) Open(name string, create bool) (vfs.File, error) {
	if slices.Contains(f.names, name) {
		return nil, syscall.EIO
	}
	return f.FS.Open(name, create)
}

func (f *failingOnce) Rename(from, to string) error {
	f.names = slices.DeleteFunc(f.names, func(name string) bool { return name == from || name == to })
	return f.FS.Rename(from, to)
}

func TestAnExportLeavesAStickAloneWhileItsManifestCannotBeRead(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(10)
	s.stop()
	behind, err := OpenNode(ledger.Config{Identity: s.members[1], FS: vfs.ReadFolder(logFolder(s.Folder("one")))})
	must(t, err)
	s.start()
	s.publish(90)
	s.stop()
	s.export("post", stick)
	folder, err := vfs.OpenFolder(stick)
	must(t, err)
	_, err = behind.ExportTo(t.Context(), ledger.Config{Identity: s.members[1], FS: &failingOnce{folder, []string{"export.state", "ledger.state"}}}, quiet)
	must(t, errors.Join(behind.Close(), folder.Close()))
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("the export gave %v", err)
	}
	if count, err := s.read(stick); count != 100 || err != nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
}

// exportThrough is exportStopped, with some of the node's files failing.
func (s *testSite) exportThrough(member int, to string, failing ...string) error {
	identity := s.members[member]
	source, err := OpenNode(ledger.Config{Identity: identity, FS: &failingOnce{vfs.ReadFolder(logFolder(s.Folder(identity.Name))), failing}})
	must(s.t, err)
	folder, err := vfs.OpenFolder(to)
	must(s.t, err)
	_, err = source.ExportTo(s.t.Context(), ledger.Config{Identity: identity, FS: folder}, quiet)
	must(s.t, errors.Join(source.Close(), folder.Close()))
	return err
}

func TestAStickSaysThatItLacksABranchWhichItsNodeCouldNotRead(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(200)
	opening := s.opening(64, s.members[0].Post.Appointment)
	s.stop()
	s.tell("one", opening)
	files, err := filepath.Glob(filepath.Join(logFolder(s.Folder("one")), "stranded-*.seg"))
	must(t, err)
	if err := s.exportThrough(1, stick, filepath.Base(files[0])); !errors.Is(err, errUnreadBranch) || !errors.Is(err, ErrIncomplete) {
		t.Errorf("the export gave %v", err)
	}
	if _, err := s.read(stick); !errors.Is(err, errUnreadBranch) {
		t.Errorf("reading gave %v", err)
	}
	if err := s.exportThrough(1, stick); !lacksOnlyThePostsList(err) {
		t.Errorf("the second export gave %v", err)
	}
	if _, err := s.read(stick); errors.Is(err, errUnreadBranch) {
		t.Errorf("after a whole export, reading gave %v", err)
	}
}
