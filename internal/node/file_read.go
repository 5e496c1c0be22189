package node

import (
	"context"
	"errors"
	"io"
	"time"

	"tidecast/internal/protocol/files"
	"tidecast/internal/protocol/ledger"
)

// FileReader reads one version of a file, whatever is put meanwhile, and checks each part by its hash. It is for one goroutine, and needs no closing.
type FileReader struct {
	File
	// Its reads wait for any bytes that the node has yet to fetch. Their errors are the context's, ErrClosed, ErrFileChanged and *HoleError.
	io.ReadSeeker
}

func (n *Node) OpenFile(ctx context.Context, name string) (*FileReader, error) {
	file, value, err := n.findFile(ctx, name)
	if err != nil {
		return nil, err
	}
	parts, err := files.NewReader(ledger.Update{Cursor: ledger.Cursor(value.Cursor), Origin: ledger.Cursor(value.Origin), Body: value.Body}, &n.searches)
	if err != nil {
		return nil, err
	}
	turns := n.NewReader(value.Cursor)
	from := partSource(func(offset int64) ([]byte, error) { return turns.readPart(ctx, parts, offset) })
	return &FileReader{file, io.NewSectionReader(from, 0, file.Size)}, nil
}

// partSource returns some bytes from an offset on.
type partSource func(offset int64) ([]byte, error)

func (from partSource) ReadAt(into []byte, offset int64) (read int, err error) {
	for read < len(into) && err == nil {
		var more []byte
		more, err = from(offset + int64(read))
		read += copy(into[read:], more)
	}
	return read, err
}

// readPart uses the reader only for its turns.
func (r *Reader) readPart(ctx context.Context, parts *files.Reader, offset int64) (found []byte, err error) {
	for n := r.node; found == nil && err == nil; {
		err = r.takeTurn(ctx, func(now time.Duration) (busy bool, err error) {
			log := n.core.Ledger()
			if found, err = parts.From(log, offset); log.Deadline() <= now {
				n.step(now) // there is history to fetch for it
			}
			n.bytesRead += uint64(len(found))
			return found != nil || parts.Paused, err
		})
		if found == nil && err == nil && !parts.Paused && !n.rest(ctx, n.now()+gapPoll) {
			err = ctx.Err()
		}
	}
	if errors.Is(err, files.ErrStranded) {
		err = ErrFileChanged
	}
	return found, publicError(err)
}
