package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Files names all that a run writes in its folder. The last says that the others are a run's.
func Files() (names []string) {
	for _, table := range new(Run).tables() {
		names = append(names, table.name())
	}
	return append(names, "result.json", "report.html", scenarioFile, nextMetaFile, metaFile)
}

// CheckFolder refuses a folder in which a run would replace anything but an earlier run's records.
func CheckFolder(dir string) error {
	found := slices.DeleteFunc(Files(), func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err != nil
	})
	if len(found) == 0 {
		return nil
	}
	if meta, err := readMetaFile(dir); err != nil || meta.Version == 0 {
		return fmt.Errorf("%s would be overwritten, and no run made it: give another --out", filepath.Join(dir, found[0]))
	}
	return nil
}

// removeRecords takes run.json last, so that whatever a crash leaves is still known for a run's.
func removeRecords(dir string) error {
	if err := CheckFolder(dir); err != nil {
		return err
	}
	for _, name := range Files() {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
