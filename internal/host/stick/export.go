package stick

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// Exported is what an export holds.
type Exported struct {
	Packets uint64
	// Written counts those that were not there already, and Lacking the accepted ones that the node
	// did not have.
	Written, Lacking uint64
}

// Export makes the folder to a copy of the accepted stream that a node holds. The node may be running.
func Export(ctx context.Context, nodeFolder, to string, progress Progress) (result Exported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	nothing := fmt.Errorf("%s has no accepted updates to export", nodeFolder)
	source, err := openLedger(identity, vfs.ReadFolder(logFolder(nodeFolder)), readOnly{}, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return result, nothing
	} else if err != nil {
		return result, fmt.Errorf("%s: %w", nodeFolder, err)
	}
	defer func() { err = errors.Join(err, source.Close(0)) }()
	if source.Status(0).Marked == 0 {
		return result, nothing
	}
	if err := checkTarget(to); err != nil {
		return result, err
	}
	folder, err := vfs.OpenFolder(to)
	if err != nil {
		return result, err
	}
	e := exporter{source: source}
	if err = errors.Join(e.run(ctx, identity, folder, progress), folder.Close()); err != nil {
		err = fmt.Errorf("exporting to %s: %w", to, err)
	}
	return e.Exported, err
}

// checkTarget refuses a folder with anything but an export in it: it might be a node's own log.
func checkTarget(path string) error {
	names, err := vfs.ReadFolder(path).List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	isExport := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestName+".state") })
	isEmpty := !slices.ContainsFunc(names, func(name string) bool { return name != vfs.LockName })
	if err == nil && !isExport && !isEmpty {
		return fmt.Errorf("%s has other files in it: name a new folder, or an earlier export", path)
	}
	return err
}

type exporter struct {
	Exported
	source  *ledger.Ledger
	target  *store.Log
	disk    jobs
	scratch []byte
}

func (e *exporter) run(ctx context.Context, identity *site.Identity, folder vfs.FS, progress Progress) (err error) {
	value, earlier, err := openManifest(folder, &e.disk)
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return err
	}
	save := func(finished bool) error {
		data, err := json.Marshal(manifest{manifestVersion, e.source.Proofs(), finished, e.Packets})
		if err != nil {
			return err
		}
		return e.disk.await(func(done store.Done) { value.Set(data, done) })
	}
	// A new export's manifest comes before its log, so that an interrupted one is known for what it is.
	// An earlier one's changes only once its log has shown that it is of this site.
	if earlier.Version == 0 {
		if err := save(false); err != nil {
			return err
		}
	}
	if e.target, err = openLog(identity, folder, &e.disk); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.target.Close()) }()
	if err := save(false); err != nil {
		return err
	}
	marked := e.source.Status(0).Marked
	for start := uint64(0); start < marked; start += packet.BlockSize {
		e.copyBlock(start)
		if err := errors.Join(e.target.Err(), context.Cause(ctx)); err != nil {
			return err
		}
		progress(min(start+packet.BlockSize, marked), marked)
	}
	e.Lacking = marked - e.Packets
	e.clear(marked, math.MaxUint64)
	if err := e.disk.await(func(done store.Done) { e.target.Sync(0, done) }); err != nil {
		return err
	}
	return save(true)
}

// copyBlock reads what is there before it writes, which also mends a stick that has been damaged.
func (e *exporter) copyBlock(start uint64) {
	block := e.source.MarkedBlock(start)
	for i, raw := range block {
		n := start + uint64(i)
		if there := e.target.Read(n, e.scratch[:0]); there != nil {
			if e.scratch = there; bytes.Equal(there, raw) {
				continue
			}
			e.clear(n, math.MaxUint64) // the earlier export was of a branch
		}
		e.target.Put(0, n, raw)
		e.Written++
	}
	e.Packets += uint64(len(block))
	e.clear(start+uint64(len(block)), start+packet.BlockSize)
	e.disk.finish()
}

func (e *exporter) clear(from, to uint64) {
	if n, held := e.target.NextHeld(from); held && n < to {
		e.target.Withdraw(0, n, to)
	}
}
