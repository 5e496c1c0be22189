package cot

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"slices"
)

// tag is a start tag, and whether it must be written anew.
type tag struct {
	xml.StartElement
	changed bool
}

// newTag takes pairs of a name and a value.
func newTag(name string, attributes ...string) *tag {
	t := &tag{StartElement: xml.StartElement{Name: xml.Name{Local: name}}}
	for pair := range slices.Chunk(attributes, 2) {
		t.set(pair[0], pair[1])
	}
	return t
}

// spacedTag matches a start tag with space between its attributes. Go's parser needs none, and ATAK's does.
var spacedTag = regexp.MustCompile(`^<[^\s"']+(\s+[^\s"'=]+\s*=\s*("[^"]*"|'[^']*'))*\s*/?>$`)

// readTag keeps the first of an attribute that is given twice, for which ATAK would drop the event.
func readTag(start xml.StartElement, text []byte) *tag {
	t, seen := &tag{StartElement: start}, make(map[xml.Name]bool, len(start.Attr))
	t.Attr = slices.DeleteFunc(t.Attr, func(a xml.Attr) bool {
		again := seen[a.Name]
		seen[a.Name] = true
		return again
	})
	t.changed = len(t.Attr) < len(start.Attr) || !spacedTag.Match(text)
	return t
}

func (t *tag) find(name string) int {
	return slices.IndexFunc(t.Attr, func(a xml.Attr) bool { return a.Name == xml.Name{Local: name} })
}

func (t *tag) get(name string) string {
	if i := t.find(name); i >= 0 {
		return t.Attr[i].Value
	}
	return ""
}

func (t *tag) set(name, value string) {
	if i := t.find(name); i < 0 {
		t.Attr, t.changed = append(t.Attr, xml.Attr{Name: xml.Name{Local: name}, Value: value}), true
	} else if t.Attr[i].Value != value {
		t.Attr[i].Value, t.changed = value, true
	}
}

// write ends the tag with ">" or "/>".
func (t *tag) write(out *bytes.Buffer, ending string) {
	out.WriteString("<" + qualified(t.Name))
	for _, a := range t.Attr {
		out.WriteString(" " + qualified(a.Name) + `="`)
		_ = xml.EscapeText(out, []byte(a.Value)) // a buffer takes everything
		out.WriteByte('"')
	}
	out.WriteString(ending)
}

// writeAround writes a whole element.
func (t *tag) writeAround(out *bytes.Buffer, text string) {
	t.write(out, ">")
	_ = xml.EscapeText(out, []byte(text)) // a buffer takes everything
	out.WriteString("</" + qualified(t.Name) + ">")
}

func qualified(name xml.Name) string {
	if name.Space == "" {
		return name.Local
	}
	return name.Space + ":" + name.Local
}
