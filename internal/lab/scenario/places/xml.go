package places

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/sheet"
)

// item is a KML placemark or link, or a GPX waypoint, route or track.
type item struct {
	Name  string  `xml:"name"`
	Type  string  `xml:"type"`
	Lat   string  `xml:"lat,attr"`
	Lon   string  `xml:"lon,attr"`
	Link  string  `xml:"Link>href"`
	Data  []field `xml:"ExtendedData>Data"`
	Typed []field `xml:"ExtendedData>SchemaData>SimpleData"`
	geometry
}

type geometry struct {
	Points []string   `xml:"Point>coordinates"`
	Parts  []geometry `xml:"MultiGeometry"`
}

var spacedComma = regexp.MustCompile(`\s*,\s*`)

// positions reads KML's "longitude,latitude,height".
func (g geometry) positions() (all []position, err error) {
	for _, point := range g.Points {
		numbers := append(spacedComma.Split(strings.TrimSpace(point), 3), "")
		at, err := parsePosition(numbers[1], numbers[0])
		if err != nil {
			return nil, err
		}
		all = append(all, at)
	}
	for _, part := range g.Parts {
		more, err := part.positions()
		if err != nil {
			return nil, err
		}
		all = append(all, more...)
	}
	return all, nil
}

// readXML reads GPX or KML, however deep in folders its points are. isRead says whether a link leads to a file that is read too.
func readXML(raw []byte, l *list, isRead func(link string) bool) error {
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(raw), unicode.BOMOverride(transform.Nop)))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(label string, in io.Reader) (io.Reader, error) {
		if strings.EqualFold(label, "utf-16") {
			return in, nil // its byte order mark has had it decoded
		}
		return charset.NewReaderLabel(label, in)
	}
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		start, _ := token.(xml.StartElement)
		kind := start.Name.Local
		if !slices.Contains([]string{"Placemark", "NetworkLink", "wpt", "rte", "trk"}, kind) {
			continue
		}
		var it item
		line, _ := decoder.InputPos()
		if err := decoder.DecodeElement(&it, &start); err != nil {
			return err
		}
		if kind == "NetworkLink" && isRead(strings.TrimSpace(it.Link)) {
			continue
		} else if kind == "NetworkLink" {
			return fmt.Errorf("line %d: it links to a map on the internet, or in another file; export it again, without keeping the data up to date", line)
		}
		inField, words := nameIn(append(it.Data, it.Typed...))
		it.Name = cmp.Or(strings.TrimSpace(it.Name), inField)
		all, err := it.positions()
		if kind == "wpt" {
			all = make([]position, 1)
			all[0], err = parsePosition(strings.TrimSpace(it.Lat), strings.TrimSpace(it.Lon))
		}
		if err != nil {
			return fmt.Errorf("line %d (%.64q): %w", line, it.Name, err)
		}
		if err := l.add(fmt.Sprint("line ", line), it.Name, append(words, it.Type), all...); err != nil {
			return err
		}
	}
}

// readKMZ reads every KML in a zip file.
func readKMZ(raw []byte, l *list) error {
	archive, err := zip.NewReader(bytes.NewReader(raw), int64(len(raw)))
	if err != nil {
		return err
	}
	layers := slices.DeleteFunc(archive.File, func(f *zip.File) bool {
		// A Mac adds a hidden twin of each file.
		return !strings.EqualFold(path.Ext(f.Name), ".kml") || strings.HasPrefix(path.Base(f.Name), "._")
	})
	if len(layers) == 0 {
		return errors.New("it is a workbook or a zip file; save it as CSV UTF-8")
	}
	var size uint64
	var names []string
	for _, layer := range layers {
		if size += min(layer.UncompressedSize64, sheet.MaxBytes+1); size > sheet.MaxBytes {
			return fmt.Errorf("unpacked, the file is longer than %d MiB", sheet.MaxBytes>>20)
		}
		names = append(names, layer.Name)
	}
	for _, layer := range layers {
		if err := readLayer(layer, names, l); err != nil {
			return fmt.Errorf("%.80q: %w", layer.Name, err)
		}
	}
	if len(layers) > 1 {
		l.noteAll("Read from the archive", names)
	}
	return nil
}

func readLayer(layer *zip.File, others []string, l *list) error {
	file, err := layer.Open()
	if err != nil {
		return err
	}
	raw, err := readAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return readXML(raw, l, func(link string) bool {
		unescaped, _ := url.PathUnescape(link) // one that is not escaped is tried as it is
		return slices.Contains(others, path.Join(path.Dir(layer.Name), link)) || slices.Contains(others, path.Join(path.Dir(layer.Name), unescaped))
	})
}
