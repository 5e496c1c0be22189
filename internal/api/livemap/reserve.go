package livemap

import (
	"errors"
	"path/filepath"
	"sync"

	"tidecast/internal/base/vfs"
)

// The node cannot give back an unsent SOS or a dismissal, so room is kept for them.
const reserveBytes, reserveFiles = 512 << 10, 2

var errOnReserve = errors.New("the disk is full, so acknowledgements and messages are using up the room that was kept for them")

// reserve may be nil, and then has no room to give.
type reserve struct {
	mu             sync.Mutex
	ballast        vfs.Ballast
	folder         string
	isFull, isLent bool
}

func newReserve(state string) *reserve {
	return &reserve{folder: filepath.Dir(state), ballast: vfs.Ballast{Folder: vfs.Beside(state), Bytes: reserveBytes, Files: reserveFiles}}
}

func (r *reserve) lend(save func() error) error {
	if r == nil {
		return save()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	isLent, err := r.ballast.Lend(save)
	r.isFull, r.isLent = r.isFull && !isLent, r.isLent || isLent
	return err
}

// restock returns an error from a loan until the disk has room again.
func (r *reserve) restock() error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFull = r.isFull || r.ballast.Fill() == nil
	if !r.isLent {
		return nil
	} else if free, size := vfs.Space(r.folder); !r.isFull || size > 0 && free < reserveBytes {
		return errOnReserve
	}
	r.isLent = false
	return nil
}
