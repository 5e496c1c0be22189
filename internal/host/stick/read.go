package stick

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// Read hands over, in order, the accepted updates after number seq that an export or a node's folder holds.
// It changes nothing there. stranded counts the packets of stranded branches, which it leaves out.
func Read(ctx context.Context, path string, seq uint64, each func(ledger.Update) error) (stranded uint64, err error) {
	m, source, err := openForReading(path)
	if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", path, err)
	}
	defer func() { err = errors.Join(err, source.Close(0)) }()
	for update := range source.Stored(seq) {
		if err := errors.Join(each(update), context.Cause(ctx)); err != nil {
			return 0, err
		}
	}
	marked, stranded := source.Holding()
	switch {
	case !m.Finished:
		err = errors.New("the export was interrupted, so its end is missing")
	case marked+stranded < m.Packets:
		err = fmt.Errorf("%d of the export's %d packets are damaged or missing", m.Packets-marked-stranded, m.Packets)
	}
	return stranded, err
}

func openForReading(path string) (manifest, *ledger.Ledger, error) {
	if _, err := os.Stat(filepath.Join(path, enrol.IdentityFile)); err == nil {
		identity, err := enrol.Load(path)
		if err != nil {
			return manifest{}, nil, err
		}
		source, err := openSource(ledger.Config{Identity: identity, FS: vfs.ReadFolder(logFolder(path))})
		return manifest{Finished: true}, source, err
	}
	// An export holds no keys, so only its checksums can be checked here. Import checks its signatures.
	folder, anyKey := vfs.ReadFolder(path), make(ed25519.PublicKey, ed25519.PublicKeySize)
	name, siteErr := store.SiteOf(folder)
	m, source, err := openExport(ledger.Config{
		Identity: &site.Identity{Member: site.Member{ID: site.Nobody}, Site: name, SiteKey: anyKey, SharedKey: anyKey},
		Verify:   func(ed25519.PublicKey, []byte, []byte) bool { return true },
	}, folder)
	if err == nil && siteErr != nil {
		err = errors.Join(fmt.Errorf("%w; import it into a tablet's folder, and read that", siteErr), source.Close(0))
	}
	return m, source, err
}
