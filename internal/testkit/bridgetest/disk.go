package bridgetest

import (
	"io"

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
