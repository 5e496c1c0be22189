// Package pmtiles checks every tile of a PMTiles file of version 3.
package pmtiles

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image/jpeg"
	"io"
)

const (
	// Opening begins each file.
	Opening = "PMTiles\x03"

	gzipped                               = 2
	vectorTiles, pngTiles, jpegTiles      = 1, 2, 3
	webpTiles, avifTiles                  = 4, 5
	deepestDirectory, largestPart         = 4, 32 << 20
	layerTag, pngOpening, pngChunkFraming = 0x1a, "\x89PNG\r\n\x1a\n", 12
	jpegOpening, jpegScan, jpegEnd        = "\xff\xd8", "\xff\xda", "\xff\xd9"
	jpegProgressive, jpegRestarts         = "\xff\xc2", "\xff\xdd"
)

// ErrDamaged is wrapped by any error but the reader's.
var ErrDamaged = errors.New("its tiles are damaged")

type extent struct{ Offset, Length uint64 }

type header struct {
	Opening                                         [len(Opening)]byte
	Root, Metadata, Leaves, Tiles                   extent
	_                                               [3]uint64
	_, InternalCompression, TileCompression, Format byte
}

type entry struct {
	extent
	run uint64 // zero for a directory
}

type archive struct {
	header
	file io.ReaderAt
	// seen keeps a part that is named many times from being read as often.
	seen map[extent]bool
	// unread is the file's size, less that of the parts in seen.
	unread uint64
}

// Check finds any damage to gzipped tiles and to PNG, which have checksums. Of the others it checks the structure.
func Check(file io.ReaderAt, size int64) error {
	a := &archive{file: file, seen: map[extent]bool{}, unread: uint64(size)}
	if binary.Read(io.NewSectionReader(file, 0, size), binary.LittleEndian, &a.header) != nil || string(a.Opening[:]) != Opening {
		return fmt.Errorf("%w: it is not a PMTiles file of version 3", ErrDamaged)
	}
	return a.checkDirectory(a.Root, 1)
}

// read returns nil for a part that it has given before.
func (a *archive) read(part extent, compression byte) ([]byte, error) {
	if a.seen[part] {
		return nil, nil
	} else if part.Length > min(largestPart, a.unread) || int64(part.Offset) < 0 {
		return nil, damageAt(part)
	}
	a.seen[part], a.unread = true, a.unread-part.Length
	data := make([]byte, part.Length)
	if _, err := a.file.ReadAt(data, int64(part.Offset)); errors.Is(err, io.EOF) {
		return nil, damageAt(part)
	} else if err != nil || compression != gzipped {
		return data, err
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(unpacked, largestPart))
	}
	if err != nil {
		return nil, damageAt(part)
	}
	return data, nil
}

func damageAt(part extent) error { return fmt.Errorf("%w, at byte %d", ErrDamaged, part.Offset) }

func (a *archive) checkDirectory(place extent, depth int) error {
	data, err := a.read(place, a.InternalCompression)
	if data == nil {
		return err
	}
	entries := entriesIn(data)
	if len(entries) == 0 || depth > deepestDirectory {
		return damageAt(place)
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		if e := entries[i]; e.run == 0 {
			err = a.checkDirectory(extent{a.Leaves.Offset + e.Offset, e.Length}, depth+1)
		} else {
			err = a.checkTile(extent{a.Tiles.Offset + e.Offset, e.Length})
		}
	}
	return err
}

// entriesIn gives none for a damaged directory. That has its count, and then a column each of ids, runs, lengths and offsets.
func entriesIn(directory []byte) []entry {
	input, isCut := bytes.NewReader(directory), false
	next := func() uint64 {
		number, err := binary.ReadUvarint(input)
		isCut = isCut || err != nil
		return number
	}
	entries := make([]entry, min(next(), uint64(len(directory)/4+1)))
	for range entries {
		next()
	}
	for i := range entries {
		entries[i].run = next()
	}
	for i := range entries {
		entries[i].Length = next()
	}
	for i := range entries {
		if offset := next(); offset == 0 && i > 0 {
			entries[i].Offset = entries[i-1].Offset + entries[i-1].Length
		} else {
			entries[i].Offset = offset - 1
		}
	}
	if isCut {
		return nil
	}
	return entries
}

func (a *archive) checkTile(place extent) error {
	tile, err := a.read(place, a.TileCompression)
	if len(tile) > 0 && !isWhole(tile, a.Format) {
		return damageAt(place)
	}
	return err
}

// isWhole goes by a picture's own opening, as a browser does, whatever kind of picture the header names.
func isWhole(tile []byte, format byte) bool {
	switch {
	case format == vectorTiles:
		return isLayers(tile)
	case format < pngTiles || format > avifTiles || len(tile) <= 8:
		return false
	case string(tile[:2]) == jpegOpening:
		return isJPEG(tile)
	case string(tile[:4]) == "RIFF":
		return int64(binary.LittleEndian.Uint32(tile[4:])) <= int64(len(tile)-8)
	}
	return string(tile[4:8]) == "ftyp" || isPNG(tile)
}

func isJPEG(tile []byte) bool {
	size, err := jpeg.DecodeConfig(bytes.NewReader(tile))
	if err == nil && bytes.Contains(tile, []byte(jpegProgressive)) && bytes.Contains(tile, []byte(jpegRestarts)) { // Go cannot decode all of those
		return bytes.LastIndex(tile, []byte(jpegEnd)) > bytes.LastIndex(tile, []byte(jpegScan))
	} else if err == nil && size.Width*size.Height <= largestPart {
		_, err = jpeg.Decode(bytes.NewReader(tile))
	}
	return err == nil || errors.As(err, new(jpeg.UnsupportedError))
}

func isLayers(tile []byte) bool {
	for len(tile) > 0 {
		size, width := binary.Uvarint(tile[1:])
		if tile[0] != layerTag || width <= 0 || size > uint64(len(tile)-1-width) {
			return false
		}
		tile = tile[1+width+int(size):]
	}
	return true
}

// isPNG goes by the chunks' checksums, which is far quicker than to decode it.
func isPNG(tile []byte) bool {
	chunks, isOpened := bytes.CutPrefix(tile, []byte(pngOpening))
	for isOpened && len(chunks) >= pngChunkFraming {
		size := int64(binary.BigEndian.Uint32(chunks)) + pngChunkFraming
		if size > int64(len(chunks)) || crc32.ChecksumIEEE(chunks[4:size-4]) != binary.BigEndian.Uint32(chunks[size-4:]) {
			return false
		} else if string(chunks[4:8]) == "IEND" {
			return true
		}
		chunks = chunks[size:]
	}
	return false
}
