package stick

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/notice"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

// Source is a node's log or an export, open for reading. It changes nothing there.
type Source struct {
	ledger *ledger.Ledger
	view   ledger.View
	// config is what it was opened with.
	config ledger.Config
	// roster is the signed one of a post's or a spare's folder.
	roster []byte
	isNode bool
	// manifest is an export's. For a node it has only what owed needs.
	manifest manifest
	// faults are why it may hold or know less than it did.
	faults []error
	// shelved is all that a node had of branches when it was first opened, readable or not.
	shelved stretch.Set
	// unanchored says that it was opened without the key of its site, or has a term under a shared key that the site has not named, so a forger could have signed it all.
	unanchored bool
}

// Close lets go of the files.
func (s *Source) Close() error { return s.ledger.Close(0) }

// OpenNode opens the log of a node that is not running.
func OpenNode(config ledger.Config) (*Source, error) {
	config.FS = vfs.ReadOnly(config.FS)
	node, err := openLedger(config, readOnly{})
	if err != nil {
		return nil, err
	}
	s := &Source{ledger: node, view: node.View(), config: config, isNode: true, faults: damagedFiles(config.FS, "log", "facts", "ledger")}
	// A node saves this file as it enters a term. It alone says how much there should be, if the packets are gone too.
	if _, state, err := store.OpenValue(config.FS, readOnly{}, "ledger"); err == nil && state == nil && !s.view.Term().IsZero() {
		s.faults = append(s.faults, errors.New("ledger.state is missing"))
	}
	s.manifest.Owed, _ = s.view.Claims()
	s.manifest.noteWaits(s.view, s.view)
	s.shelved = s.view.Shelved()
	return s, nil
}

// damagedFiles names the state files that cannot be read. A running node would get what they said from the mesh.
func damagedFiles(folder vfs.FS, names ...string) (faults []error) {
	for _, name := range names {
		if _, _, err := store.OpenValue(folder, readOnly{}, name); err != nil {
			faults = append(faults, err)
		}
	}
	return faults
}

// A running node saves its packets and its mark apart, each up to 2 s after it has them. One that says it has
// delivered more than it has saved gets slowTries, since its disk may only be slow.
const saveTries, slowTries, savePause = 6, 20, 500 * time.Millisecond

// openRunning opens a node's log once it has saved a mark for all that it held or had delivered at first, and then the packets
// of that mark. It leaves out what has come since. If either does not come, the node has stopped, is behind or cannot
// save, and all is as it stands. ask returns the node's notice.
func openRunning(config ledger.Config, ask func() notice.Notice, pause func()) (*Source, error) {
	var first *Source
	var marked ledger.View
	var delivered notice.Notice
	for try, isMarked := 0, false; ; try++ {
		s, err := OpenNode(config)
		if err != nil {
			return nil, err
		}
		if first == nil || first.view.Term() != s.view.Term() || first.view.End == 0 {
			first, isMarked = s, false
		}
		if first == s || !isMarked && !delivered.IsOf(s.view.Term().Nonce) { // either may be the first to show a new term
			delivered = ask()
		}
		unsaved := delivered.Packets > 0 && (s.view.Accepted < delivered.Packets || !delivered.IsOf(s.view.Term().Nonce))
		if !isMarked && !unsaved && s.view.Accepted >= first.view.End {
			marked, isMarked, try = s.view, true, 0
		}
		if isMarked {
			s.view = s.view.AsOf(marked)
		}
		if isMarked && s.view.HasEnd() || try >= saveTries && !unsaved || try >= slowTries {
			if s.shelved = stretch.Join(slices.Concat(first.shelved, s.shelved)); unsaved {
				s.manifest.Short = max(delivered.Packets, s.view.Accepted+1)
			}
			return s, nil
		}
		if err := s.Close(); err != nil {
			return nil, err
		}
		pause()
	}
}

// openFolder opens the log in a node's folder. The node may be running.
func openFolder(nodeFolder string, identity *site.Identity, verify site.Verifier) (*Source, error) {
	s, err := openRunning(ledger.Config{Identity: identity, Verify: verify, FS: vfs.ReadFolder(logFolder(nodeFolder))},
		func() notice.Notice { return notice.Latest(nodeFolder) }, func() { time.Sleep(savePause) })
	if err == nil && identity.IsPost() {
		s.roster, _ = enrol.SignedRoster(nodeFolder) // it has just been loaded, and an inquiry says if it has none
	}
	return s, err
}

