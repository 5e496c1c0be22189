package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidecast"
	"tidecast/internal/base/vfs"
)

const (
	// cursorFileSize pads the file to one length within a sector, so that one write replaces it whole.
	cursorFileSize = 512
	// markFormat is a line after the cursor, where the output is a file. It names its cursor, so that it is void
	// once somebody has edited that.
	markFormat = "update %d ends at byte %d, sum %x"
	// printingFormat is a last line, from just before a write until just after it.
	printingFormat = "after update %d, printing bytes %d to %d, up to %s"
	// pipedFormat follows that, once a pipe has taken the write, or while it takes one that is too long for it.
	pipedFormat = "after update %d, pipe %s has all up to %d (or a line cut short: %t)"
	// rewindFormat is a last line, from just before a branch's notice is printed until the place that it names is saved.
	rewindFormat = "after update %d, going back to %s (void: %t, honest: %t)"
	// passedFormat is a last line, while a reader of some subjects has passed over others since its cursor.
	passedFormat = "after update %d, filter %x has passed over all up to %s"
)

// cursorFile is where `subscribe` keeps its place, in the stream and in its output. It says what is about to be printed
// before any of it is, so a later run knows all that this one may have printed.
type cursorFile struct {
	file      placeFile
	lock      io.Closer
	output    *output
	leftovers *leftovers   // nil where the output cannot be mended
	pipe      *watchedPipe // nil where the output is no pipe
	fresh     bool         // it has never held a cursor

	cursor tidecast.Cursor
	mark   *outputMark
	// printing is the last update of a write that may or may not have happened, or zero.
	printing      tidecast.Cursor
	printingBytes byteRange
	piped         pipedWrite
	// rewinding is a notice that may or may not have been printed, or nil.
	rewinding *tidecast.BranchError
	// passed is how far a filter with this checksum had nothing to print after the cursor, or zero.
	passed tidecast.Cursor
	filter uint32
}

// placeFile is what a cursorFile needs of an *os.File.
type placeFile interface {
	io.ReadCloser
	io.WriterAt
	Name() string
	Sync() error
}

