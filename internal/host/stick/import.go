package stick

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// ErrPartial means that an import kept all that it could verify, but that this was not everything.
var ErrPartial = errors.New("the node will fetch the rest from the mesh")

// Imported is what an import did.
type Imported struct {
	// Added counts the packets that were new to the node.
	Added uint64
	// Delivered is the last update that the node can now give its readers.
	Delivered uint64
}

// Import adds an export to the log of a node that is not running. quota is as for the node itself.
func Import(ctx context.Context, nodeFolder, from string, quota int64, progress Progress) (result Imported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	if identity.IsPost() {
		quota = 0
	}
	var in importer
	if err := in.openExport(identity, vfs.ReadFolder(from)); err != nil {
		return result, fmt.Errorf("cannot import %s: %w", from, err)
	}
	defer func() { err = errors.Join(err, in.source.Close()) }()
	folder, err := vfs.OpenFolder(logFolder(nodeFolder))
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	if in.target, err = openLedger(identity, folder, &in.disk, quota); err != nil {
		return result, fmt.Errorf("%s: %w", nodeFolder, err)
	}
	defer func() { err = errors.Join(err, in.target.Close(0)) }()

	copyErr := in.copy(ctx, progress)
	if err := in.disk.await(func(done store.Done) { in.target.Flush(0, done) }); err != nil || copyErr != nil {
		return result, fmt.Errorf("importing into %s: %w", nodeFolder, cmp.Or(copyErr, err))
	}
	return Imported{in.added, in.target.Delivered()}, in.shortfall()
}

type importer struct {
	manifest    manifest
	source      *store.Log
	target      *ledger.Ledger
	disk        jobs
	held, added uint64 // of the export's packets
}

func (in *importer) openExport(identity *site.Identity, folder vfs.FS) (err error) {
	if _, in.manifest, err = openManifest(folder, readOnly{}); err != nil {
		return err
	}
	if in.manifest.Version == 0 {
		return errors.New(`it is not a folder that "tidecast export" made`)
	}
	in.source, err = openLog(identity, folder, readOnly{})
	return err
}

func (in *importer) copy(ctx context.Context, progress Progress) error {
	for _, proof := range in.manifest.Proofs {
		in.target.Adopt(0, proof)
		in.disk.finish()
	}
	marked := in.target.Status(0).Marked
	if marked == 0 {
		return errors.New("the export has no mark that this site's post signed")
	}
	end := min(marked, in.source.End())
	var block [][]byte
	for n, ok := in.source.NextHeld(0); ok && n < end; {
		start := packet.BlockStart(n)
		for block = block[:0]; len(block) < packet.BlockSize; {
			raw := in.source.Read(start+uint64(len(block)), nil)
			if raw == nil {
				break
			}
			block = append(block, raw)
		}
		held, added := in.target.Seed(0, start, block)
		in.held, in.added = in.held+uint64(held), in.added+uint64(added)
		if in.disk.finish(); in.target.Impaired() {
			return errors.New(in.target.Status(0).DiskTrouble)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		progress(min(start+packet.BlockSize, end), end)
		n, ok = in.source.NextHeld(start + packet.BlockSize)
	}
	return nil
}

func (in *importer) shortfall() error {
	switch m := in.manifest; {
	case !m.Finished:
		return fmt.Errorf("the export was interrupted; %w", ErrPartial)
	case in.held < m.Packets:
		return fmt.Errorf("%d of the export's %d packets are damaged, altered or of a stranded branch; %w", m.Packets-in.held, m.Packets, ErrPartial)
	}
	return nil
}
