package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tidecast"
	"tidecast/internal/base/vfs"
)

const (
	// cursorFileSize pads the file to one length within a sector, so that one write replaces it whole.
	cursorFileSize = 192
	// markFormat is a second line, where the output is a file. It names its cursor, so that it is void
	// once somebody has edited that.
	markFormat = "update %d ends at byte %d of file %d, sum %x"
)

// cursorFile is where `subscribe` keeps its place, in the stream and in its output.
type cursorFile struct {
	file   *os.File
	lock   io.Closer
	output *output
	fresh  bool // it has never held a cursor
}

// openCursorFile locks the file and mends the output. It sets after to what the file holds, unless it is new.
func openCursorFile(path string, after *tidecast.Cursor, out *output) (*cursorFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	c := &cursorFile{file: file, output: out}
	mark, err := c.load(after)
	if err != nil {
		c.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err = out.resume(mark); err == nil && !c.fresh {
		err = c.save(*after) // the output may be another file now
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cursorFile) load(after *tidecast.Cursor) (mark outputMark, _ error) {
	lock, err := vfs.Lock(c.file.Name())
	if errors.Is(err, vfs.ErrInUse) {
		return mark, errors.New("another subscriber is using it")
	} else if err != nil {
		return mark, fmt.Errorf("locking it: %w", err)
	}
	c.lock = lock
	saved, err := io.ReadAll(io.LimitReader(c.file, 4096))
	text := trimSaved(bytes.Trim(saved, "\x00")) // a power cut can leave a new file full of zeros
	if c.fresh = text == ""; c.fresh || err != nil {
		return mark, err
	}
	cursor, rest, _ := strings.Cut(text, "\n")
	if *after, err = tidecast.ParseCursor(strings.TrimSpace(cursor)); err != nil || rest == "" {
		return mark, err
	}
	var seq uint64
	if _, err := fmt.Sscanf(rest, markFormat, &seq, &mark.size, &mark.inode, &mark.sum); err != nil {
		return mark, fmt.Errorf("%.40q follows the cursor, which should be alone", rest)
	}
	if seq != after.Seq {
		mark = outputMark{}
	}
	return mark, nil
}

// save syncs the output first, so that a power cut never skips an update.
func (c *cursorFile) save(cursor tidecast.Cursor) error {
	mark, err := c.output.sync()
	if err != nil {
		return err
	}
	text := cursor.String()
	if mark != (outputMark{}) {
		text += "\n" + fmt.Sprintf(markFormat, cursor.Seq, mark.size, mark.inode, mark.sum)
	}
	if _, err := c.file.WriteAt(fmt.Appendf(nil, "%-*s\n", cursorFileSize-1, text), 0); err != nil || !c.fresh {
		return err
	}
	// An old place only repeats updates. With none, --from latest would skip some.
	c.fresh = false
	return errors.Join(c.file.Sync(), vfs.SyncDirectory(filepath.Dir(c.file.Name())))
}

// close cannot lose more than the newest place, which only repeats updates.
func (c *cursorFile) close() {
	_, _ = c.file.Sync(), c.file.Close()
	if c.lock != nil {
		_ = c.lock.Close()
	}
}
