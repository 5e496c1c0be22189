package android

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// bench is a table on which tablets are plugged into the mock adb.
type bench struct {
	*testing.T
	site, devices string
}

func (b bench) plug(serial string, fileAndText ...string) {
	must(b.T, os.Mkdir(filepath.Join(b.devices, serial), 0o700))
	if len(fileAndText) > 0 {
		must(b.T, os.WriteFile(filepath.Join(b.devices, serial, fileAndText[0]), []byte(fileAndText[1]), 0o600))
	}
}

func (b bench) install(table string, succeeds bool, patterns ...string) {
	b.Helper()
	read(b.T, "testdata/adb") // so that go test sees a change
	roster, apk := filepath.Join(b.TempDir(), "tablets.csv"), filepath.Join(b.TempDir(), "the app.apk")
	must(b.T, os.WriteFile(roster, []byte(table), 0o600))
	must(b.T, os.WriteFile(apk, []byte("PK"), 0o600))
	cmd := exec.Command(program, "android", "install", apk, "--roster", roster, "--dir", b.site, "--adb", "testdata/adb")
	cmd.Env = append(os.Environ(), "DEVICES="+b.devices, "PROGRAM="+program)
	output, err := cmd.CombinedOutput()
	if (err == nil) != succeeds {
		b.Errorf("%v:\n%s", err, output)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).Match(output) {
			b.Errorf("want %q in:\n%s", pattern, output)
		}
	}
}

func TestATableGivesTheSameHoweverItWasSaved(t *testing.T) {
	const clean = "name,serial,atak,peers\nBööt 1,R52N10AB,yes,10.0.0.1 10.0.0.2\nShelter,00731,no,\nBoat 3,R52N10AD,,\nBoat 4,,,\n"
	site := newSite(t, "Bööt 1", "Shelter", "Boat 3", "Boat 4")
	run(t, "", program, "site", "spare", "Shelter", "--dir", site)
	for name, table := range map[string]string{
		"clean":        clean,
		"Unicode text": utf16(strings.NewReplacer(",", "\t", "\n", "\r\n").Replace(clean)),
		"by hand": "\ufeffTablets, spring;;;;\r\n;;;;\r\nSerial No.;Notes; Name ;ATAK?;Peer\r\n r52n10ab\u00a0;\"cracked;\r\nworks\";BÖÖT 1;X;\"10.0.0.1,\n10.0.0.2\"\r\n" +
			";;;;\r\n731;;Shelter;FALSE\r\n'R52N10AD;;Boat 3\r\n;;Boat 4",
	} {
		t.Run(name, func(t *testing.T) {
			b := bench{t, site, t.TempDir()}
			b.plug("R52N10AB")
			b.plug("00731")
			for range 2 {
				b.install(table, true, "Ready: 2 of the 2", "Not plugged in: Boat 3", "no serial in the table: Boat 4")
			}
			for file, want := range map[string]string{
				"R52N10AB/home/node/identity.key": read(t, site, "bööt-1", "identity.key"),
				"R52N10AB/home/settings.json":     `{"format":1,"atak":true,"peers":["10.0.0.1","10.0.0.2"]}`,
				"00731/home/node/post.key":        read(t, site, "shelter", "post.key"),
				"00731/home/settings.json":        `{"format":1,"atak":false,"peers":[]}`,
				"00731/app.apk":                   "PK", "00731/exempt": "", "00731/started": "",
			} {
				if got := read(t, b.devices, file); got != want {
					t.Errorf("%s holds %s", file, got)
				}
			}
		})
	}
}

func TestAWrongTableTouchesNoTablet(t *testing.T) {
	b := bench{t, newSite(t, "a", "b"), t.TempDir()}
	b.install("name,serial\na,S1", false, "adb sees no tablet")
	b.plug("S1")
	for table, cause := range map[string]string{
		"name\na":                            `no column is headed "serial"`,
		"name,serial,S/N\na,S1,S2":           "for the same thing",
		"name,serial\na,S1\nb,s1":            "row 3: .* repeats row 2",
		"name;serial\na;S1\nb;1,23457E+15":   "row 3: the spreadsheet has rounded",
		"name,serial,atak\na,S1,\nb,S2,soon": "row 3: atak must be yes or no",
		"name,serial\na,S1\npost,S2":         "row 3: .* the post's name",
	} {
		b.install(table, false, cause)
	}
	if touched, _ := os.ReadDir(filepath.Join(b.devices, "S1")); len(touched) > 0 {
		t.Error(touched)
	}
}

func TestEachTabletThatFailsIsNamedAndTheRestAreDone(t *testing.T) {
	b := bench{t, newSite(t, "a", "b", "c", "d", "e", "f", "g"), t.TempDir()}
	b.plug("TAKEN")
	b.install("name,serial\ng,TAKEN", true)
	b.plug("GOOD")
	b.plug("LOCKED", "state", "unauthorized")
	b.plug("SIGNED", "refuses", "INSTALL_FAILED_UPDATE_INCOMPATIBLE")
	b.plug("DEAF", "deaf", "")
	for _, serial := range []string{"PHONE", "SAME", "SAME.twin", "NEW"} {
		b.plug(serial)
	}
	b.install("name,serial\na,GOOD\nb,LOCKED\nc,SIGNED\nd,DEAF\ne,SAME\nf,TAKEN\nz,NEW", false,
		"ready\tGOOD", "LOCKED.*allow USB debugging", "SIGNED.*another key", "DEAF.*did not arrive", "PHONE.*left alone",
		"SAME.*several devices", `TAKEN.*already holds the keys of "g"`, "NEW.*site add", "Ready: 1 of the 9", "8 failed")
	if installed, _ := filepath.Glob(filepath.Join(b.devices, "*", "app.apk")); len(installed) != 3 {
		t.Error("want it on GOOD, DEAF and TAKEN:", installed)
	}
}
