// Package files keeps files in the log. It does no I/O, so real nodes and the simulator share it.
//
// A file is cut into parts, each of which is a bulk update that is named by its own hash. The list of their refs is
// stored as if it were a file too, and so on, until one ref is left. That is in the manifest, which is the value of the file's subject:
//
//	files/NAME -> [ref ref ...] -> [ref ref ... 1,024 of them] -> 32 KiB of the file
//
// docs/design/files.md says why.
package files

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidecast/internal/base/packet"
)

const (
	// Prefix starts the subject of every file.
	Prefix = packet.FilePrefix
	// MaxSize is the largest file in bytes, and MaxName the longest name that file systems take.
	MaxSize int64 = 4 << 30
	MaxName       = 255
	// PartSize is the length of every part but a last one.
	PartSize = 32 << 10

	// A ref is a part's digest, and then its number in the stream.
	digestSize = 24
	refSize    = digestSize + 8
)

type digest [digestSize]byte

func digestOf(body []byte) digest {
	sum := sha256.Sum256(body)
	return digest(sum[:])
}

type ref []byte

func (r ref) digest() digest { return digest(r) }
func (r ref) seq() uint64    { return binary.BigEndian.Uint64(r[digestSize:]) }

func (r ref) set(d digest, seq uint64) { binary.BigEndian.PutUint64(r[copy(r, d[:]):], seq) }

func partsIn(size int64) int64 { return (size + PartSize - 1) / PartSize }

// AllParts counts those of a file, and of its index.
func AllParts(size int64) int64 {
	parts := partsIn(size)
	if parts > 1 {
		parts += AllParts(parts * refSize)
	}
	return parts
}

// Manifest says what a file is. An empty one has no Root.
type Manifest struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	Root   []byte `json:"root,omitempty"`
}

// ErrMalformed is for what no honest post writes.
var ErrMalformed = errors.New("the file's parts do not match its hash")

// ParseManifest reads the value of a file's subject. Its only error is ErrMalformed.
func ParseManifest(value []byte) (m Manifest, _ error) {
	err := json.Unmarshal(value, &m)
	sum, hexErr := hex.DecodeString(m.SHA256)
	if err != nil || hexErr != nil || len(sum) != sha256.Size || m.Size < 0 || m.Size > MaxSize || int64(len(m.Root)) != refSize*min(m.Size, 1) {
		return Manifest{}, ErrMalformed
	}
	return m, nil
}

// CheckName refuses a name that could not be saved as one file in a folder.
func CheckName(name string) error {
	switch {
	case name == "" || name == "." || name == "..":
		return fmt.Errorf("%q is no name for a file", name)
	case len(name) > MaxName:
		return fmt.Errorf("a file's name of %d bytes is over the limit of %d", len(name), MaxName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the file's name %q must be UTF-8 text, with no line break or other control character", name)
	case strings.ContainsAny(name, `/\`):
		return fmt.Errorf("the file's name %q must have no slash or backslash", name)
	}
	return nil
}
