package node_test

import (
	"testing"

	"tidecast"
)

func FuzzCursorSurvivesItsText(f *testing.F) {
	f.Add(uint64(0), []byte{}, uint32(0), uint64(0))
	f.Add(uint64(7), []byte{}, uint32(0), uint64(0))
	f.Add(^uint64(0), []byte("0123456789abcdef"), ^uint32(0), ^uint64(0))
	f.Fuzz(func(t *testing.T, seq uint64, site []byte, count uint32, nonce uint64) {
		cursor := tidecast.Cursor{Seq: seq}
		copy(cursor.Site[:], site)
		cursor.Term.Count, cursor.Term.Nonce = count, nonce
		if back, err := tidecast.ParseCursor(cursor.String()); err != nil || back != cursor {
			t.Errorf("%v came back as %v, %v", cursor, back, err)
		}
	})
}

func TestParseCursorRefusesWhatIsNotOne(t *testing.T) {
	const site = "000102030405060708090a0b0c0d0e0f"
	for _, text := range []string{"", "-1", "1@", "1@" + site, "1@" + site + ".1", "1@" + site + "00.1.1", "1@" + site + ".1.1.1", "1@" + site + ".4294967296.1"} {
		if cursor, err := tidecast.ParseCursor(text); err == nil {
			t.Errorf("%q was read as %v", text, cursor)
		}
	}
}
