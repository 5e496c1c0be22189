package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

func TestLinesThatAnotherNodeGaveAreNotPrintedAgainWhereverTheWriteWasCut(t *testing.T) {
	linesAt := func(isForOthers bool) (text string) {
		for seq := range uint64(3) {
			u := tidecast.Update{Cursor: tidecast.Cursor{Seq: seq + 1}, Body: []byte("Go"), ForOthers: isForOthers && seq < 2, Label: tidecast.Label{To: tidecast.To("North")}}
			text += string(jsonLine(apiwire.NewUpdate(u)))
		}
		return text
	}
	path := filepath.Join(t.TempDir(), "out")
	for _, wasForOthers := range []bool{false, true} {
		earlier := linesAt(wasForOthers)
		for cut := range len(earlier) + 1 {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = file.WriteString(earlier[:cut]) // the comparison shows a failure
			l, err := findLeftovers(file, &outputMark{}, byteRange{0, int64(len(earlier))})
			if err != nil {
				t.Fatal(err)
			}
			rest, err := l.unprinted([]byte(linesAt(!wasForOthers)))
			_, _ = file.Write(rest)
			_, _ = file.Close(), l.back.Close()
			whole, _ := os.ReadFile(path)
			if got := strings.ReplaceAll(string(whole), `,"for_others":true`, ""); err != nil || got != linesAt(false) {
				t.Fatalf("cut after %d bytes, the file ends as\n%s%v", cut, whole, err)
			}
		}
	}
}
