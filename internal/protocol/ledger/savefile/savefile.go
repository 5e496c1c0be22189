// Package savefile is the format of the ledger's small files: a struct with a Version, as JSON in a store.Value.
package savefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// A release that knows nothing of the panel, or of its heirs, must not vote or lead with a folder that has them.
const (
	WithPanel = 2
	WithHeirs = 3
	Version   = WithHeirs
)

// Open reads a file into a struct whose Version field is at version. It treats a damaged
// file as one that was never saved: the mesh holds what it said.
func Open(folder vfs.FS, disk store.Runner, name string, into any, version *int) (*store.Value, error) {
	value, data, err := store.OpenValue(folder, disk, name)
	if data == nil && (err == nil || errors.Is(err, store.ErrDamaged)) {
		return value, nil
	}
	if err == nil {
		err = json.Unmarshal(data, into) // it goes on past a field of another shape
	}
	if *version > Version {
		err = fmt.Errorf("%w: upgrade tidecast", store.ErrNewerFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("read the ledger's file %q: %w", name, err)
	}
	return value, nil
}

// Encode returns what a file is to hold.
func Encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // saved values hold only numbers, strings and bytes
	}
	return data
}

// ReadRemnants is store.Remnants as a job for the disk.
func ReadRemnants(folder vfs.FS, disk store.Runner, name string, done func(now time.Duration, copies [][]byte, complete bool)) {
	var copies [][]byte
	var complete bool
	disk.Run(func() error {
		copies, complete = store.Remnants(folder, name)
		return nil
	}, func(now time.Duration, _ error) { done(now, copies, complete) })
}
