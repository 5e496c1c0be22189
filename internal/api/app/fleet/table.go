// Package fleet installs and enrols the Android app on a table of tablets, over adb.
package fleet

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"tidecast/internal/api/app"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
)

const serialField = "serial"

var (
	// headings match as site.FolderName writes them.
	headings = map[string]*regexp.Regexp{
		serialField:    regexp.MustCompile(`^((adb-|device-)?serial(-?(number|num|no|nr))?|s-?n)$`),
		app.ATAKField:  regexp.MustCompile(`^atak$`),
		app.PeersField: regexp.MustCompile(`^peers?$`),
	}
	roundedNumber = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+\d+$`)
)

// Tablet is a row of the table. Its serial is empty if nobody has filled that in.
type Tablet struct {
	Name, Serial string
	settings     url.Values
}

// serialKey allows for typing, and for the zeros that a spreadsheet drops and the apostrophe that keeps them.
func serialKey(serial string) string {
	serial = strings.ToUpper(strings.ReplaceAll(strings.TrimPrefix(serial, "'"), " ", ""))
	if strings.Trim(serial, "0123456789") == "" {
		return "0" + strings.TrimLeft(serial, "0")
	}
	return serial
}

// ReadTable reads a roster that has a column of serial numbers, and perhaps one for each setting.
func ReadTable(file io.Reader, nameHeading string) ([]Tablet, error) {
	roster, err := enrol.ReadRoster(file, nameHeading)
	if err != nil {
		return nil, err
	}
	columns, err := findColumns(roster.Header)
	if err != nil {
		return nil, err
	}
	var tablets []Tablet
	rows := map[string]int{}
	for _, row := range roster.Rows {
		tablet := Tablet{Name: row.Name, Serial: row.Cells[columns[serialField]], settings: url.Values{}}
		for field, column := range columns {
			if field != serialField {
				tablet.settings.Set(field, row.Cells[column])
			}
		}
		if err := new(app.Settings).Change(tablet.settings); err != nil {
			return nil, fmt.Errorf("row %d: %w", row.Number, err)
		} else if roundedNumber.MatchString(tablet.Serial) {
			return nil, fmt.Errorf("row %d: the spreadsheet has rounded the serial to %s: format that column as text, and type it again", row.Number, tablet.Serial)
		}
		if key := serialKey(tablet.Serial); tablet.Serial != "" {
			if rows[key] > 0 {
				return nil, fmt.Errorf("row %d: the serial %s repeats row %d", row.Number, tablet.Serial, rows[key])
			}
			rows[key] = row.Number
		}
		tablets = append(tablets, tablet)
	}
	return tablets, nil
}

func findColumns(header []string) (map[string]int, error) {
	columns := map[string]int{}
	for column, cell := range header {
		for field, heading := range headings {
			if !heading.MatchString(site.FolderName(cell)) {
				continue
			} else if earlier, twice := columns[field]; twice {
				return nil, fmt.Errorf("the columns %q and %q are for the same thing: rename one", header[earlier], cell)
			}
			columns[field] = column
		}
	}
	if _, found := columns[serialField]; !found {
		return nil, fmt.Errorf("no column is headed %q: add one, with each tablet's serial as `adb devices` shows it", serialField)
	}
	return columns, nil
}

// form has the tablet's own keys and settings, as app.Configure takes them, and name is as the site spells it.
func (t Tablet) form(office enrol.Office, authority *site.Authority) (form url.Values, name string, err error) {
	member, err := authority.Find(t.Name)
	if err != nil {
		return nil, "", fmt.Errorf("%w; `tidecast site add --roster` enrols a table's new names", err)
	} else if authority.Revoked(member.ID) {
		return nil, "", fmt.Errorf("%q is revoked", member.Name)
	}
	folder := office.Folder(member.Name)
	if _, err := enrol.Load(folder); err != nil {
		return nil, "", err
	}
	form = maps.Clone(t.settings)
	for _, file := range enrol.KeyFiles {
		if text, err := os.ReadFile(filepath.Join(folder, file)); err == nil {
			form.Set(file, string(text))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, "", err
		}
	}
	return form, member.Name, nil
}
