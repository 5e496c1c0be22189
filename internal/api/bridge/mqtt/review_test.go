package mqtt

import (
	"testing"
	"testing/synctest"

	"tidecast/internal/api/bridge"
)

func TestABrokersLateWordStillSaysWhoHadTheSession(t *testing.T) {
	for _, word := range []lastReader{thisFolder, unknownReader} {
		synctest.Test(t, func(t *testing.T) {
			v := &review{due: []*bridge.Message{{}}}
			if v.maySend(t.Context(), bridge.Survey{}, true) || !v.isHeard || v.was != unknownReader {
				t.Errorf("what waited is not in doubt: %+v", v)
			}
			if v.hear(word); v.open() != word {
				t.Errorf("the word %d is not taken", word)
			}
		})
	}
}
