package livemap

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	longestAlert = 4000 // letters

	notText  = "It is a photo, or some other file that the map cannot show."
	takenOff = " has been taken off the map."
)

// wordsOf is what the panel says of an urgent update.
func wordsOf(text string, c content) string {
	words := c.words
	if words == "" {
		words = cmp.Or(describe(c.features), strings.TrimSpace(text), notText)
	}
	return shortened(words)
}

func shortened(words string) string {
	if short := fmt.Sprintf("%.*s", longestAlert, words); len(short) < len(words) {
		return short + "… (cut short)"
	}
	return words
}

// describe puts features in words, a line each.
func describe(features []json.RawMessage) string {
	var lines []string
	for _, raw := range features {
		var f, properties object
		_, _ = json.Unmarshal(raw, &f), json.Unmarshal(f["properties"], &properties) // what is missing is left out
		parts := []string{asText(cmp.Or(string(properties["name"]), string(f["id"]), "A feature"))}
		for _, key := range slices.Sorted(maps.Keys(properties)) {
			if key != "name" && key != "color" {
				parts = append(parts, key+": "+asText(string(properties[key])))
			}
		}
		if string(f["geometry"]) == "null" && (f["id"] != nil || len(properties) == 0) {
			lines = append(lines, strings.TrimSpace(parts[0]+takenOff+" "+strings.Join(parts[1:], "; ")))
		} else {
			lines = append(lines, strings.Join(parts, "; "))
		}
	}
	return strings.Join(lines, "\n")
}

// asText takes the quotes off a JSON string, and leaves anything else as it is.
func asText(value string) string {
	_ = json.Unmarshal([]byte(value), &value)
	return value
}
