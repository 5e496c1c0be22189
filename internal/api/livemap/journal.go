package livemap

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"tidecast/internal/base/vfs"
)

// A journal's line is a JSON object, whose last member is a checksum of what comes before.
const (
	sumOpening = `,"sum":"`
	sumBytes   = len(sumOpening + "01234567\"}\n")
	// slackBytes of replaced records may pile up in a journal, beyond the size of what it holds, before it is written anew.
	slackBytes = 1 << 20
)

// journal is a file whose first lines have the whole of something, and the later ones what has changed since.
type journal struct {
	name  string
	bytes int
	// sound says that it holds all that was saved, and ends with a whole line.
	sound bool
	// room, if set, is given up for it on a full disk.
	room *reserve
}

func withSum(text []byte) []byte {
	return fmt.Appendf(text, "%s%08x\"}\n", sumOpening, crc32.ChecksumIEEE(text))
}

func appendLine(lines []byte, record any) ([]byte, error) {
	var line bytes.Buffer
	err := encode(&line, record)
	return append(lines, withSum(bytes.TrimSuffix(line.Bytes(), []byte("}\n")))...), err
}

// checkSum reports whether a line has a checksum at all, and whether it is the right one.
func checkSum(line []byte) (found, right bool) {
	end := max(len(line)-sumBytes, 0)
	found = bytes.HasPrefix(line[end:], []byte(sumOpening))
	return found, found && bytes.Equal(withSum(line[:end:end]), line)
}

// isCutShort reports a last line that a crash has left unfinished.
func isCutShort(line []byte) bool { return !bytes.HasSuffix(line, []byte("\n")) }

func (j *journal) canGrow(holds int) bool { return j.sound && j.bytes <= 2*holds+slackBytes }

// write adds lines, or replaces the file with them if they are the whole.
func (j *journal) write(lines []byte, whole bool) (err error) {
	if whole {
		j.bytes = 0
	}
	err = j.room.lend(func() error {
		if whole {
			return vfs.Replace(j.name, func(draft *os.File) error { _, err := draft.Write(lines); return err })
		}
		return writeSynced(j.name, 0, lines, int64(j.bytes)) // over whatever a failed try has left
	})
	j.bytes, j.sound = j.bytes+len(lines), err == nil
	return err
}

func writeSynced(name string, flags int, data []byte, at int64) error {
	file, err := os.OpenFile(name, os.O_WRONLY|flags, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, at)
	return errors.Join(err, file.Sync(), file.Close())
}

// encode leaves < and > as they are, or a feature full of them would take six times its size.
func encode(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
