package cot

import (
	"bytes"
	"io"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
)

var (
	declaredEncoding = regexp.MustCompile(`<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)
	// references matches a run of characters that are written as numbers.
	references = regexp.MustCompile(`(?s)<!\[CDATA\[.*?\]\]>|(&#(\d+|x[[:xdigit:]]+);)+`)
	// words matches the elements that hold what a person has typed.
	words   = regexp.MustCompile(`(?s)(<(?:remarks|emergency)(?:\s[^<>]*[^<>/])?>)(.*?)(</(?:remarks|emergency)\s*>)`)
	control = regexp.MustCompile(`[\x01-\x08\x0b\x0c\x0e-\x1f]`)
)

// ToUTF8 takes each byte that is not UTF-8 for a letter of Windows-1252, which has all of Latin-1's.
func ToUTF8(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	out := make([]byte, 0, len(text))
	for len(text) > 0 {
		letter, size := utf8.DecodeRune(text)
		if size == 1 {
			letter = charmap.Windows1252.DecodeByte(text[0])
		}
		out, text = utf8.AppendRune(out, letter), text[size:]
	}
	return out
}

// fromUTF16 converts a stream that begins with that encoding's byte-order mark, as XML in it must. Any other is left as it is.
func fromUTF16(input io.Reader) io.Reader {
	start := make([]byte, 2)
	size, _ := io.ReadFull(input, start) // the next read fails too
	input = io.MultiReader(bytes.NewReader(start[:size]), input)
	if string(start) != "\xff\xfe" && string(start) != "\xfe\xff" {
		return input
	}
	return unicode.UTF16(unicode.BigEndian, unicode.ExpectBOM).NewDecoder().Reader(input)
}

// asDeclared converts an event by the encoding in its prologue. What reads as UTF-8 is that, whatever a sender's template says.
func asDeclared(prologue, text []byte) []byte {
	if found := declaredEncoding.FindSubmatch(prologue); found != nil && !utf8.Valid(text) {
		known, _ := ianaindex.IANA.Encoding(string(found[1])) // any other is guessed at
		if name, _ := ianaindex.IANA.Name(known); known != nil && name != "UTF-8" && name != "US-ASCII" {
			if converted, err := known.NewDecoder().Bytes(text); err == nil {
				return converted
			}
		}
	}
	return ToUTF8(text)
}

// joinSurrogates mends an emoji that is written as its two halves in UTF-16. Go's parser takes those, and ATAK's does not.
func joinSurrogates(text []byte) []byte {
	if !bytes.Contains(text, []byte("&#")) {
		return text
	}
	return references.ReplaceAllFunc(text, func(run []byte) (out []byte) {
		if run[0] != '&' {
			return run
		}
		var halves []uint16
		for reference := range bytes.SplitAfterSeq(run, []byte(";")) {
			digits, base := bytes.Trim(reference, "&#;"), 10
			if hex, ok := bytes.CutPrefix(digits, []byte("x")); ok {
				digits, base = hex, 16
			}
			if number, err := strconv.ParseUint(string(digits), base, 16); err == nil && utf16.IsSurrogate(rune(number)) {
				halves = append(halves, uint16(number))
			} else { // the run ends with an empty one
				out, halves = append(append(out, string(utf16.Decode(halves))...), reference...), nil
			}
		}
		return out
	})
}

// mendWords saves a message or an alarm whose sender has written a < or a control character as it was typed.
func mendWords(text []byte) []byte {
	return words.ReplaceAllFunc(control.ReplaceAll(text, []byte(" ")), func(element []byte) []byte {
		parts := words.FindSubmatch(element)
		if bytes.Contains(parts[2], []byte("<![CDATA[")) || startTag.Match(parts[2]) { // the start of another event, after one cut short
			return element
		}
		return slices.Concat(parts[1], escapeBare(parts[2]), parts[3])
	})
}
