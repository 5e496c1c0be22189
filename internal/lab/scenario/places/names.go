package places

import (
	"fmt"
	"strings"

	"tidecast/internal/base/site"
)

// usableName makes a member's name of what a place is called. A row of a sheet is easy to mend, so there only a long
// name is changed. A pin may also have none, or that of another.
func (l *list) usableName(given string) string {
	name := shortened(given, "")
	if l.pins && site.FolderName(name) == "" {
		name = fmt.Sprint("Place ", len(l.places)+1)
	}
	for stem, number := name, 2; l.pins && l.where[site.FolderName(name)] != ""; number++ {
		name = shortened(stem, fmt.Sprint(" ", number))
	}
	if name != given {
		l.renamed = append(l.renamed, fmt.Sprintf("%.80q is %q", given, name))
	}
	return name
}

func shortened(name, ending string) string {
	if room := site.MaxName - len(ending); len(name) > room {
		name = strings.TrimSpace(strings.ToValidUTF8(name[:room], ""))
	}
	return name + ending
}

// field is a property of a pin. KML has its text in one of two places.
type field struct {
	Key   string `xml:"name,attr"`
	Text  string `xml:",chardata"`
	Value string `xml:"value"`
}

// nameIn gives the field that names a pin, and the text of them all.
func nameIn(fields []field) (name string, values []string) {
	var keys []string
	for _, f := range fields {
		if value := strings.TrimSpace(f.Text + f.Value); value != "" {
			keys, values = append(keys, f.Key), append(values, value)
		}
	}
	if named := headed(keys, nameHeadings); named != nil {
		name = values[named[0]]
	}
	return name, values
}
