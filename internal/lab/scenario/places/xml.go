package places

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// item is a KML placemark, or a GPX waypoint, route or track.
type item struct {
	Name string `xml:"name"`
	Type string `xml:"type"`
	Lat  string `xml:"lat,attr"`
	Lon  string `xml:"lon,attr"`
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

// readXML reads GPX or KML, however deep in folders its points are.
func readXML(raw []byte, l *list) error {
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(raw), unicode.BOMOverride(transform.Nop)))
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
		if kind == "NetworkLink" {
			return errors.New("it links to a map on the internet; export it again, without keeping the data up to date")
		} else if !slices.Contains([]string{"Placemark", "wpt", "rte", "trk"}, kind) {
			continue
		}
		var it item
		line, _ := decoder.InputPos()
		if err := decoder.DecodeElement(&it, &start); err != nil {
			return err
		}
		all, err := it.positions()
		if kind == "wpt" {
			all = make([]position, 1)
			all[0], err = parsePosition(strings.TrimSpace(it.Lat), strings.TrimSpace(it.Lon))
		}
		if err != nil {
			return fmt.Errorf("line %d (%.64q): %w", line, it.Name, err)
		}
		if err := l.add(fmt.Sprint("line ", line), it.Name, []string{it.Type}, all...); err != nil {
			return err
		}
	}
}

// readKMZ reads the KML in a zip file.
func readKMZ(raw []byte, l *list) error {
	archive, err := zip.NewReader(bytes.NewReader(raw), int64(len(raw)))
	if err != nil {
		return err
	}
	at := slices.IndexFunc(archive.File, func(f *zip.File) bool { return strings.HasSuffix(strings.ToLower(f.Name), ".kml") })
	if at < 0 {
		return errors.New("it is a workbook or a zip file; save it as CSV UTF-8")
	}
	file, err := archive.File[at].Open()
	if err != nil {
		return err
	}
	raw, err = readAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return readXML(raw, l)
}
