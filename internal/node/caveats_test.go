package node_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"tidecast"
)

func TestEveryMarkOfAnUpdateIsACaveatAndShowsInAWrappedLine(t *testing.T) {
	noDoubt := []string{"Urgent", "Part", "Signed", "Removes"}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[tidecast.Update]()) {
		if field.Type.Kind() != reflect.Bool || slices.Contains(noDoubt, field.Name) {
			continue
		}
		u := tidecast.Update{Sender: "Boat", Body: []byte("safe")}
		reflect.ValueOf(&u).Elem().FieldByIndex(field.Index).SetBool(true)
		if caveats := u.Caveats(); len(caveats) != 1 || !bytes.Contains(u.Attributed(), []byte(`"`+caveats[0]+`":true`)) {
			t.Errorf("with %s, the caveats are %q and the line is %s", field.Name, caveats, u.Attributed())
		}
	}
}

func TestAnOrderToOthersAndASupersededValueDoNotPassForPlainWords(t *testing.T) {
	order := tidecast.Update{Body: []byte("Abandon the boat"), Urgent: true, ForOthers: true}
	old := tidecast.Update{Body: []byte("open"), Superseded: true}
	old.Subject = "roads/1"
	for want, u := range map[string]tidecast.Update{
		`{"for_others":true,"text":"Abandon the boat"}`: order, `{"superseded":true,"text":"open"}`: old, "closed": {Body: []byte("closed")},
	} {
		if got := string(u.Attributed()); got != want {
			t.Errorf("got %s, and want %s", got, want)
		}
	}
}
