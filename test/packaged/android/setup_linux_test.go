package android

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tidecast/internal/testkit/longtest"
)

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestAWrongKeyIsRefusedAndNotKept(t *testing.T) {
	t.Run("as text", func(t *testing.T) { newTablet(t, "").refusesWrongKeys() })
	t.Run("as a file that the shell reads", func(t *testing.T) {
		longtest.Only(t)
		newTabletOnJVM(t).refusesWrongKeys()
	})
}

func (a *tablet) refusesWrongKeys() {
	site := newSite(a.T, "Boat 1", "Boat 2")
	key := read(a.T, site, "boat-1", "identity.key")
	for _, wrong := range [][2]string{
		{"", "empty"},
		{key[:len(key)/2], "damaged"},
		{strings.Replace(key, "Boat 1", "Boat 3", 1), "checksum"},
		{"\xff\xd8\xff\x00 a photo", "damaged"},
		{strings.Repeat("x", 1<<20), "long"},
		{read(a.T, site, "site.key"), "not a tidecast identity.key"},
		{read(a.T, site, "post", "identity.key"), "the post's"},
	} {
		refusal := a.offerKey(wrong[0]).Get("refusal")
		if kept, _ := filepath.Glob(filepath.Join(a.home, "*", "*")); !strings.Contains(refusal, wrong[1]) || strings.Contains(refusal, a.home) || kept != nil {
			a.Errorf("want %q, got %q, and it kept %v", wrong[1], refusal, kept)
		}
	}
	for _, saved := range []string{utf16(key), "\ufeff" + strings.ReplaceAll(key, "\n", "\r\n"), strings.ReplaceAll(key, "\n", " "), key} {
		if answer := a.offerKey(saved); answer.Get("name") != "Boat 1" {
			a.Errorf("%.20q: %v", saved, answer)
		}
	}
	for _, later := range []string{key[:100], read(a.T, site, "boat-2", "identity.key")} {
		if answer := a.offerKey(later); answer.Get("refusal") == "" || read(a.T, a.home, "node", "identity.key") != key {
			a.Errorf("the tablet's key was replaced: %v", answer)
		}
	}
}

func TestASettingThatWouldStopTheNodeIsRefused(t *testing.T) {
	a := newTablet(t, "")
	a.set("peers", " 10.0.0.1;post.local:7400,\u00a0[fe80::1%wlan0]:7379\n")
	const want = `{"format":1,"atak":false,"peers":["10.0.0.1","post.local:7400","[fe80::1%wlan0]:7379"]}`
	for _, wrong := range [][2]string{{"atak", "perhaps"}, {"peers", "http://post"}, {"peers", "a:0"}, {"peers", `a"b`}, {"peers", "a\x00"}, {"peers", strings.Repeat("a ", 101)}} {
		if answer := a.set(wrong[0], wrong[1]); answer.Get("refusal") == "" || read(t, a.home, "settings.json") != want {
			t.Errorf("%q: %v, and it holds %s", wrong, answer, read(t, a.home, "settings.json"))
		}
	}
}

func TestAProgramThatCannotStartIsNamed(t *testing.T) {
	a := newTablet(t, t.TempDir())
	a.offerKey(read(t, newSite(t, "a", "b"), "a", "identity.key"))
	must(t, os.WriteFile(filepath.Join(a.home, "settings.json"), []byte(`{"form`), 0o600))
	a.start("--max-links", "0")
	a.shows("status", "the settings cannot be read")
	a.shows("status", "libtidecastmap.so: no such file")
	a.shows("status", "--max-links must be 1 or more")
}
