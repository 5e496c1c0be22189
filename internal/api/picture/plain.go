package picture

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/packet"
)

// The post's plain messages are kept on a fixed number of shelves, by their pattern: their words without the figures. A full shelf
// gives up the oldest of its commonest pattern, so a feed of readings pushes out only its own.
const shelves, shelfWords, longestPlain = 64, 64, 5000

var figures = regexp.MustCompile(`(?:[!-~]*[0-9][!-~]*\s*)+`)

func shelfOf(pattern string) string { return fmt.Sprint(crc32.ChecksumIEEE([]byte(pattern)) % shelves) }

func patternOf(text string) string { return figures.ReplaceAllString(fmt.Sprintf("%.100s", text), "#") }

// addText passes over bytes, and records for programs.
func (r *Reading) addText(text string) {
	if text = strings.TrimSpace(text); text != "" && !isJSONRecord(text) && !isXMLRecord(text) {
		pattern := patternOf(text)
		r.add(plain, shelfOf(pattern), Whole, fmt.Appendf(nil, "%.*s", longestPlain, text)).ID = pattern + r.typedForm(text)
	}
}

var wholeNumber, typedPlace = regexp.MustCompile(`^\d+$`), regexp.MustCompile(`^-?\d+\.\d+,? -?\d+\.\d+$`)

// typedForm keeps the bare figures that people type apart from a feed of others, which has the same pattern.
func (r *Reading) typedForm(text string) string {
	switch {
	case r.Subject != "":
	case wholeNumber.MatchString(text):
		return " number"
	case typedPlace.MatchString(text):
		return " place"
	}
	return ""
}

var jsonOpening = regexp.MustCompile(`^(\[\s*)*(\{\s*"|\[\s*\[)`)

// isJSONRecord is false for what a person may have typed, such as 112 or [7].
func isJSONRecord(text string) bool { return jsonOpening.MatchString(text) && json.Valid([]byte(text)) }

// isXMLRecord wants a well-formed element with attributes or other elements in it, and no words of its own.
func isXMLRecord(text string) bool {
	var root struct {
		Attributes []xml.Attr `xml:",any,attr"`
		Elements   []struct{} `xml:",any"`
		Words      string     `xml:",chardata"`
	}
	if text[0] != '<' {
		return false
	}
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	return decoder.Decode(&root) == nil && decoder.InputOffset() == int64(len(text)) && len(root.Attributes)+len(root.Elements) > 0 && strings.TrimSpace(root.Words) == ""
}

// readManifest lists a file by its name.
func (r *Reading) readManifest() {
	name := strings.TrimPrefix(r.Subject, packet.FilePrefix)
	if r.add(value, r.Subject, Whole, nil); !r.Removes {
		r.add(plain, shelfOf(name), File, []byte(name)).ID = r.Subject
	}
}

func (p *Picture) trimShelf(key Key) {
	words := p.store.words(key)
	if len(words) <= shelfWords {
		return
	}
	counts := map[string]int{}
	for _, w := range words {
		counts[w.ID]++
	}
	var least *Word
	var leastAt slot
	for at, w := range words {
		if least == nil || cmp.Or(counts[least.ID]-counts[w.ID], cmp.Compare(w.Cursor.Seq, least.Cursor.Seq)) < 0 {
			least, leastAt = w, at
		}
	}
	p.store.put(key, leastAt, nil)
}

// Plain returns the post's plain messages, its files' names and the chat that it has heard, from the newest. Their ID is their pattern.
// It leaves out those that their subjects have ended.
func (p *Picture) Plain() (all []Said) {
	p.mu.Lock()
	defer p.unlock()
	for shelf := range shelves {
		all = append(all, p.judge(Key(fmt.Sprint(shelfKeys, shelf)))...)
	}
	slices.SortFunc(all, func(a, b Said) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.Cursor.Seq, a.Cursor.Seq)) })
	return slices.DeleteFunc(all, func(s Said) bool { return s.Fate != Stands && s.Fate != Withdrawn })
}
