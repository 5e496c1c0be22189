// Package overlaytest lets a test build the product with one edit, so that the product needs no switch for it.
package overlaytest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Edit returns the go command's flag that replaces some text in a source file, which must have it exactly once.
func Edit(t testing.TB, file, old, replacement string) string {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path, err := filepath.Abs(file)
	must(err)
	source, err := os.ReadFile(path)
	must(err)
	if strings.Count(string(source), old) != 1 {
		t.Fatalf("%s no longer has %q exactly once: make this edit afresh", file, old)
	}
	edited, overlay := filepath.Join(t.TempDir(), "edited.go"), filepath.Join(t.TempDir(), "overlay.json")
	must(os.WriteFile(edited, []byte(strings.Replace(string(source), old, replacement, 1)), 0o600))
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
	must(err)
	must(os.WriteFile(overlay, replace, 0o600))
	return "-overlay=" + overlay
}
