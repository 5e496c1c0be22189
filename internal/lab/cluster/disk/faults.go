package disk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidecast/internal/base/vfs"
)

func (n Node) snapshot() string { return filepath.Join(string(n), "snapshot") }

// Empty leaves the node only its identity and keys.
func (n Node) Empty() error {
	return errors.Join(os.RemoveAll(n.journal()), os.RemoveAll(n.Log()), os.MkdirAll(n.Log(), 0o700))
}

// Snapshot copies the log of a node that is not running, for Restore.
func (n Node) Snapshot() error {
	if err := os.RemoveAll(n.snapshot()); err != nil {
		return err
	}
	return os.CopyFS(n.snapshot(), os.DirFS(n.Log()))
}

// Restore puts back the log as at the last Snapshot, or an empty one if there was none.
func (n Node) Restore() error {
	if err := n.Empty(); err != nil {
		return err
	}
	if _, err := os.Stat(n.snapshot()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(n.Log(), os.DirFS(n.snapshot()))
}

// Corrupt damages bytes, each at a random place in the log of a node that is not running.
func (n Node) Corrupt(random *rand.Rand, places int) error {
	files, total, err := n.files()
	files = slices.DeleteFunc(files, func(f fs.FileInfo) bool {
		isBallast := strings.HasPrefix(f.Name(), vfs.BallastName) // damage there would test nothing
		if isBallast {
			total -= f.Size()
		}
		return isBallast
	})
	for ; err == nil && total > 0 && places > 0; places-- {
		offset, i := random.Int64N(total), 0
		for ; offset >= files[i].Size(); i++ {
			offset -= files[i].Size()
		}
		err = flip(filepath.Join(n.Log(), files[i].Name()), offset, vfs.DrawDamage(random))
	}
	return err
}

func (n Node) files() (files []fs.FileInfo, bytes int64, err error) {
	entries, err := os.ReadDir(n.Log())
	for _, entry := range entries {
		if info, gone := entry.Info(); gone == nil {
			files, bytes = append(files, info), bytes+info.Size()
		}
	}
	return files, bytes, err
}

func flip(path string, offset int64, bit byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var one [1]byte
	if _, err = file.ReadAt(one[:], offset); err == nil {
		_, err = file.WriteAt([]byte{one[0] ^ bit}, offset)
	}
	return errors.Join(err, file.Close())
}
