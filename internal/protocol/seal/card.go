package seal

import (
	"bytes"
	"strings"
)

// maxLabel is the longest Build or Dialect in bytes.
const maxLabel = 48

// Card is what a node says of its own program, under its handshake.
type Card struct {
	// Build is the program's version, for people.
	Build string
	// Dialect names any choice that changes what frames mean. Nodes that differ in it must not trade frames.
	Dialect string
}

// appendTo ends a hello's payload, which is
//
//	certificate | 0 | build | 0 | dialect
func (c Card) appendTo(certificate []byte) []byte {
	return append(bytes.Clone(certificate), "\x00"+label(c.Build)+"\x00"+label(c.Dialect)...)
}

func cutCard(payload []byte) (certificate []byte, card Card) {
	for _, text := range []*string{&card.Dialect, &card.Build} {
		at := bytes.LastIndexByte(payload, 0)
		payload, *text = payload[:max(at, 0)], label(string(payload[at+1:]))
	}
	return payload, card
}

// label keeps as much of text as is safe to show.
func label(text string) string {
	text = strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return -1
		}
		return r
	}, text)
	return text[:min(len(text), maxLabel)]
}
