package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidecast/internal/host/logtail"
)

func TestAPowerCutTakesNoLineOfStandardInputOutOfItsFile(t *testing.T) {
	t.Parallel()
	file, err := os.Open(saveFile(t, "a\n"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	var synced []string
	sync := func(f *os.File) error { synced = append(synced, filepath.Base(f.Name())); return nil }
	lines := wholeLines{ctx: t.Context(), source: file, durable: logtail.Durable{Sync: sync}}
	if n, err := lines.Read(make([]byte, 9)); n != 2 || err != nil {
		t.Fatal(n, err)
	}
	if !slices.Equal(synced, []string{filepath.Base(file.Name()), filepath.Base(filepath.Dir(file.Name()))}) {
		t.Errorf("it synced %q, and not the file and its folder", synced)
	}
}
