package stick

import (
	"context"
	"errors"
	"fmt"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
)

// ErrPartial means that an import kept all that it could verify, but that this was not everything.
var ErrPartial = errors.New("the node will fetch the rest from the mesh")

// Imported is what an import did.
type Imported struct {
	// Added counts the packets that were new to the node.
	Added uint64
	// Delivered is the last update that the node can now give its readers.
	Delivered uint64
	// Stranded counts the packets of stranded branches that the node now keeps, for the post to publish again.
	Stranded uint64
}

// Import adds an export to the log of a node that is not running. quota is as for the node itself.
func Import(ctx context.Context, nodeFolder, from string, quota int64, progress Progress) (result Imported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	m, source, err := openExport(ledger.Config{Identity: identity}, vfs.ReadFolder(from))
	if err != nil {
		return result, fmt.Errorf("cannot import %s: %w", from, err)
	}
	defer func() { err = errors.Join(err, source.Close(0)) }()
	folder, err := vfs.OpenFolder(logFolder(nodeFolder))
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	var node receiver
	if node.Ledger, err = openLedger(ledger.Config{Identity: identity, FS: folder, Quota: quota}, &node.disk); err != nil {
		return result, fmt.Errorf("%s: %w", nodeFolder, err)
	}
	defer func() { err = errors.Join(err, node.Close(0)) }()

	if err = node.adopt(m.Proofs); err == nil {
		err = node.copy(ctx, source, progress)
	}
	if err == nil && node.held == 0 && node.Status(0).Marked == 0 {
		err = errors.New("the export has no mark that this site's post signed")
	}
	if err != nil {
		return result, fmt.Errorf("importing into %s: %w", nodeFolder, err)
	}
	_, stranded := node.Holding()
	return Imported{node.added, node.Delivered(), stranded}, m.shortfall(node.held)
}

func openExport(config ledger.Config, folder vfs.FS) (m manifest, stick *ledger.Ledger, err error) {
	if _, m, err = openManifest(folder, readOnly{}); err != nil {
		return m, nil, err
	}
	if m.Version == 0 {
		return m, nil, errors.New(`it is not a folder that "tidecast export" made`)
	}
	if stick, err = openStick(config, folder, readOnly{}); err != nil {
		return m, nil, err
	}
	for _, proof := range m.Proofs {
		stick.Adopt(0, proof)
	}
	return m, stick, nil
}

func (m manifest) shortfall(held uint64) error {
	switch {
	case !m.Finished:
		return fmt.Errorf("the export was interrupted; %w", ErrPartial)
	case held < m.Packets:
		return fmt.Errorf("%d of the export's %d packets are damaged or altered; %w", m.Packets-held, m.Packets, ErrPartial)
	}
	return nil
}
