package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBoxesAsPeopleTypeThem(t *testing.T) {
	file := filepath.Join(t.TempDir(), "boxes.txt")
	if err := os.WriteFile(file, []byte("\ufeff# the rack\r\n127.0.0.1:7400 # first\r\n\r\n127.0.0.2:7400,\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]string{
		file:                             "[127.0.0.1:7400 127.0.0.2:7400]",
		"127.0.0.1:7400, 127.0.0.2:7400": "[127.0.0.1:7400 127.0.0.2:7400]",
		"[::1]:1,[::1]:2":                "[[::1]:1 [::1]:2]",
		"127.0.0.1:1,127.0.0.1:1":        "boxes 0 and 1 have the same address",
		"127.0.0.1:1,:2":                 "box 1",
		"127.0.0.1:1,127.0.0.2":          "missing port",
		"127.0.0.1:1,[::1]:1":            "mix IPv4 and IPv6",
		"no-such-file":                   "no such file",
		strings.Repeat("[::1]:1,", 1001): "not 1001",
	} {
		if got := fmt.Sprint(ParseBoxes(text)); !strings.Contains(got, want) {
			t.Errorf("%.40q gave %s, want %s", text, got, want)
		}
	}
}

func TestStartTimes(t *testing.T) {
	for text, want := range map[string]string{
		"2030-01-02T16:04:05+01:00": "2030-01-02 15:04:05 +0000 UTC <nil>",
		"1893596645.5":              "2030-01-02 15:04:05.5 +0000 UTC <nil>",
		"1893596645000":             "want a time",
		"15:04":                     "want a time",
	} {
		if got := fmt.Sprint(ParseStart(text)); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}
