package notice

import (
	"os"
	"testing"
)

func TestOnlyTheLatestNoticeShowsAndOnlyWhileItsFolderIsOpen(t *testing.T) {
	path := t.TempDir()
	folder, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []Notice{New(0, 0), New(7, 100), New(7, 300), New(7, 20), New(3, 5), New(1<<64-1, 1<<63), New(0, 9)} {
		if err := Post(folder, want); err != nil {
			t.Fatal(err)
		}
		if got := Read(path); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if err := folder.Close(); err != nil {
		t.Fatal(err)
	}
	if got := Read(path); got != (Notice{}) {
		t.Errorf("%v outlives its node", got)
	}
}
