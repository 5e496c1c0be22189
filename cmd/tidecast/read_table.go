package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tidecast"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
)

const tableHeader = "number,sent,received,sender,call_sign,latitude,longitude,fix_age_s,marks,kind,subject,to,text,file\n"

// plain is what an update says, out of whatever form it came in.
type plain struct {
	kind, text string
	at         crew.Place
	fixAge     float64
	// file is the name under which --files saves the body. No part of it is a user's choice.
	file string
}

var extensions = map[string]string{
	"image/jpeg": ".jpg", "image/png": ".png", "image/gif": ".gif", "image/webp": ".webp", "image/bmp": ".bmp", "application/pdf": ".pdf", "application/zip": ".zip",
}

// attachmentName is empty unless the body is a photo, a PDF, or a file that a crew sent.
func attachmentName(u tidecast.Update) string {
	form := http.DetectContentType(u.Body)
	isBinary := !utf8.Valid(u.Body) && geojson.Legible(u.Body) == ""
	switch extension, known := extensions[form]; {
	case isBinary && strings.HasPrefix(form, "image/") && known:
		return fmt.Sprintf("photo-%.12s%s", picture.Digest(u.Body), extension)
	case isBinary && u.Sender != "" || form == "application/pdf":
		return fmt.Sprintf("file-%.12s%s", picture.Digest(u.Body), extension)
	}
	return ""
}

func plainOf(u tidecast.Update) plain {
	if name := attachmentName(u); name != "" {
		kind, _, _ := strings.Cut(name, "-")
		return plain{kind: kind, file: name}
	} else if report, ok := crew.Parse(u.Subject, u.Body); ok && u.Sender != "" {
		return plain{kind: string(report.Kind), text: report.Text, at: report.At, fixAge: report.FixAge}
	} else if e, err := cot.Parse(u.Body); err == nil {
		return plain{kind: e.Type, text: strings.TrimSpace(e.Callsign + " " + e.Remarks), at: crew.Place{Lat: e.Lat, Lon: e.Lon}}
	}
	text := cmp.Or(geojson.Legible(u.Body), string(u.Body))
	if u.Urgent {
		if content, isDrawn := geojson.Read(text); isDrawn && content.Envelope == nil { // as an order with a place is
			return plain{text: content.Describe(text), at: pointOf(content)}
		}
	}
	return plain{text: text}
}

// pointOf is zero unless the content is one point.
func pointOf(content geojson.Content) crew.Place {
	if len(content.Features) == 1 {
		if feature, err := geojson.Parse(content.Features[0]); err == nil && len(feature.Marker().Path) == 1 {
			return crew.Place{Lat: feature.Marker().Path[0].Lat, Lon: feature.Marker().Path[0].Lon}
		}
	}
	return crew.Place{}
}

// printRow quotes all text, since a spreadsheet may also split at semicolons and spaces.
func printRow(out io.Writer, u tidecast.Update, stranded bool) error {
	if u.Part {
		return nil
	}
	p, number := plainOf(u), strconv.FormatUint(u.Cursor.Seq, 10)
	decimal := func(value float64, known bool) string {
		if !known {
			return ""
		}
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	if p.file != "" {
		p.file = number + "/" + p.file
	}
	row := []string{number, csvTime(u.Sent), csvTime(u.Time), csvText(u.Sender), csvText(u.CallSign),
		decimal(p.at.Lat, p.at.IsValid()), decimal(p.at.Lon, p.at.IsValid()), decimal(p.fixAge, p.fixAge > 0),
		csvText(strings.TrimPrefix(marksOf(u, stranded), "-")), csvText(p.kind), csvText(u.Subject), csvText(u.To.String()), csvText(p.text), p.file}
	_, err := fmt.Fprintln(out, strings.Join(row, ","))
	return err
}

func csvTime(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(timeLayout)
}

func csvText(text string) string {
	if text == "" {
		return ""
	} else if written := cell(text); strings.HasPrefix(written, `"`) {
		return written
	}
	return `"` + strings.ReplaceAll(cell(text), `"`, `""`) + `"`
}
