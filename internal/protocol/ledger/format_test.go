package ledger

import (
	"archive/zip"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/repeat"
)

// The formats package runs the same site from outside. A node there would get by without these parts.
func TestAPostKeepsAllThatFormatOneSaved(t *testing.T) {
	archive, err := zip.OpenReader("../../../test/formats/testdata/format1.zip")
	must(t, err)
	dir := t.TempDir()
	must(t, errors.Join(os.CopyFS(dir, archive), archive.Close()))
	identity, err := enrol.Load(filepath.Join(dir, "site", "post"))
	must(t, err)
	s := &solo{random: rand.NewChaCha8([32]byte{})}
	l, err := Open(0, Config{Identity: identity, FS: vfs.ReadFolder(filepath.Join(dir, "site", "post", site.LogFolder)), Disk: s, Random: s.random}, s)
	must(t, err)
	defer func() { must(t, l.Close(0)) }()

	own, _, _ := message.DecodeOpening(l.state.Opening)
	if l.state.HighWater != l.log.End() || l.state.Doubt != "" || len(l.state.Neighbours) != 2 || own.Term != l.term.Term {
		t.Errorf("the state is %+v", l.state.state)
	}
	if !l.keys.Revoked(6) {
		t.Errorf("the facts are %+v", l.facts)
	}
	for !l.index().ReadUpTo(0, l.log.End()) {
	}
	first, _ := packet.Parse(l.reading.Packet(0))
	for seq, end := range first.Ends() {
		record, _, _ := l.reading.Bodies.Update(l.reading.Packet, 0, first, end)
		if found, s := l.index().FindUpdate(0, record); found != seq || s != repeat.Present {
			t.Errorf("update %d was found as %d", seq, found)
		}
	}
}