// openCursorFile locks the file, and has it follow each write to out. It sets after to what the file holds, unless it is new.
func openCursorFile(path string, after *tidecast.Cursor, out *output, warn func(error)) (*cursorFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	c := &cursorFile{file: file, output: out, cursor: *after}
	if err := c.load(); err != nil {
		c.close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if out.file != nil {
		if c.leftovers, err = findLeftovers(out.file, c.mark, c.printingBytes); c.leftovers == nil {
			warn(err)
			_, err = out.file.Seek(0, io.SeekEnd)
		}
	}
	if err == nil && !c.fresh {
		// A file that grew as it was rewritten could be left cut short. The output may be another file now.
		err = errors.Join(file.Truncate(cursorFileSize), file.Sync(), c.save(c.cursor))
	}
	if err != nil {
		c.close()
		return nil, err
	}
	*after, out.around = c.cursor, c.print
	return c, nil
}

func (c *cursorFile) load() error {
	lock, err := vfs.Lock(c.file.Name())
	if errors.Is(err, vfs.ErrInUse) {
		return errors.New("another subscriber is using it")
	} else if err != nil {
		return fmt.Errorf("locking it: %w", err)
	}
	c.lock = lock
	saved, err := io.ReadAll(io.LimitReader(c.file, 4096))
	text := trimSaved(bytes.Trim(saved, "\x00")) // a power cut can leave a new file full of zeros
	if c.fresh = text == ""; c.fresh || err != nil {
		return err
	}
	lines := strings.Split(convertCursorFile(text), "\n")
	if c.cursor, err = tidecast.ParseCursor(strings.TrimSpace(lines[0])); err != nil {
		return err
	}
	for _, line := range lines[1:] {
		if err := c.readLine(strings.TrimSpace(line)); err != nil {
			return fmt.Errorf("%.40q follows the cursor, which should be alone", line)
		}
	}
	return nil
}

func (c *cursorFile) readLine(line string) error {
	var seq uint64
	var mark outputMark
	if _, err := fmt.Sscanf(line, markFormat, &seq, &mark.size, &mark.sum); err == nil {
		if seq == c.cursor.Seq {
			c.mark = &mark
		}
		return nil
	}
	var last string
	if _, err := fmt.Sscanf(line, passedFormat, &seq, &c.filter, &last); err == nil {
		if seq == c.cursor.Seq {
			c.passed, err = tidecast.ParseCursor(last)
		}
		return err
	}
	var piped pipedWrite
	if _, err := fmt.Sscanf(line, pipedFormat, &seq, &piped.pipe, &piped.last, &piped.mayBeCut); err == nil {
		if seq == c.cursor.Seq {
			c.piped = piped
		}
		return nil
	}
	var owed tidecast.BranchError
	if _, err := fmt.Sscanf(line, rewindFormat, &seq, &last, &owed.Void, &owed.Honest); err == nil {
		if owed.Resume, err = tidecast.ParseCursor(last); seq == c.cursor.Seq {
			c.rewinding = &owed
		}
		return err
	}
	var announced byteRange
	_, err := fmt.Sscanf(line, printingFormat, &seq, &announced.from, &announced.to, &last)
	if err == nil && seq == c.cursor.Seq {
		c.printingBytes = announced
		c.printing, err = tidecast.ParseCursor(last)
	}
	return err
}

// print announces a write, makes it unless an earlier run did, and saves the place that follows it.
func (c *cursorFile) print(text []byte, last tidecast.Cursor) (err error) {
	if text, err = c.leftovers.unprinted(text); err != nil {
		return err
	}
	inDoubt := c.printing
	if len(text) > 0 && c.pipe != nil {
		err = c.printToPipe(text, last)
	} else if len(text) > 0 {
		if err = c.announce(last, len(text)); err == nil {
			err = c.output.write(text)
		}
	}
	if errors.Is(err, context.Canceled) { // so none of it was read
		c.printing = inDoubt
		return cmp.Or(c.write(), err)
	}
	if err != nil || last.Seq == 0 {
		return err
	}
	if last.Seq >= c.printing.Seq {
		c.printing = tidecast.Cursor{}
	}
	return c.save(last)
}

// printToPipe returns once the text has been read. If the command is stopped before that has begun,
// it takes the text out again and gives context.Canceled, so that the next run neither repeats nor skips it.
func (c *cursorFile) printToPipe(text []byte, last tidecast.Cursor) error {
	if err := c.pipe.takeTurn(); err != nil {
		return err
	}
	defer c.pipe.endTurn()
	fits, err := c.pipe.makeRoom(len(text))
	if c.piped = (pipedWrite{}); !fits {
		c.piped = pipedWrite{pipe: c.pipe.name, mayBeCut: true}
	}
	if err == nil {
		err = c.announce(last, len(text))
	}
	if err == nil {
		err = c.output.write(text)
	}
	if err != nil {
		return err
	}
	c.piped = pipedWrite{pipe: c.pipe.name, last: last.Seq}
	if err = c.write(); err == nil {
		err = c.pipe.awaitRead(c.pipe.stop)
	}
	if errors.Is(err, context.Canceled) {
		if c.piped = (pipedWrite{pipe: c.pipe.name, mayBeCut: true}); c.write() != nil || !c.pipe.takeBack(text) {
			c.piped = pipedWrite{pipe: c.pipe.name, last: last.Seq}
			err = errors.Join(c.write(), c.pipe.awaitRead(nil))
		}
	}
	c.piped = pipedWrite{}
	return err
}

func (c *cursorFile) announce(last tidecast.Cursor, length int) error {
	if last.Seq == 0 { // it has no update
		return nil
	}
	if c.fresh { // so that even the first lines can be mended
		if err := c.save(c.cursor); err != nil {
			return err
		}
	}
	if c.printingBytes = (byteRange{}); last.Seq > c.printing.Seq { // an earlier run may have got further
		c.printing = last
	}
	if c.leftovers != nil {
		end, err := c.leftovers.mark()
		if c.printingBytes = (byteRange{end.size, end.size + int64(length)}); err != nil {
			return err
		}
	}
	return errors.Join(c.write(), c.file.Sync())
}

// announceRewind replaces any earlier announcement, since what followed the cursor is of the same branch.
func (c *cursorFile) announceRewind(owed *tidecast.BranchError) error {
	if c.fresh {
		if err := c.save(c.cursor); err != nil {
			return err
		}
	}
	c.printing, c.piped, c.rewinding = tidecast.Cursor{}, pipedWrite{}, owed
	return errors.Join(c.write(), c.file.Sync())
}

// moveTo saves the place that a notice has named.
func (c *cursorFile) moveTo(resume tidecast.Cursor) (err error) {
	if c.rewinding != nil && c.leftovers.remain() {
		err = c.leftovers.abandon()
	}
	c.rewinding, c.passed = nil, tidecast.Cursor{}
	return errors.Join(err, c.save(resume))
}

// setFilter forgets what another filter had passed over. Without one, nothing is passed over.
func (c *cursorFile) setFilter(subject string, urgent bool) {
	var filter uint32
	if subject != "" {
		filter = crc32.ChecksumIEEE(fmt.Appendf(nil, "%t %s", urgent, subject))
	}
	if filter != c.filter {
		c.filter, c.passed = filter, tidecast.Cursor{}
	}
}

// passTo moves the cursor only for a reader of the latest. A place that it has passed over may be on a branch of which it printed nothing.
func (c *cursorFile) passTo(place tidecast.Cursor) error {
	if c.cursor == tidecast.Latest {
		return c.save(place)
	} else if c.filter == 0 || c.isInDoubt() {
		return nil
	}
	if c.fresh {
		if err := c.save(c.cursor); err != nil {
			return err
		}
	}
	c.passed = place
	return c.write()
}

// usePipe goes on from an earlier run's last write, if that went into the same pipe.
func (c *cursorFile) usePipe(pipe *watchedPipe) error {
	switch c.pipe = pipe; {
	case pipe == nil || pipe.name != c.piped.pipe || !c.piped.mayBeCut && !pipe.keepsAll:
		c.piped = pipedWrite{}
		return nil
	case c.piped.mayBeCut:
		return errors.New("an earlier run stopped inside an update that is too long for this pipe, so the program may have its start with no line end; " +
			"start the program again, on a new pipe")
	}
	return pipe.awaitRead(pipe.stop)
}

func (c *cursorFile) isInDoubt() bool { return c.printing.Seq > 0 || c.rewinding != nil }

// firstStray finds an update that may be of another history than an earlier run's last write, or gives -1.
func (c *cursorFile) firstStray(updates []tidecast.Update) int {
	if c == nil {
		return -1
	}
	if c.leftovers != nil && !c.leftovers.remain() { // the output shows that no more of that write was made
		c.printing = tidecast.Cursor{}
	}
	return slices.IndexFunc(updates, func(u tidecast.Update) bool { return c.printing.Seq > 0 && u.Cursor.Term != c.printing.Term })
}

// save syncs the output first, so that a power cut never skips an update.
func (c *cursorFile) save(cursor tidecast.Cursor) error {
	if c.mark = nil; c.output.file != nil {
		if err := c.output.file.Sync(); err != nil {
			return err
		}
	}
	if c.leftovers != nil {
		mark, err := c.leftovers.mark()
		if c.mark = &mark; err != nil {
			return err
		}
	}
	if cursor != c.cursor {
		c.cursor, c.passed = cursor, tidecast.Cursor{}
	}
	if err := c.write(); err != nil || !c.fresh {
		return err
	}
	// An old place only repeats updates. With none, --from latest would skip some.
	c.fresh = false
	return errors.Join(c.file.Sync(), vfs.SyncDirectory(filepath.Dir(c.file.Name())))
}

func (c *cursorFile) write() error {
	_, err := c.file.WriteAt(c.text(), 0)
	return err
}

func (c *cursorFile) text() []byte {
	text := c.cursor.String()
	if c.mark != nil {
		text += "\n" + fmt.Sprintf(markFormat, c.cursor.Seq, c.mark.size, c.mark.sum)
	}
	if c.printing.Seq > 0 {
		text += "\n" + fmt.Sprintf(printingFormat, c.cursor.Seq, c.printingBytes.from, c.printingBytes.to, c.printing)
	}
	if c.printing.Seq > 0 && c.piped.pipe != "" {
		text += "\n" + fmt.Sprintf(pipedFormat, c.cursor.Seq, c.piped.pipe, c.piped.last, c.piped.mayBeCut)
	}
	if owed := c.rewinding; owed != nil {
		text += "\n" + fmt.Sprintf(rewindFormat, c.cursor.Seq, owed.Resume, owed.Void, owed.Honest)
	}
	if c.passed.Seq > 0 && !c.isInDoubt() {
		text += "\n" + fmt.Sprintf(passedFormat, c.cursor.Seq, c.filter, c.passed)
	}
	return fmt.Appendf(nil, "%-*s\n", cursorFileSize-1, text)
}

// close cannot lose more than the newest place, which only repeats updates.
func (c *cursorFile) close() {
	_, _ = c.file.Sync(), c.file.Close()
	if c.lock != nil {
		_ = c.lock.Close()
	}
	if c.leftovers != nil {
		_ = c.leftovers.back.Close() // it was only read
	}
}
