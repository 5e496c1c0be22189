package stick

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/notice"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// ErrIncomplete means that an export copied all that it could, and is not known to have every accepted update.
var ErrIncomplete = errors.New("the export is not the whole record")

// Exported is what an export holds.
type Exported struct {
	Packets uint64
	// Written counts those that were not there already, and Lacking the accepted ones that neither the
	// export nor the node had. Unmarked follow the last mark, and may have been accepted.
	Written, Lacking, Unmarked uint64
	// Place is what the folder is on.
	Place Place
}

// Export adds to the folder to the stream that a node holds, and its stranded branches. The node may be running.
func Export(ctx context.Context, nodeFolder, to string, progress Progress) (Exported, error) {
	before := notice.Read(nodeFolder)
	first, err := exportOnce(ctx, nodeFolder, to, progress)
	after := notice.Read(nodeFolder)
	mayHaveMoved := errors.Is(err, errUnreadBranch) || errors.Is(err, errRefused) || errors.Is(err, ErrIncomplete) && !after.SharesTerm(before)
	if after.Packets == 0 || !mayHaveMoved {
		return first, err
	}
	// The node may have let go of a branch meanwhile, or written over it, and then it has those updates in its stream.
	result, err := exportOnce(ctx, nodeFolder, to, progress)
	result.Written += first.Written
	return result, err
}

func exportOnce(ctx context.Context, nodeFolder, to string, progress Progress) (result Exported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	nothing := fmt.Errorf("%s has no accepted updates to export", nodeFolder)
	source, err := openFolder(nodeFolder, identity, ed25519.Verify)
	if _, statErr := os.Stat(logFolder(nodeFolder)); errors.Is(statErr, fs.ErrNotExist) && err != nil {
		return result, nothing
	} else if err != nil {
		return result, fmt.Errorf("%s: %w", nodeFolder, err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if source.isEmpty() {
		return result, nothing
	}
	if err := checkTarget(to); err != nil {
		return result, err
	}
	folder, err := vfs.OpenFolder(to)
	if err != nil {
		return result, err
	}
	result, err = source.ExportTo(ctx, ledger.Config{Identity: identity, FS: folder}, progress)
	if err = errors.Join(err, folder.Close()); err != nil && !errors.Is(err, ErrIncomplete) {
		return result, fmt.Errorf("exporting to %s: %w", to, err)
	}
	result.Place = placeOf(to, nodeFolder)
	return result, err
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

// ErrWouldHide means that an export has written nothing, since the stick would then have given fewer updates.
var ErrWouldHide = errors.New("this node knows of a revocation that the post on the stick had not heard of. With it, `read` could no longer show " +
	"that post's updates, so nothing was written. The stick may show a thief's among them. Name a new folder, or export the post again once it has heard")

// checkStick writes nothing. Opening a log to write would give it this site's header, if it has lost its own.
func (s *Source) checkStick(target ledger.Config) error {
	earlier, err := OpenExport(target, target.FS)
	if errors.Is(err, errNoExport) {
		return nil
	} else if err != nil {
		return err
	}
	// An honest term that a revocation undoes comes back only in a later one, and no post runs on a stick.
	before := earlier.view
	earlier.ledger.Adopt(0, s.proofs()...)
	after, term := earlier.ledger.View(), before.Term()
	if term.After(after.Term()) && !earlier.ledger.Keys().Ended(term) && len(after.Outside(stretch.Set{{Branch: term, To: before.Accepted}})) > 0 {
		err = ErrWouldHide
	}
	return errors.Join(err, earlier.Close())
}

// ExportTo adds a node's log to the export in the target's folder.
func (s *Source) ExportTo(ctx context.Context, target ledger.Config, progress Progress) (result Exported, err error) {
	if err := s.checkStick(target); err != nil {
		return result, err
	}
	var stick receiver
	value, m, err := openManifest(target.FS, &stick.disk)
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return result, err
	}
	if value.Unread() { // it may have the only copy of the stick's terms and mark
		return result, fmt.Errorf("%w: try again, or name a new folder", err)
	}
	// The manifest comes before the log, so that an interrupted export is known for what it is.
	m.Site, m.SiteKey, m.Finished = target.Identity.Site, target.Identity.SiteKey, false
	if err := m.save(value, &stick.disk); err != nil {
		return result, err
	}
	if stick.Ledger, err = openStick(target, target.FS, &stick.disk); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, stick.Close(0)) }()
	proofs := slices.Concat(m.Proofs, stick.View().Proofs(), s.proofs())
	if err := stick.adopt(proofs); err != nil {
		return result, err
	}
	m.Proofs = append(stick.View().Facts(), stick.View().BestMarks(proofs)...)
	if err := m.save(value, &stick.disk); err != nil {
		return result, err
	}
	if err := stick.copy(ctx, s.view, proofs, progress); err != nil {
		return result, err
	}
	kept, unread := s.receipts()
	lost, err := kept.addTo(target, &stick)
	if err != nil {
		return result, err
	}
	view := stick.View()
	view.Reread(s.view)
	survey := view.Survey()
	m.Finished, m.Packets, m.Branches = true, survey.Held, stretch.Join(append(m.Branches, view.Branches()...))
	m.noteWaits(s.view, view)
	if _, listed := m.Unheard[target.Identity.ID]; listed {
		m.Unheard[target.Identity.ID] = ""
	}
	if m.Unread == nil {
		m.Unread = map[site.ID]stretch.Set{}
	}
	m.Unread[target.Identity.ID] = s.shelved.Minus(stretch.Join(stick.offered))
	m.Short = max(m.Short, s.manifest.Short)
	if err := m.saveUnheard(target.FS, &stick.disk); err != nil {
		return result, err
	}
	if err := m.save(value, &stick.disk); err != nil {
		return result, err
	}
	if err := renewIndex(ctx, target.FS, &stick.disk, view, progress); err != nil {
		return result, err
	}
	result = Exported{Packets: survey.Held, Written: stick.added, Lacking: view.Lacks(s.view), Unmarked: survey.Unmarked}
	return result, s.shortfall(&Source{view: view, manifest: m}, result.Lacking, stick.refused, errors.Join(unread, lost))
}

var errRefused = errors.New("whose signatures are lost or wrong")

// shortfall says why the stick that the source has been added to is not known to have every accepted update.
func (s *Source) shortfall(stick *Source, lacking, refused uint64, ofReceipts error) error {
	faults := []error{stick.damage(), stick.owed(), ofReceipts}
	if err := s.damage(); err != nil {
		faults = append(faults, fmt.Errorf("the node's %w", err))
	}
	if s.view.UnreadFrom(stick.view.End) {
		faults = append(faults, errors.New("the end of the node's log cannot be read: export it again, or another node"))
	}
	if lacking > 0 {
		faults = append(faults, fmt.Errorf("it lacks %d accepted packets that this node has shed, has lost or has yet to store: export another node to it", lacking))
	} else if refused > 0 {
		faults = append(faults, fmt.Errorf("it lacks %d of this node's packets, %w: export another node to it", refused, errRefused))
	}
	if err := errors.Join(faults...); err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return nil
}
