package standing

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"tidecast"
)

// ID is an update's name as a part of a uid. It has no dot. What a release without names logged keeps the id that it had, since ATAK still holds that.
func ID(u tidecast.Update) string {
	switch m := MarkOf(u); {
	case u.Again, m.Name != m.Place.Name() && (u.Sender == "" || u.Subject == ""): // the name of a report on a subject does not show which release logged it
		return m.Key()
	case u.Sender != "":
		return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %d %s", u.Sender, u.Sent.UnixMilli(), u.Body)))
	case u.Place().Seq > 0:
		u.Cursor = u.Place()
	}
	return strings.ReplaceAll(u.Cursor.String(), ".", "_")
}
