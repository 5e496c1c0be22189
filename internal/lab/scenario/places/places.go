// Package places reads named places in latitude and longitude, from CSV or GeoJSON, and lays them flat.
package places

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"tidecast/internal/base/sheet"
	"tidecast/internal/base/site"
)

// The limits of a file, beside those of any sheet.
const (
	Max = 2000
	// MaxMetres is how far from the post a place may be. Within it, the flat site is true to 0.1%.
	MaxMetres = 250_000
)

// Place is a named point, in degrees of WGS 84.
type Place struct {
	Name     string
	Lat, Lon float64
}

// Read returns a file's places, with the post first. With post empty, that is the place named
// "post" or "command post", or else the file's first.
func Read(path, post string) ([]Place, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	all, err := Parse(file, post)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return all, nil
}

// Parse is Read of a file's content.
func Parse(file io.Reader, post string) ([]Place, error) {
	text, err := sheet.Text(file, "the file")
	if err != nil {
		return nil, err
	}
	l, read := list{where: map[string]string{}}, readCSV
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		read = readGeoJSON
	}
	if err := read(text, &l); err != nil {
		return nil, err
	}
	if len(l.places) == 0 {
		return nil, errors.New("there are no places in it")
	}
	if err := l.putFirst(post); err != nil {
		return nil, err
	}
	return l.places, l.checkSpread()
}

// list is the places read so far.
type list struct {
	places []Place
	where  map[string]string // each one's row or feature, by its folded name
}

func (l *list) add(where string, p Place) error {
	earlier, clash := l.where[site.FolderName(p.Name)]
	switch err := site.CheckName(p.Name); {
	case len(l.places) == Max:
		return fmt.Errorf("%s: a file holds at most %d places", where, Max)
	case p.Name == "":
		return fmt.Errorf("%s: it has no name", where)
	case err != nil:
		return fmt.Errorf("%s: %w", where, err)
	case clash:
		return fmt.Errorf("%s: %q repeats %s (names must differ in more than case and punctuation)", where, p.Name, earlier)
	case !(p.Lat >= -90 && p.Lat <= 90 && p.Lon >= -180 && p.Lon <= 180):
		return fmt.Errorf("%s: %.10g, %.10g is not a latitude and a longitude in degrees; are they swapped, or in metres?", where, p.Lat, p.Lon)
	}
	l.places, l.where[site.FolderName(p.Name)] = append(l.places, p), where
	return nil
}

func (l *list) putFirst(post string) error {
	wanted := []string{site.PostName, "command-post"}
	if post != "" {
		wanted = []string{site.FolderName(post)}
	}
	at := slices.IndexFunc(l.places, func(p Place) bool { return slices.Contains(wanted, site.FolderName(p.Name)) })
	if at > 0 {
		first := l.places[at]
		l.places = slices.Insert(slices.Delete(l.places, at, at+1), 0, first)
	} else if at < 0 && post != "" {
		return fmt.Errorf("no place is named %.80q, to be the post", post)
	}
	return nil
}

func (l *list) checkSpread() error {
	post := l.places[0]
	for _, p := range l.places {
		if metres := p.inSpace().minus(post.inSpace()).length(); metres > MaxMetres {
			return fmt.Errorf("%s: %q is over %d km from the post, %q; is a sign missing, or are latitude and longitude swapped?",
				l.where[site.FolderName(p.Name)], p.Name, MaxMetres/1000, post.Name)
		}
	}
	return nil
}
