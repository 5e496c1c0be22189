package store

import (
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/base/vfs"
)

type directRunner struct{}

func (directRunner) Run(work func() error, done func(time.Duration, error)) { done(0, work()) }

func TestPacketsDoNotWaitForWhatGoesWithThemAndTheirSyncWaitsForBoth(t *testing.T) {
	folder, err := vfs.OpenFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = folder.Close() }()
	synctest.Test(t, func(t *testing.T) {
		config := Config{FS: folder, Disk: directRunner{}, MaxPacket: 16}
		reader, _ := ReaderOf(config)
		var overlapped, synced bool
		config.Written = func(iter.Seq2[uint64, []byte]) {
			time.Sleep(time.Second)
			overlapped = reader.Read(0, nil) != nil
		}
		log, err := Open(0, config)
		if err != nil {
			t.Fatal(err)
		}
		log.Put(0, 0, []byte("x"))
		if log.Sync(0, func(_ time.Duration, err error) { synced = overlapped && err == nil }); !synced {
			t.Errorf("they overlapped: %t", overlapped)
		}
	})
}
