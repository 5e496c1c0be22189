package picture

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/packet"
)

// NameOf gives an update that a release without names has logged the one that its place gives it.
func NameOf(u tidecast.Update) tidecast.Name {
	return cmp.Or(u.Name, nameByPlace(u))
}

func nameByPlace(u tidecast.Update) tidecast.Name {
	place := cmp.Or(u.Place(), tidecast.Cursor{Seq: u.Cursor.Seq}) // the first release recovered updates with no origin
	return packet.NameByPlace(packet.Origin{Term: place.Term, Seq: place.Seq})
}

// MessageUID is an update's name, and tells a second copy from the first.
func MessageUID(u tidecast.Update) string {
	if u.Again {
		return fmt.Sprint(NameOf(u), "-again-", u.Cursor.Seq)
	}
	return NameOf(u).String()
}

// ID is an update's name as a part of a uid. It has no dot. What a release without names logged keeps the id that it had, since ATAK still holds that.
func ID(u tidecast.Update) string {
	switch {
	case u.Again, NameOf(u) != nameByPlace(u) && (u.Sender == "" || u.Subject == "" || !u.Stamp.IsZero()): // the name of a report on a subject does not show which release logged it
		return MessageUID(u)
	case u.Sender != "":
		return FormerID(u)
	case u.Place().Seq > 0:
		u.Cursor = u.Place()
	}
	return strings.ReplaceAll(u.Cursor.String(), ".", "_")
}

// formerUIDs are those under which a release without names removed a crew's words: as the map's note, or as text.
func (w *Word) formerUIDs() []string {
	const formerLength = 24
	if w.Sender == "" || len(w.ID) != formerLength {
		return nil
	}
	return []string{cot.Crew(w.Sender).Own(w.ID), cot.Crew(w.Sender).Own(cot.MadeUp(w.ID + "-0"))}
}

// FormerID is what releases that knew no stamps gave a report on a subject. One of those may have run beside an upgraded node.
func FormerID(u tidecast.Update) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %d %s", u.Sender, u.Sent.UnixMilli(), u.Body)))
}
