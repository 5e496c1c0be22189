package stick

import (
	"errors"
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
