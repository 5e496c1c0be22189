package geojson

import (
	"encoding/json"
	"regexp"
	"strings"
)

// loose matches a string, and else what sensors write for a number that they lack, or a comma that closes a list.
var loose = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[-+]?\b(?i:nan|infinity|inf|ovf|none|undefined)\b|,\s*[}\]]`)

// strict mends what a sensor's firmware takes for JSON. Anything else is left as it is.
func strict(text string) string {
	if text = strings.Trim(text, "\ufeff\x00 \t\r\n"); !strings.HasPrefix(text, "{") || json.Valid([]byte(text)) {
		return text
	}
	return loose.ReplaceAllStringFunc(text, func(found string) string {
		switch found[0] {
		case '"':
			return found
		case ',':
			return found[len(found)-1:]
		}
		return "null"
	})
}

// degrees reads a number, in quotes or not. It is nil for anything else.
func degrees(value json.RawMessage) json.RawMessage {
	var number json.Number
	if json.Unmarshal(value, &number) != nil || number == "" {
		return nil
	}
	return json.RawMessage(number)
}
