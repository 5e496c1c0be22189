package livemap

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"image"
	"image/color"
	"image/png"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// The tests' base maps show made-up country round the drill's flood.
const (
	west, south, east, north = 4.9, 51.74, 5.3, 51.9
	townZoom                 = 12
)

type lonLat [2]float64

// inTiles is a place in tiles from the world's corner.
func (p lonLat) inTiles(zoom int) (x, y float64) {
	across := float64(int(1) << zoom)
	return (p[0]/360 + 0.5) * across, (0.5 - math.Asinh(math.Tan(p[1]*math.Pi/180))/2/math.Pi) * across
}

type townFeature struct {
	kind, name string
	shape      uint64 // 1 for a point, 2 for a line and 3 for an area
	places     []lonLat
}

func madeUpCountry() map[string][]townFeature {
	r, layers := rand.New(rand.NewPCG(3, 1)), map[string][]townFeature{}
	add := func(layer, kind, name string, shape uint64, places ...lonLat) {
		layers[layer] = append(layers[layer], townFeature{kind, name, shape, places})
	}
	winding := func(lat, swing, phase float64) (line []lonLat) {
		for lon := west; lon < east; lon += 0.002 {
			line = append(line, lonLat{lon, lat + swing*(math.Sin(70*lon+phase)+math.Sin(150*lon)/3)})
		}
		return line
	}
	farBank := winding(51.8125, 0.006, 0)
	slices.Reverse(farBank)
	add("water", "river", "", 3, append(winding(51.8155, 0.006, 0), farBank...)...)
	add("roads", "rail", "", 2, winding(51.853, 0.001, 2)...)
	for i := range 7 {
		add("water", "canal", "", 2, winding(51.76+0.02*float64(i), 0.002, float64(i))...)
	}
	for range 70 {
		middle, size, wood := lonLat{west + 0.4*r.Float64(), south + 0.16*r.Float64()}, 0.002+0.005*r.Float64(), []lonLat{}
		for turn := 0.0; turn < 6.2; turn += 0.7 {
			reach := size * (0.7 + 0.6*r.Float64())
			wood = append(wood, lonLat{middle[0] + 1.6*reach*math.Cos(turn), middle[1] - 0.7*reach*math.Sin(turn)})
		}
		add("landuse", "wood", "", 3, wood...)
	}
	towns := []lonLat{{5.0, 51.835}, {5.075, 51.843}, {5.135, 51.832}, {5.2, 51.84}, {5.18, 51.792}, {5.1, 51.792}, {5.025, 51.79}}
	for i, name := range []string{"Westmere", "Highbank", "Oxford Mill", "Eastwick", "Sandholm", "Reedham Cross", "Lowfield"} {
		at, next, turn := towns[i], towns[(i+1)%len(towns)], r.Float64()
		corner := func(u, v float64) lonLat {
			return lonLat{at[0] + 0.0026*(u*math.Cos(turn)-v*math.Sin(turn)), at[1] + 0.0016*(u*math.Sin(turn)+v*math.Cos(turn))}
		}
		for n := -4.0; n <= 4; n++ {
			reach := func() float64 { return 5 - math.Abs(n)/2 + 16*math.Pow(r.Float64(), 5) }
			add("roads", "minor_road", "", 2, corner(n, -reach()), corner(n, reach()))
			add("roads", "minor_road", "", 2, corner(-reach(), n), corner(reach(), n))
			for m := -4.0; m <= 4; m++ {
				if r.Float64() > math.Hypot(n, m)/7 {
					add("buildings", "", "", 3, corner(n+0.15, m+0.15), corner(n+0.15, m+0.85), corner(n+0.85, m+0.85), corner(n+0.85, m+0.15))
				}
			}
		}
		add("roads", "major_road", "", 2, at, lonLat{(at[0]+next[0])/2 + 0.004, (at[1]+next[1])/2 + 0.003}, next)
		add("places", "locality", name, 1, corner(0, -3))
	}
	return layers
}

func withField(message []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), content)
}

func varints(numbers ...uint64) (packed []byte) {
	for _, n := range numbers {
		packed = binary.AppendUvarint(packed, n)
	}
	return packed
}

