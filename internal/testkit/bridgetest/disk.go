package bridgetest

import (
	"archive/zip"
	"errors"
	"io"
	"os"
	"testing"

	"tidecast/internal/base/vfs"
)

// SimDisk is a simulated folder with locks.
type SimDisk struct {
	*vfs.Sim
	Locked map[string]bool
}

func NewSimDisk(seed uint64) *SimDisk { return &SimDisk{vfs.NewSim(seed), map[string]bool{}} }

type unlocker func()

func (u unlocker) Close() error { u(); return nil }

func (d *SimDisk) Lock(name string) (io.Closer, error) {
	if d.Locked[name] {
		return nil, vfs.ErrInUse
	}
	d.Locked[name] = true
	return unlocker(func() { delete(d.Locked, name) }), nil
}

// Unzip gives a folder with an archive's files.
func Unzip(t *testing.T, path string) (folder string) {
	archive, err := zip.OpenReader(path)
	if folder = t.TempDir(); err == nil {
		err = errors.Join(os.CopyFS(folder, archive), archive.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return folder
}
