package sample

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func updatesIn(t *testing.T, text string) (updates []string) {
	for rest := []byte(text); len(rest) > 0; {
		update, _, next := cutUpdate(rest)
		if len(next) >= len(rest) {
			t.Fatalf("it stands still at %q", rest)
		}
		updates, rest = append(updates, string(update)), next
	}
	return updates
}

func TestAFeedsUpdateMayHaveSeveralLines(t *testing.T) {
	got := updatesIn(t, "{\n \"id\": [\n  1\n ]\n}\r\n[all] leave\r\n"+`{"seq":3,"cursor":"3@ab.1.1","text":"<a>\n</a>"}`+"\n"+
		`{"seq":4,"cursor":"4@ab.1.1","base64":"/w=="}`+"\n{} and more\n{\"cut")
	if want := []string{"{\n \"id\": [\n  1\n ]\n}", "[all] leave", "<a>\n</a>", "\xff", "{} and more", `{"cut`}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func FuzzAFeedIsReadToItsEnd(f *testing.F) {
	f.Add("{\n}\n[1,\n\r\n")
	f.Fuzz(func(t *testing.T, text string) { updatesIn(t, text) })
}

func TestASampleAsWindowsOrAnOldMacSavesItHasTheSameUpdates(t *testing.T) {
	const clean = "{\"at\":\"Zürich\"}\nweir 0.88\nbridge 4\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
	for _, text := range []string{clean, "\ufeff" + clean, wide, strings.ReplaceAll(clean, "\n", "\r")} {
		path := filepath.Join(t.TempDir(), "sample")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if s, err := Read(path); err != nil || string(bytes.Join(s.Updates, []byte("\n")))+"\n" != clean || len(s.Updates) != 3 {
			t.Errorf("%q gives %+v, %v", text, s, err)
		}
	}
}
