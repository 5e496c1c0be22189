package enrol

import (
	"os"
	"path/filepath"
	"testing"

	"tidecast/internal/base/site"
)

func TestAnInstallThatCannotWriteDoesNotSpendTheFirstStart(t *testing.T) {
	office, _ := newOffice(t)
	folder := t.TempDir()
	obstacle := filepath.Join(folder, site.LogFolder) // unlike a mode, it stops root too
	if err := os.Symlink("nowhere/log", obstacle); err != nil {
		t.Fatal(err)
	}
	if _, _, err := office.Install(site.PostName, folder); err == nil {
		t.Fatal("the post was installed where it can keep no log")
	} else if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	if _, first, err := office.Install(site.PostName, folder); !first || err != nil {
		t.Errorf("at the second try, first is %t: %v", first, err)
	}
}
