package livemap

import (
	"errors"
	"sync"

	"tidecast/internal/base/vfs"
)

// The node cannot give back an unsent SOS or a dismissal, so room is kept for them, in a folder with reserveSuffix.
const reserveSuffix, reserveBytes, reserveFiles = ".room", 512 << 10, 4

var errOnReserve = errors.New("the disk is full, so acknowledgements and messages are using up the room that was kept for them")

// reserve may be nil, and then has no room to give.
type reserve struct {
	mu             sync.Mutex
	ballast        vfs.Ballast
	isFull, isLent bool
}

// newReserve is nil where its folder may not be written to, and then neither may the map's files.
func newReserve(state string) *reserve {
	folder, err := vfs.ShareFolder(state + reserveSuffix)
	if err != nil {
		return nil
	}
	return &reserve{ballast: vfs.Ballast{Folder: folder, Bytes: reserveBytes, Files: reserveFiles}}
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

// restock returns an error for as long as it cannot take back what it has lent.
func (r *reserve) restock() error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFull = r.isFull || r.ballast.Fill() == nil
	if r.isLent = r.isLent && !r.isFull; r.isLent {
		return errOnReserve
	}
	return nil
}
