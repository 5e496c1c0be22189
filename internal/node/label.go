package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// MaxSubject is the longest subject in bytes, and MaxValue the longest update that has one.
const MaxSubject, MaxValue = packet.MaxSubject, packet.MaxValue

// ErrValueTooLong refuses an update that has a subject and is over MaxValue.
var ErrValueTooLong = fmt.Errorf("over the limit of %d bytes for an update that has a subject", MaxValue)

var reservedPrefixes = []string{packet.FilePrefix, packet.CrewPrefix}

// Label says what an update is about. The zero value says nothing.
type Label struct {
	// Subject names it. The site's state has the latest update of each subject: see Node.State.
	Subject string
	// Removes takes the subject out of the state. Such an update has no body.
	Removes bool
	// AsOf, if set, is the Time of the value that a removal is meant for. It then spares a later value from another side of a split.
	// Readers are not told it.
	AsOf time.Time
	// Expires, unless 0, does that so long after the update's Time, if no other has replaced it by then.
	Expires time.Duration
	// Trailer, unless 0, says that publishers on both sides of a split may hear this event, and that their updates differ only in so many
	// last bytes. Readers then get the second copy empty. They are not told the Trailer.
	Trailer int
	// Heard is a Status.Cursor that an accepting post gave after the publisher had heard that event, the sooner the better.
	// The update is a second copy only of what has been recovered since. It is not stored.
	Heard Cursor
	// About, unless 0, tells apart the things that such events are about where they have no Subject. WithoutSubject sets it. Readers are not told it.
	About uint64
	// Stamp, if set, says when the update was made. Of two stamped updates of a subject, the higher is its value in whatever order they come,
	// and a removal wins a tie. It is a part of the content, so a retry must keep it.
	Stamp Stamp
	// To, if set, has the call signs and teams that an urgent update is for. Only they are alarmed, and listed in its Receipts.
	// Every tablet still gets it, so this keeps nothing secret.
	To Address
}

// Address is some call signs and teams.
type Address = packet.Address

// To is the address of those names. With none it has an empty name, which is refused, since the empty address is everybody's.
func To(names ...string) Address { return cmp.Or(packet.To(names...), packet.To("")) }

// Stamp orders updates. As text it is 40 hexadecimal digits, which sort as the stamps do. The zero value is no stamp.
type Stamp = packet.Stamp

// StampAt is the lowest stamp of that time.
func StampAt(at time.Time) Stamp { return packet.StampAt(at) }

// WithoutSubject is the label for the same update if the state cannot hold it.
func (l Label) WithoutSubject() Label { return labelOf(l.packed().WithoutSubject()) }

// Check says why an update of so many bytes would be refused with this label.
func (l Label) Check(size int) error {
	for _, prefix := range reservedPrefixes {
		if strings.HasPrefix(l.Subject, prefix) {
			return fmt.Errorf("the subject %.60q starts with %s, under which only tidecast itself publishes", l.Subject, prefix)
		}
	}
	switch {
	case l.Trailer < 0 || l.Trailer > size:
		return fmt.Errorf("an update of %d bytes cannot have a trailer of %d", size, l.Trailer)
	case l.Heard.Term.IsZero() && l.Heard != Cursor{}:
		return fmt.Errorf("an event cannot have been heard at %v, which names no term", l.Heard)
	case l.About != 0 && (l.Trailer == 0 || l.Subject != ""):
		return errors.New("a subject's hash is only for an update that has a trailer and no subject")
	case len(l.To) > packet.MaxAddress:
		return fmt.Errorf("an order can be addressed to %d bytes of names, not %d: use a team", packet.MaxAddress, len(l.To))
	case slices.ContainsFunc(l.To.Names(), func(name string) bool { return site.CheckName(name) != nil }):
		return fmt.Errorf("%.80q is not a list of call signs or teams", l.To.Names())
	case l.To != "" && l.Removes:
		return errors.New("a removal takes no addressees: it is for those who had the order")
	case l == Label{Trailer: l.Trailer, Heard: l.Heard, About: l.About, Stamp: l.Stamp, To: l.To}:
	case l.Subject == "":
		return errors.New("a removal or an expiry needs a subject")
	case len(l.Subject) > MaxSubject:
		return fmt.Errorf("a subject of %d bytes is over the limit of %d", len(l.Subject), MaxSubject)
	case !utf8.ValidString(l.Subject) || strings.ContainsFunc(l.Subject, unicode.IsControl):
		return fmt.Errorf("the subject %.60q must be UTF-8 text, with no line break or other control character", l.Subject)
	case l.Expires < 0:
		return fmt.Errorf("the expiry is %v, and must be above zero", l.Expires)
	case l.Removes && (size > 0 || l.Expires > 0):
		return errors.New("a removal takes a subject, and no body or expiry")
	case !l.AsOf.IsZero() && (!l.Removes || l.AsOf.UnixMilli() <= 0):
		return errors.New("only a removal can be as of a time, which must be that of an update")
	case size > MaxValue:
		return fmt.Errorf("%d bytes is %w", size, ErrValueTooLong)
	}
	return nil
}

