package livemap

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidecast/internal/api/livemap/pmtiles"
	"tidecast/internal/host/sleep"
)

const (
	keptSuffix = ".kept"
	keptName   = "kept" + baseMapSuffix
	keepRetry  = time.Minute
)

// keptMap is a copy of the post's base map that was last looked at. The node gives a file only once its state is exact, and may
// shed it. So without a copy the ground would vanish just when a tablet is behind or cut off.
type keptMap struct {
	// folder has it under its SHA-256.
	folder string
	wanted chan baseMap
	// damaged has the fault of each version that was not let replace another.
	damaged *sync.Map
}

func (k keptMap) path(version string) string { return filepath.Join(k.folder, version) }

// held is zero if there is none.
func (k keptMap) held() (found baseMap) {
	files, _ := os.ReadDir(k.folder) // there may be none yet
	for _, file := range files {
		if info, err := file.Info(); err == nil && isKey(file.Name()) {
			found = baseMap{"The post's last base map", "files/" + keptName, info.Size(), file.Name()}
		}
	}
	return found
}

func (k keptMap) want(name, version string) {
	select {
	case k.wanted <- baseMap{Name: name, Version: version}:
	default: // one is being copied
	}
}

// keep goes on until ctx ends.
func (k keptMap) keep(ctx context.Context, n node) {
	for {
		select {
		case <-ctx.Done():
			return
		case wanted := <-k.wanted:
			if err := k.copy(ctx, n, wanted); err != nil && ctx.Err() == nil {
				log.Printf("no copy is kept of the base map %q: %v", wanted.Name, err)
				sleep.For(ctx, keepRetry)
			}
		}
	}
}

// copy relies on the node, which checks each part by its hash.
func (k keptMap) copy(ctx context.Context, n node, wanted baseMap) error {
	old := k.held().Version
	if _, isDamaged := k.damaged.Load(wanted.Version); old == wanted.Version || isDamaged && old != "" {
		return nil
	}
	file, err := n.OpenFile(ctx, wanted.Name)
	if err != nil || file.SHA256 != wanted.Version { // it has just been replaced
		return err
	}
	defer func() { _ = file.Close() }()
	if err := errors.Join(os.MkdirAll(k.folder, 0o777), checkRoom(k.folder, file.Size)); err != nil {
		return errors.Join(err, k.drop(old)) // or the page would show that one for ever
	}
	if err := replaceFile(k.path(wanted.Version), file, old != ""); errors.Is(err, pmtiles.ErrDamaged) {
		k.damaged.Store(wanted.Version, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	return k.drop(old)
}

func (k keptMap) drop(version string) error {
	if version == "" {
		return nil
	}
	return os.RemoveAll(k.path(version))
}
