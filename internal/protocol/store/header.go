package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidecast/internal/base/vfs"
)

// Format is the version of the files that this code writes. It rises with anything in a folder that an older
// release would misread, the packets and the facts included, since that release would write over it.
const Format = 4

var (
	// ErrOtherSite means that a folder holds the log of a different site.
	ErrOtherSite = errors.New("the folder holds another site's log")
	// ErrNewerFormat means that a later release wrote a folder.
	ErrNewerFormat = errors.New("the folder's log is in a newer format")
)

// header is the value that describes a folder's log. Every format must keep its file and first field.
type header struct {
	Format         uint32
	Site           [16]byte
	MaxPacket      uint32
	SegmentPackets uint32
	// Trimmed tells what was deleted for room from what is still to be fetched.
	Trimmed uint64
}

func headerFile(folder vfs.FS) *valueFile {
	return &valueFile{folder: folder, name: "log" + valueSuffix}
}

func (y *layout) header(trimmed uint64) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, header{Format, y.site, uint32(y.maxPacket), uint32(y.segmentPackets), trimmed}) // a fixed-size struct cannot fail
	return data
}

func readHeader(file *valueFile) (y layout, h header, err error) {
	data, err := file.load()
	if err != nil {
		return y, h, err
	}
	if len(data) >= 4 {
		if format := binary.LittleEndian.Uint32(data); format > Format {
			return y, h, fmt.Errorf("%w (%d; this tidecast reads up to %d): upgrade tidecast", ErrNewerFormat, format, Format)
		}
	}
	if _, err := binary.Decode(data, binary.LittleEndian, &h); err != nil {
		return y, h, fmt.Errorf("%s is %w", file.name, ErrDamaged)
	}
	y, err = newLayout(h.Site, int(h.MaxPacket), uint64(h.SegmentPackets))
	h.Trimmed = min(h.Trimmed, numberLimit)
	return y, h, err
}

// SiteOf names the site whose log a folder holds.
func SiteOf(folder vfs.FS) ([16]byte, error) {
	y, _, err := readHeader(headerFile(folder))
	return y.site, err
}
