package stick

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANameThatTheDiskRefusesIsEscaped(t *testing.T) {
	folder := t.TempDir()
	for name, want := range map[string]string{"Flood 14:00?.pdf": "Flood 14%3A00%3F.pdf", "Flood 1400.pdf": "Flood 1400.pdf"} {
		err := saveUnderAnyName(folder, name, func(path string) error {
			if strings.ContainsAny(filepath.Base(path), ":?") { // as on exFAT
				return os.ErrNotExist
			}
			return os.WriteFile(path, nil, 0o600)
		})
		if _, found := os.Stat(filepath.Join(folder, want)); err != nil || found != nil {
			t.Errorf("%q: %v, %v", name, err, found)
		}
	}
}
