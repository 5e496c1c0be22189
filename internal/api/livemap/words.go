package livemap

import (
	"cmp"
	"fmt"

	"tidecast/internal/api/geojson"
)

const longestAlert = 4000 // letters

// wordsOf is what the panel says of an urgent update.
func wordsOf(text string, c content) string {
	return shortened(cmp.Or(geojson.Content{Features: c.features, Words: c.words}.Describe(text), geojson.NotText))
}

func shortened(words string) string {
	if short := fmt.Sprintf("%.*s", longestAlert, words); len(short) < len(words) {
		return short + "… (cut short)"
	}
	return words
}
