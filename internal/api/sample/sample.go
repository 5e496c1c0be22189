// Package sample reads a file of a site's own updates, and makes a book from it.
package sample

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/bounded"
	"tidecast/internal/base/packet"
)

// MaxBytes is the most that a file may hold, unzipped.
const MaxBytes = 256 << 20

// A carriage return ends a line by itself too, as in `tidecast publish`.
var lineEnds = strings.NewReplacer("\r\n", "\r\n", "\r", "\n")

// Sample has at least one update.
type Sample struct {
	Updates [][]byte
	path    string
	printed map[int]printedUpdate // by update, for those that came so
}

// Read takes a plain or gzipped file. As `tidecast publish` does, it passes over blank lines.
func Read(path string) (*Sample, error) {
	text, err := bounded.ReadFile(path, MaxBytes)
	if err != nil {
		return nil, err
	}
	if zipped, notZipped := gzip.NewReader(bytes.NewReader(text)); notZipped == nil {
		if text, err = io.ReadAll(io.LimitReader(zipped, MaxBytes+1)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("%s unzips to more than the limit of %d MiB", path, MaxBytes>>20)
	}
	s := &Sample{path: path, printed: map[int]printedUpdate{}}
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // it replaces what it cannot decode
	text = []byte(lineEnds.Replace(string(text)))
	for rest := text; len(rest) > 0; {
		var line []byte
		var printed printedUpdate
		if line, printed, rest = cutUpdate(rest); len(line) > packet.MaxUpdate {
			number := bytes.Count(text[:len(text)-len(rest)-1], []byte("\n")) + 1
			return nil, fmt.Errorf("%s: line %d is %d bytes, and the limit for an update is %d", path, number, len(line), packet.MaxUpdate)
		}
		if len(bytes.TrimSpace(line)) > 0 {
			if s.Updates = append(s.Updates, line); printed.Cursor != "" {
				s.printed[len(s.Updates)-1] = printed
			}
		}
	}
	if s.Updates == nil {
		return nil, fmt.Errorf("%s has no updates", path)
	}
	return s, nil
}

// cutUpdate takes a line, or JSON that is spread over several. A line of `tidecast subscribe --json` stands for the update in it.
func cutUpdate(text []byte) (update []byte, _ printedUpdate, rest []byte) {
	var value json.RawMessage
	if bytes.IndexByte([]byte("{["), text[0]) >= 0 {
		_ = json.NewDecoder(bytes.NewReader(text)).Decode(&value) // what is not JSON is a line
	}
	end, rest, _ := bytes.Cut(text[len(value):], []byte("\n"))
	var printed struct {
		printedUpdate
		Text   string
		Base64 []byte
	}
	if json.Unmarshal(value, &printed) == nil && strings.HasPrefix(printed.Cursor, fmt.Sprint(printed.Seq, "@")) {
		return append(printed.Base64, printed.Text...), printed.printedUpdate, rest
	}
	return bytes.TrimRight(text[:len(value)+len(end)], "\r"), printedUpdate{}, rest
}