func (l Label) packed() packet.Label {
	heard := packet.Origin{Term: l.Heard.Term, Seq: l.Heard.Seq}
	return packet.Label{Subject: l.Subject, Removes: l.Removes, AsOf: l.AsOf, Expires: l.Expires, Trailer: l.Trailer, Heard: heard, About: l.About, Stamp: l.Stamp, To: l.To}
}

func labelOf(l packet.Label) Label {
	return Label{l.Subject, l.Removes, l.AsOf, l.Expires, l.Trailer, Cursor{Term: l.Heard.Term, Seq: l.Heard.Seq}, l.About, l.Stamp, l.To}
}

// withLabel gives a body the form that Publisher.Labelled describes.
func withLabel(body []byte, choose func([]byte) (Label, error)) ([]byte, error) {
	label, err := choose(body)
	if err == nil {
		err = label.Check(len(body))
	}
	if err != nil {
		return nil, err
	}
	return label.packed().Prefix(body)
}

// checkOffered says why a publisher may not offer those bytes.
func checkOffered(body []byte, labelled bool) (err error) {
	var label packet.Label
	if labelled {
		if label, body, err = packet.CutPrefix(body); err != nil || labelOf(label).packed() != label {
			return errors.New("each update must start with a label, which may give only a subject or its hash, a removal and its time, an expiry, a stamp, an address, a trailer and a cursor")
		}
	}
	if len(body) > MaxUpdate {
		return fmt.Errorf("an update of %d bytes is over the limit of %d", len(body), MaxUpdate)
	}
	return labelOf(label).Check(len(body))
}

// Labelling is a rule that gives updates their labels.
type Labelling struct {
	Label
	// SubjectFrom, if set, names a field of each update, which must be a JSON object. The field's text or number is
	// put after Subject. Dots lead into nested objects, as in "properties.id".
	SubjectFrom string
}

// Of returns an update's label, or why it would be refused. It suits Stream.Label and Batch.Label.
func (l Labelling) Of(body []byte) (Label, error) {
	if l.SubjectFrom == "" {
		return l.Label, l.Check(len(body))
	}
	value, err := fieldOf(bytes.TrimPrefix(body, []byte("\ufeff")), l.SubjectFrom)
	if err != nil {
		return Label{}, fmt.Errorf("the update %.60q is not a JSON object, so it has no field %q for its subject", body, l.SubjectFrom)
	}
	var name string
	if json.Unmarshal(value, &name) != nil && json.Unmarshal(value, new(json.Number)) == nil {
		name = string(value)
	}
	if name == "" {
		return Label{}, fmt.Errorf("the update %.60q has no text or number in a field %q for its subject", body, l.SubjectFrom)
	}
	if strings.ContainsRune(name, utf8.RuneError) { // in place of any bad byte, so that different names would share one subject
		return Label{}, fmt.Errorf("the field %q of the update %.60q is not UTF-8 text: save or send it as UTF-8", l.SubjectFrom, body)
	}
	l.Subject += name
	return l.Label, l.Check(len(body))
}

// fieldOf returns nil if an object has no such field. A name with dots in it comes before a path.
func fieldOf(object []byte, path string) (json.RawMessage, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(object, &fields); err != nil {
		return nil, err
	}
	value := fields[path]
	if outer, rest, nested := strings.Cut(path, "."); value == nil && nested {
		value, _ = fieldOf(fields[outer], rest) // what is no object has no fields
	}
	return value, nil
}

// Rule checks all that can be checked without an update. It returns Of, or nil if there is nothing to say.
func (l Labelling) Rule() (rule func(body []byte) (Label, error), _ error) {
	if l != (Labelling{}) {
		rule = l.Of
	}
	if l.SubjectFrom == "" {
		return rule, l.Check(l.Trailer)
	}
	l.Subject += "_" // the least that an update could add
	return rule, l.Check(max(1, l.Trailer))
}
