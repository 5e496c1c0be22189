package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode"
	"unicode/utf8"
)

// Caveats names each mark which says that the update may not be new, the latest, or for this node. The names are those that JSON has.
func (u Update) Caveats() (names []string) {
	for _, mark := range [...]struct {
		holds bool
		name  string
	}{
		{u.Recovered && !u.Part, "recovered"}, {u.Superseded, "superseded"}, {u.Unjudged, "unjudged"}, {u.Again, "again"},
		{u.MayRepeat, "may_repeat"}, {u.Passed, "passed"}, {u.ForOthers, "for_others"}, {u.ToUnsure, "to_unsure"},
	} {
		if mark.holds {
			names = append(names, mark.name)
		}
	}
	return names
}

// Attributed is the Body for a format that has room for nothing else. What must not pass for the post's present words to this crew is
// wrapped: a crew's report, an order to others, and a superseded value. It becomes one line of JSON, with any "sender" or "to",
// its Caveats, and either "text" or "base64".
func (u Update) Attributed() []byte {
	if u.Sender == "" && !u.ForOthers && (!u.Superseded || u.Subject == "") {
		return u.Body
	}
	var fields [][]byte
	add := func(given bool, name string, value any) {
		if given {
			encoded, _ := json.Marshal(value) // these always encode
			fields = append(fields, fmt.Appendf(nil, "%q:%s", name, encoded))
		}
	}
	add(u.Sender != "", "sender", u.Sender)
	add(u.CallSign != "", "call_sign", u.CallSign)
	add(u.To != "", "to", u.To)
	for _, name := range u.Caveats() {
		add(true, name, true)
	}
	// JSON leaves these as they are, though they can start a new line or reverse this one.
	misleads := func(r rune) bool { return r > ' ' && unicode.In(r, unicode.Cc, unicode.Bidi_Control) }
	isText := utf8.Valid(u.Body) && !bytes.ContainsFunc(u.Body, misleads)
	add(isText, "text", string(u.Body))
	add(!isText, "base64", u.Body)
	return fmt.Appendf(nil, "{%s}", bytes.Join(fields, []byte(",")))
}