// vectorTile has all the country, unclipped.
func vectorTile(country map[string][]townFeature, zoom, column, row int) (tile []byte) {
	const moveTo, lineTo, closePath, extent = 1, 2, 7, 4096
	for name, features := range country {
		layer := withField(withField(withField(nil, 1, []byte(name)), 3, []byte("kind")), 3, []byte("name"))
		for i, f := range features {
			steps, pen := []uint64{1<<3 | moveTo}, [2]int64{}
			for n, place := range f.places {
				if n == 1 {
					steps = append(steps, uint64(len(f.places)-1)<<3|lineTo)
				}
				x, y := place.inTiles(zoom)
				to := [2]int64{int64((x - float64(column)) * extent), int64((y - float64(row)) * extent)}
				steps, pen = append(steps, protowire.EncodeZigZag(to[0]-pen[0]), protowire.EncodeZigZag(to[1]-pen[1])), to
			}
			if f.shape == 3 {
				steps = append(steps, 1<<3|closePath)
			}
			layer = withField(layer, 2, withField(withField(varints(3<<3, f.shape), 2, varints(0, uint64(2*i), 1, uint64(2*i+1))), 4, varints(steps...)))
			layer = withField(withField(layer, 4, withField(nil, 1, []byte(f.kind))), 4, withField(nil, 1, []byte(f.name)))
		}
		tile = withField(tile, 3, layer)
	}
	return tile
}

// tileID counts along PMTiles' Hilbert curve.
func tileID(zoom, x, y int) uint64 {
	id := (1<<(2*zoom) - 1) / 3
	for half := 1 << zoom / 2; half > 0; half /= 2 {
		right, down := min(x&half, 1), min(y&half, 1)
		if id += half * half * (3*right ^ down); down == 0 && right == 1 {
			x, y = ^y, ^x
		} else if down == 0 {
			x, y = y, x
		}
	}
	return uint64(id)
}

// archive is a PMTiles file with one directory, and no compression.
func archive(tileType byte, metadata any, tile func(zoom, x, y int) []byte) []byte {
	tiles := map[uint64][]byte{}
	for zoom := range townZoom + 1 {
		left, top := lonLat{west, north}.inTiles(zoom)
		right, bottom := lonLat{east, south}.inTiles(zoom)
		for x := int(left); x <= int(right); x++ {
			for y := int(top); y <= int(bottom); y++ {
				tiles[tileID(zoom, x, y)] = tile(zoom, x, y)
			}
		}
	}
	var steps, runs, lengths, offsets []uint64
	var data []byte
	last := uint64(0)
	for _, id := range slices.Sorted(maps.Keys(tiles)) {
		steps, runs, lengths, offsets = append(steps, id-last), append(runs, 1), append(lengths, uint64(len(tiles[id]))), append(offsets, uint64(len(data)+1))
		data, last = append(data, tiles[id]...), id
	}
	about, _ := json.Marshal(metadata)
	sections := [][]byte{varints(slices.Concat([]uint64{uint64(len(tiles))}, steps, runs, lengths, offsets)...), about, nil, data}
	header, offset := []byte(baseMapOpening), 127
	for _, section := range sections {
		header, _ = binary.Append(header, binary.LittleEndian, []uint64{uint64(offset), uint64(len(section))})
		offset += len(section)
	}
	header = append(append(header, make([]byte, 24)...), 1, 1, 1, tileType, 0, townZoom)
	header, _ = binary.Append(header, binary.LittleEndian, []int32{west * 1e7, south * 1e7, east * 1e7, north * 1e7})
	return slices.Concat(header, make([]byte, 9), slices.Concat(sections...))
}

func vectorArchive(credit string) []byte {
	country, layers := madeUpCountry(), []map[string]string{}
	for name := range country {
		layers = append(layers, map[string]string{"id": name})
	}
	return archive(1, map[string]any{"attribution": credit, "vector_layers": layers}, func(zoom, x, y int) []byte { return vectorTile(country, zoom, x, y) })
}

func rasterArchive(credit string) []byte {
	tile := asPNG(image.NewPaletted(image.Rect(0, 0, 256, 256), color.Palette{color.RGBA{200, 220, 190, 255}}))
	return archive(2, map[string]any{"attribution": credit}, func(int, int, int) []byte { return tile })
}

func asPNG(picture image.Image) []byte {
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, picture)
	return encoded.Bytes()
}

func fileWith(t testing.TB, name string, data []byte) string {
	t.Helper()
	name = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}
