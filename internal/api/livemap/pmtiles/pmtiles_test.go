package pmtiles

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/binary"
	"errors"
	"image"
	"image/jpeg"
	"image/png"
	"slices"
	"testing"
)

func packed(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write(data) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

func directoryOf(count, run, length, firstOffset int) []byte {
	numbers := slices.Concat([]int{count}, slices.Repeat([]int{1}, count), slices.Repeat([]int{run}, count), slices.Repeat([]int{length}, count), []int{firstOffset + 1}, make([]int, count-1))
	var out []byte
	for _, number := range numbers {
		out = binary.AppendUvarint(out, uint64(number))
	}
	return packed(out)
}

const tileCount = 40

// fileOf has its tiles last, behind a root directory and a leaf.
func fileOf(format, compression byte, tile []byte) []byte {
	leaf := directoryOf(tileCount, 1, len(tile), 0)
	root, h := directoryOf(1, 0, len(leaf), 0), header{Opening: [8]byte([]byte(Opening)), InternalCompression: gzipped, TileCompression: compression, Format: format}
	h.Root = extent{uint64(binary.Size(h)), uint64(len(root))}
	h.Leaves.Offset = h.Root.Offset + h.Root.Length
	h.Tiles.Offset = h.Leaves.Offset + uint64(len(leaf))
	opening, _ := binary.Append(nil, binary.LittleEndian, h) // it has a fixed size
	return slices.Concat(opening, root, leaf, bytes.Repeat(tile, tileCount))
}

// progressiveJPEG has restart markers, and was written by libjpeg.
//
//go:embed testdata/progressive-with-restarts.jpg
var progressiveJPEG []byte

func samples() map[string][]byte {
	var asPNG, asJPEG bytes.Buffer
	picture, layer := image.NewGray(image.Rect(0, 0, 16, 16)), []byte("\x1a\x07\x0a\x05water")
	_, _ = png.Encode(&asPNG, picture), jpeg.Encode(&asJPEG, picture, nil) // a buffer takes all
	return map[string][]byte{
		"gzipped MVT": fileOf(vectorTiles, gzipped, packed(layer)), "MVT": fileOf(vectorTiles, 1, layer), "PNG": fileOf(pngTiles, 1, asPNG.Bytes()), "JPEG": fileOf(jpegTiles, 1, asJPEG.Bytes()),
		"PNG among JPEG": fileOf(jpegTiles, 1, asPNG.Bytes()), "JPEG among PNG": fileOf(pngTiles, 1, asJPEG.Bytes()), "progressive JPEG": fileOf(jpegTiles, 1, progressiveJPEG),
		"WebP": fileOf(webpTiles, 1, []byte("RIFF\x04\x00\x00\x00WEBP")), "AVIF": fileOf(avifTiles, 1, []byte("\x00\x00\x00\x0cftypavif")),
	}
}

func check(file []byte) error { return Check(bytes.NewReader(file), int64(len(file))) }

func TestAnyOneTileThatIsZeroedOrCutOffIsFound(t *testing.T) {
	for name, file := range samples() {
		if err := check(file); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		first := int(binary.LittleEndian.Uint64(file[len(Opening)+3*16:]))
		for at, size := first, (len(file)-first)/tileCount; at < len(file); at += size {
			zeroed := bytes.Clone(file)
			if clear(zeroed[at : at+size]); !errors.Is(check(zeroed), ErrDamaged) || !errors.Is(check(file[:at+size-1]), ErrDamaged) {
				t.Errorf("%s passes with damage at byte %d", name, at)
			}
		}
	}
}

func TestAFlippedBitIsFoundWhereThereAreChecksums(t *testing.T) {
	for _, name := range []string{"gzipped MVT", "PNG"} {
		file := samples()[name]
		if file[len(file)-16] ^= 1; !errors.Is(check(file), ErrDamaged) {
			t.Errorf("%s passes", name)
		}
	}
}

func TestAProgressiveJPEGThatLacksItsEndIsDamaged(t *testing.T) {
	if !errors.Is(check(fileOf(jpegTiles, 1, progressiveJPEG[:len(progressiveJPEG)-8])), ErrDamaged) {
		t.Error("it passes")
	}
}

func FuzzCheck(f *testing.F) {
	for _, file := range samples() {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if err := check(file); err != nil && !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	})
}