var errNoExport = errors.New(`it is not a folder that "tidecast export" made`)

// OpenExport opens whatever is left of an export. Its manifest and its ledger's own files each have the terms and the mark.
func OpenExport(config ledger.Config, folder vfs.FS) (*Source, error) {
	folder = vfs.ReadOnly(folder)
	_, m, err := openManifest(folder, readOnly{})
	faults := damagedFiles(folder, manifestName, unheardName, "log", "facts", "ledger")
	switch {
	case errors.Is(err, store.ErrDamaged):
	case err != nil:
		return nil, err
	case m.Version == 0 && !hasSegments(folder):
		return nil, errNoExport
	case m.Version == 0:
		faults = append(faults, fmt.Errorf("%s.state is missing", manifestName))
	case !m.Finished:
		faults = append(faults, errors.New("the export was interrupted, so its end may be missing"))
	}
	if m.Site != [16]byte{} && m.Site != config.Identity.Site {
		return nil, ErrOtherSite
	}
	stick, err := openStick(config, folder, readOnly{})
	if err != nil {
		return nil, err
	}
	stick.Adopt(0, m.Proofs...)
	config.FS = folder
	s := &Source{ledger: stick, view: stick.View(), config: config, manifest: m, faults: faults}
	// Packets and facts prove their own site, for when the files that name it are lost.
	if _, err := store.SiteOf(folder); err != nil && m.Site == [16]byte{} && (len(m.Proofs) > 0 || hasSegments(folder)) && s.view.Term().IsZero() {
		return nil, errors.Join(ErrOtherSite, s.Close())
	}
	return s, nil
}

func hasSegments(folder vfs.FS) bool {
	names, err := folder.List()
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") }))
}

func (s *Source) proofs() [][]byte { return slices.Concat(s.manifest.Proofs, s.view.Proofs()) }

// damage says how the source is worse than it was written. Call it after reading, which is what finds bad packets.
func (s *Source) damage() error {
	faults, m := slices.Clone(s.faults), s.manifest
	held := s.view.Survey().Held
	if lost := max(max(m.Packets, held)-held, s.view.Outstanding(m.Branches, s.view.Branches())); lost > 0 {
		faults = append(faults, fmt.Errorf("%d of the export's packets are damaged or missing", lost))
	}
	return errors.Join(faults...)
}

var errUnreadBranch = errors.New("a node had a stranded branch that could not be read")

// ErrUnlisted means that the record comes only from nodes that cannot tell whether a branch is missing.
var ErrUnlisted = errors.New("a promotion may have gone without nodes that have accepted updates, and only the post knows which: export the post to the stick too")

// owed says that a node knew of updates that its disk did not have, and that have not come since.
func (s *Source) owed() error {
	if s.view.Accepted < s.manifest.Short {
		return errors.New("the node had delivered updates that it could not save, as on a read-only or failing disk: export another node to the stick")
	}
	unread := slices.Concat(append(slices.Collect(maps.Values(s.manifest.Unread)), s.shelved)...)
	if count := s.view.Outstanding(unread, s.view.Branches()); count > 0 {
		return fmt.Errorf("%w, in up to %d packets: export that node again, or another that holds the branch", errUnreadBranch, count)
	}
	if count := s.view.Owed(s.manifest.Owed, s.view.Branches()); count > 0 {
		return fmt.Errorf("the post had yet to publish again up to %d packets of a stranded branch: bring its tablets into reach, "+
			"wait until the post's status has no Stranded line or warning, and export the post again", count)
	}
	if names := s.manifest.awaited(); len(names) > 0 {
		return fmt.Errorf("since a promotion the post has not heard from %s, which may have accepted updates that nobody else has: "+
			"bring those into reach or revoke them, and export the post again, or export their folders to the stick", strings.Join(names, ", "))
	}
	if s.manifest.Unlisted {
		return ErrUnlisted
	}
	return nil
}
