package stick

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// Exported is what an export holds.
type Exported struct {
	Packets uint64
	// Written counts those that were not there already, and Lacking the accepted ones that neither the
	// export nor the node had.
	Written, Lacking uint64
	// SameDisk says that the folder is on the node's disk or the system's, and so on no stick.
	SameDisk bool
}

// Export adds to the folder to the accepted stream that a node holds, and its stranded branches. The node
// may be running.
func Export(ctx context.Context, nodeFolder, to string, progress Progress) (result Exported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	nothing := fmt.Errorf("%s has no accepted updates to export", nodeFolder)
	source, err := openSource(ledger.Config{Identity: identity, FS: vfs.ReadFolder(logFolder(nodeFolder))})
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
	result, err = addTo(ctx, identity, source, folder, progress)
	if err = errors.Join(err, folder.Close()); err != nil {
		return result, fmt.Errorf("exporting to %s: %w", to, err)
	}
	// A stick that is not mounted leaves an ordinary folder, on the system's disk.
	result.SameDisk = onOneDisk(to, nodeFolder) || onOneDisk(to, "/")
	return result, nil
}

// openSource waits for a running node to save the mark of what its log held at the start, which it does
// some time after it has said that those updates are accepted.
func openSource(config ledger.Config) (*ledger.Ledger, error) {
	const tries, pause = 6, 500 * time.Millisecond
	held := uint64(math.MaxUint64)
	for try := 0; ; try++ {
		source, err := openLedger(config, readOnly{})
		if err != nil {
			return nil, err
		}
		status := source.Status(0)
		if held = min(held, status.Held); status.Marked >= held || try == tries {
			return source, nil
		}
		if err := source.Close(0); err != nil {
			return nil, err
		}
		time.Sleep(pause)
	}
}

func onOneDisk(a, b string) bool {
	var statA, statB unix.Stat_t
	return unix.Stat(a, &statA) == nil && unix.Stat(b, &statB) == nil && statA.Dev == statB.Dev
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

func addTo(ctx context.Context, identity *site.Identity, source *ledger.Ledger, folder vfs.FS, progress Progress) (result Exported, err error) {
	var stick receiver
	value, earlier, err := openManifest(folder, &stick.disk)
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return result, err
	}
	save := func(m manifest) error {
		m.Version = manifestVersion
		data, err := json.Marshal(m)
		if err != nil {
			return err
		}
		return stick.disk.await(func(done store.Done) { value.Set(data, done) })
	}
	// A new export's manifest comes before its log, so that an interrupted one is known for what it is.
	// An earlier one's changes only once its log has shown that it is of this site.
	if earlier.Version == 0 {
		if err := save(manifest{}); err != nil {
			return result, err
		}
	}
	if stick.Ledger, err = openStick(ledger.Config{Identity: identity}, folder, &stick.disk); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, stick.Close(0)) }()
	if err := stick.adopt(slices.Concat(earlier.Proofs, source.Proofs())); err != nil {
		return result, err
	}
	if err := save(manifest{Proofs: stick.Proofs()}); err != nil {
		return result, err
	}
	if err := stick.copy(ctx, source, progress); err != nil {
		return result, err
	}
	marked, stranded := stick.Holding()
	result = Exported{Packets: marked + stranded, Written: stick.added, Lacking: stick.Status(0).Marked - marked}
	return result, save(manifest{Proofs: stick.Proofs(), Finished: true, Packets: result.Packets})
}
