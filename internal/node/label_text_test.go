package node_test

import (
	"strings"
	"testing"

	"tidecast"
)

func TestASubjectIsNotMadeOfTextThatIsNotUTF8(t *testing.T) {
	rule := tidecast.Labelling{SubjectFrom: "id"}
	for _, id := range []string{"Br\xfcck", `Br\ud800ck`} {
		if label, err := rule.Of([]byte(`{"id":"` + id + `"}`)); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("%q gave %q, %v", id, label.Subject, err)
		}
	}
	if label, err := rule.Of([]byte("{\"id\":\"Brück\",\"unit\":\"\xb0C\"}")); label.Subject != "Brück" {
		t.Errorf("a bad byte in another field gave %v", err)
	}
}
