package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestATokenIsReadAsAnEditorSavesIt(t *testing.T) {
	for saved, want := range map[string]string{"\ufeffsixteen-letters-\r\n": "sixteen-letters-", "\n": "", "\xff\xfea\x00": ""} {
		name := filepath.Join(t.TempDir(), "token")
		if err := os.WriteFile(name, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readToken(name); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gave %q, %v", saved, got, err)
		}
	}
}
