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

// Reading is what to read, and who hears of it.
type Reading struct {
	// After is the update before the first that is wanted. Count is how many are, or 0 for all.
	After, Count uint64
	Update       func(ledger.Update) error
	// Stranded, if set, hears at the end of the updates of any branch that the stream has yet to take in.
	Stranded func(ledger.Update) error
	// Gap hears of the missing updates that come before the next.
	Gap func(first, last uint64)
}

// Read hands over, in order, the accepted updates that an export or a node's folder holds. It changes nothing there, and fails
// if any that was wanted is or may be missing. withheld counts the packets of void terms, which it leaves out.
func Read(ctx context.Context, path string, r Reading) (withheld uint64, err error) {
	source, err := openForReading(path)
	if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", path, err)
	}
	if source.isEmpty() {
		return 0, errors.Join(fmt.Errorf("%s has no accepted updates", path), source.Close())
	}
	return source.view.Survey().Withheld, errors.Join(source.Read(ctx, r), source.Close())
}

// Read is the function Read, for a source that is open.
func (s *Source) Read(ctx context.Context, r Reading) error {
	last, given, missing := r.After, uint64(0), uint64(0)
	passTo := func(seq uint64) {
		if seq > last {
			r.Gap(last+1, seq)
			missing += seq - last
		}
	}
	enough := false
	for update := range s.view.Stored(r.After) {
		passTo(update.Cursor.Seq - 1)
		if err := errors.Join(r.Update(update), context.Cause(ctx)); err != nil {
			return err
		}
		if last, given = update.Cursor.Seq, given+1; given == r.Count {
			enough = true
			break
		}
	}
	var faults []error
	if !enough {
		if end, known := s.view.Last(); known {
			passTo(end)
		} else {
			faults = append(faults, fmt.Errorf("the end is missing: accepted updates follow number %d", last))
		}
		if r.Stranded != nil {
			for update := range s.view.StrandedUpdates {
				if err := errors.Join(r.Stranded(update), context.Cause(ctx)); err != nil {
					return err
				}
			}
		}
		faults = append(faults, s.unread(), s.owed())
	}
	if missing > 0 {
		faults = append(faults, fmt.Errorf("%d accepted updates are missing", missing))
	}
	if !enough || missing > 0 {
		faults = append(faults, s.damage())
	}
	return errors.Join(faults...)
}

func (s *Source) isEmpty() bool {
	return s.view.Survey() == (ledger.Survey{}) && errors.Join(s.damage(), s.owed()) == nil
}

// unread says that the source has updates which may have been accepted, and are not in its stream.
func (s *Source) unread() error {
	var faults []error
	if count := s.view.Survey().Unmarked; count > 0 {
		faults = append(faults, fmt.Errorf("%d more packets are not shown, since nothing here says whether they were accepted: "+
			"export this and a node that is up to date to one stick, and read that", count))
	}
	if count := s.view.Stranded(); count > 0 {
		faults = append(faults, fmt.Errorf("%d updates of a stranded branch are not in the stream, and can be shown only after it: import them into a node, and the post publishes them", count))
	}
	return errors.Join(faults...)
}

func openForReading(path string) (*Source, error) {
	if _, err := os.Stat(filepath.Join(path, enrol.IdentityFile)); err != nil {
		return OpenKeyless(vfs.ReadFolder(path), 0)
	}
	identity, err := enrol.Load(path)
	if err != nil {
		return nil, err
	}
	return openFolder(path, identity)
}

// OpenKeyless opens an export with none of its site's keys, so only its checksums are checked. Import checks its signatures.
// capacity is that of ledger.Config.
func OpenKeyless(folder vfs.FS, capacity int) (*Source, error) {
	name, err := store.SiteOf(folder)
	if _, m, _ := openManifest(folder, readOnly{}); err != nil && m.Site != [16]byte{} {
		name = m.Site
	} else if err != nil && (m.Version > 0 || hasSegments(folder)) {
		return nil, fmt.Errorf("%w; import it into a tablet's folder, and read that", err)
	}
	anyKey := make(ed25519.PublicKey, ed25519.PublicKeySize)
	open := func(sharedKey ed25519.PublicKey) (*Source, error) {
		return OpenExport(ledger.Config{
			Identity: &site.Identity{Member: site.Member{ID: site.Nobody}, Site: name, SiteKey: anyKey, SharedKey: sharedKey},
			Verify:   func(ed25519.PublicKey, []byte, []byte) bool { return true }, Capacity: capacity,
		}, folder)
	}
	s, err := open(anyKey)
	// Terms under the first release's shared key do not name it. Its revocation does, and makes some of them void.
	if err != nil || s.ledger.Keys().RetiredKey() == nil {
		return s, err
	}
	shared := s.ledger.Keys().RetiredKey()
	if err := s.Close(); err != nil {
		return nil, err
	}
	return open(shared)
}
