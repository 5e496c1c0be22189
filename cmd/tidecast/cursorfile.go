package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"tidecast"
	"tidecast/internal/base/vfs"
)

// cursorWidth pads every cursor to one length within a sector, so that one write replaces it whole.
const cursorWidth = 90

// cursorFile is where `subscribe` keeps its place.
type cursorFile struct {
	file   *os.File
	lock   io.Closer
	output *os.File // the regular file that updates are printed to, if any
}

// openCursorFile locks the file, and sets after to what it holds, unless it is new.
func openCursorFile(path string, after *tidecast.Cursor, output io.Writer) (*cursorFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	c := &cursorFile{file: file}
	if err := c.load(after); err != nil {
		c.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if output, isFile := output.(*os.File); isFile {
		if info, err := output.Stat(); err == nil && info.Mode().IsRegular() {
			c.output = output
		}
	}
	return c, nil
}

func (c *cursorFile) load(after *tidecast.Cursor) error {
	lock, err := vfs.Lock(c.file.Name())
	if errors.Is(err, vfs.ErrInUse) {
		return errors.New("another subscriber is using it")
	} else if err != nil {
		return fmt.Errorf("locking it: %w", err)
	}
	c.lock = lock
	saved, err := io.ReadAll(io.LimitReader(c.file, 4096))
	if text := trimSaved(saved); err == nil && text != "" {
		*after, err = tidecast.ParseCursor(text)
	}
	return err
}

// save syncs the output first, so that a power cut may repeat updates but never skip one.
func (c *cursorFile) save(cursor tidecast.Cursor) error {
	if c.output != nil {
		if err := c.output.Sync(); err != nil {
			return err
		}
	}
	_, err := c.file.WriteAt(fmt.Appendf(nil, "%-*s\n", cursorWidth, cursor), 0)
	return err
}

// close cannot lose more than the newest place, which only repeats updates.
func (c *cursorFile) close() {
	_, _ = c.file.Sync(), c.file.Close()
	if c.lock != nil {
		_ = c.lock.Close()
	}
}
