package stick

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/store"
)

// Reading is what to read, and who hears of it.
type Reading struct {
	// After is the update before the first that is wanted. Count is how many are, or 0 for all.
	After, Count uint64
	// Site, if set, is the name in hexadecimal of the site that must have signed them.
	Site string
	// Own, if set, is the site whose keys must have signed them, whatever keys the record names itself.
	Own    *site.Identity
	Update func(ledger.Update) error
	// Wants, if set, picks the updates that are handed over and counted.
	Wants func(ledger.Update) bool
	// MayWant, if set, saves checking the signatures of what it refuses: see ledger.Skim. With Site, all are checked.
	MayWant func(time.Time, *packet.Label) bool
	// Since and Until, unless zero, promise that nothing is wanted which was both sent and received outside them. So an index can be used.
	Since, Until time.Time
	// Progress may be nil.
	Progress Progress
	// Stranded, if set, hears at the end of the updates of any branch that the stream has yet to take in.
	Stranded func(ledger.Update) error
	// Order, if set, takes the place of Update and Stranded. It hears only of the post's orders, each with what is known of who had it.
	Order func(order ledger.Update, stranded bool, known []rollcall.Receipt) error
	// Unconfirmed asks only for the updates that follow the last mark. Nothing here shows that they were accepted, so the reading fails.
	Unconfirmed bool
	// Gap hears of the missing updates that come before the next.
	Gap func(first, last uint64)
}

// Read hands over, in order, the accepted updates that an export or a node's folder holds. It changes nothing there, and fails
// if any that was wanted is or may be missing. withheld counts the packets of void terms, which it leaves out.
func Read(ctx context.Context, path string, r Reading) (withheld uint64, err error) {
	source, err := openForReading(path, r.Own)
	if r.Own != nil && errors.Is(err, ErrOtherSite) { // an earlier incident's must stay readable
		r.Own = nil
		withheld, err = Read(ctx, path, r)
		return withheld, errors.Join(err, fmt.Errorf("%s %w", path, ErrNotOwn))
	} else if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", path, err)
	}
	if err := source.checkSite(r.Site); err != nil {
		return 0, errors.Join(fmt.Errorf("%s %w: %w", path, ErrNotOfSite, err), source.Close())
	}
	if source.isEmpty() {
		return 0, errors.Join(fmt.Errorf("%s has no accepted updates", path), source.Close())
	}
	return source.view.Survey().Withheld, errors.Join(source.Read(ctx, r), source.Close())
}

// ErrNotOfSite means that nothing was read, since it could be anybody's.
var ErrNotOfSite = errors.New("is not shown to be of that site")

// ErrNotOwn follows updates that Reading.Own has not signed, and so could be a forger's.
var ErrNotOwn = errors.New("is the record of another site")

func (s *Source) checkSite(wanted string) error {
	switch name := hex.EncodeToString(s.ledger.Keys().Me().Site[:]); {
	case wanted == "":
	case !strings.EqualFold(name, wanted):
		return fmt.Errorf("it is of the site %s", name)
	case s.unanchored:
		return errors.New("it is from an earlier release, or has been damaged or altered: import it into a tablet's folder, and read that. A folder that you trust needs no --site")
	}
	return nil
}

// unsigned says what a reading has met that the post may not have signed.
func unsigned(found *ledger.Vetting) error {
	switch {
	case found.Forged:
		return errors.New("it has been altered: updates that fail the post's signature are left out")
	case found.Unproven:
		return errors.New("some of these updates cannot be checked, since their signatures went with missing packets")
	}
	return nil
}

// Read is the function Read, for a source that is open.
func (s *Source) Read(ctx context.Context, r Reading) error {
	if r.Order != nil {
		return s.readOrders(ctx, r)
	}
	if r.Unconfirmed {
		return s.readUnconfirmed(ctx, r)
	}
	return s.read(ctx, r)
}

// ErrUnconfirmed follows the updates that Unconfirmed asks for.
var ErrUnconfirmed = errors.New("these updates are signed by the post, but nothing here says whether they were accepted, and others may get their numbers")

func (s *Source) readUnconfirmed(ctx context.Context, r Reading) error {
	if s.view.Survey().Unmarked == 0 {
		return nil
	}
	last, _ := s.view.Last() // without that packet, the accepted ones are shown too
	whole := *s
	whole.view.Accepted, r.After, r.Stranded = s.view.End, max(r.After, last), nil
	return errors.Join(ErrUnconfirmed, whole.read(ctx, r))
}

func (s *Source) read(ctx context.Context, r Reading) error {
	last, given, missing := r.After, uint64(0), uint64(0)
	passTo := func(seq uint64) {
		if seq > last {
			r.Gap(last+1, seq)
			missing += seq - last
		}
	}
	enough := false
	view, found := s.view.Vetted()
	past := s.newHindsight(ctx, view)
	skim := ledger.Skim{
		FirstTime:     func(report ledger.PublisherID) time.Time { return past.firstCopies()[report].Time },
		FirstCallSign: func(report ledger.PublisherID) string { return past.firstCopies()[report].CallSign },
		Passed:        func(first, through uint64) { passTo(first - 1); last = max(last, through) },
		Progress: func(done, all uint64) bool {
			if r.Progress != nil {
				r.Progress(done, all)
			}
			return ctx.Err() == nil
		},
	}
	if r.Site == "" {
		r.MayWant = past.widen(r.MayWant)
		s.narrow(&skim, r)
	}
	for update := range view.Skimmed(r.After, skim) {
		passTo(update.Cursor.Seq - 1)
		past.name(&update)
		if last = update.Cursor.Seq; r.Wants != nil && !r.Wants(update) {
			continue
		}
		if err := errors.Join(r.Update(update), context.Cause(ctx)); err != nil {
			return err
		}
		if given++; given == r.Count {
			enough = true
			break
		}
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	var faults []error
	if !enough {
		if end, known := view.Last(); known {
			passTo(end)
		} else {
			faults = append(faults, fmt.Errorf("the end is missing: accepted updates follow number %d", last))
		}
		if r.Stranded != nil {
			for update := range view.StrandedUpdates {
				if r.Wants != nil && !r.Wants(update) {
					continue
				}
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
	return errors.Join(append(faults, unsigned(found))...)
}

// narrow lets a search pass over what it cannot want.
func (s *Source) narrow(skim *ledger.Skim, r Reading) {
	onlyOrders := r.Order != nil
	if r.MayWant != nil || onlyOrders {
		skim.MayWant = func(at time.Time, urgent bool, label *packet.Label) bool {
			return (urgent || !onlyOrders) && (r.MayWant == nil || r.MayWant(at, label))
		}
	}
	if onlyOrders || !r.Since.IsZero() || !r.Until.IsZero() {
		_, index, _ := openIndex(s.config.FS, readOnly{}, s.view) // without one, the search only takes longer
		skim.Leap = func(n, end uint64) uint64 {
			one, isIndexed := index.Entries[n]
			if !isIndexed || n+indexedPackets > end || (one.Urgent || !onlyOrders) && one.meets(r.Since, r.Until) {
				return 0
			} else if one.Last > 0 {
				skim.Passed(one.First, one.Last)
			}
			return indexedPackets
		}
	}
}

func (s *Source) isEmpty() bool {
	return s.view.Survey() == (ledger.Survey{}) && errors.Join(s.damage(), s.owed()) == nil
}

// unread says that the source has updates which may have been accepted, and are not in its stream.
func (s *Source) unread() error {
	var faults []error
	if count := s.view.Survey().Unmarked; count > 0 {
		faults = append(faults, fmt.Errorf("%d more packets are not shown, since nothing here says whether they were accepted: "+
			"export this and a node that is up to date to one stick, and read that, or see them with --unconfirmed", count))
	}
	if count := s.view.Stranded(); count > 0 {
		faults = append(faults, fmt.Errorf("%d updates of a stranded branch are not in the stream, and can be shown only after it: import them into a node, and the post publishes them", count))
	}
	return errors.Join(faults...)
}

func openForReading(path string, own *site.Identity) (*Source, error) {
	if _, err := os.Stat(filepath.Join(path, enrol.IdentityFile)); err != nil && own != nil {
		return OpenExport(ledger.Config{Identity: own, Verify: ed25519.Verify}, vfs.ReadFolder(path))
	} else if err != nil {
		return OpenKeyless(vfs.ReadFolder(path), 0, ed25519.Verify)
	}
	identity, err := enrol.Load(path)
	if err != nil {
		return nil, err
	} else if own != nil && (identity.Site != own.Site || identity.SharedKey != nil && !identity.SharedKey.Equal(own.SharedKey)) {
		return nil, ErrOtherSite
	}
	// The site's key has not signed the shared key in an identity, so a forger can put its own there.
	var usesShared atomic.Bool
	s, err := openFolder(path, identity, func(key ed25519.PublicKey, message, signature []byte) bool {
		if key.Equal(identity.SharedKey) {
			usesShared.Store(true)
		}
		return ed25519.Verify(key, message, signature)
	})
	if err == nil {
		s.unanchored = usesShared.Load() && !identity.SharedKey.Equal(s.ledger.Keys().RetiredKey())
	}
	return s, err
}

// OpenKeyless opens an export by the keys that it names itself. One that it does not name is taken to have signed all that it should.
// capacity is that of ledger.Config.
func OpenKeyless(folder vfs.FS, capacity int, verify site.Verifier) (*Source, error) {
	name, err := store.SiteOf(folder)
	_, m, _ := openManifest(folder, readOnly{})
	if err != nil && m.Site != [16]byte{} {
		name = m.Site
	} else if err != nil && (m.Version > 0 || hasSegments(folder)) {
		return nil, fmt.Errorf("%w; import it into a tablet's folder, and read that", err)
	}
	anyKey := make(ed25519.PublicKey, ed25519.PublicKeySize)
	if len(m.SiteKey) != ed25519.PublicKeySize || site.NameOf(m.SiteKey) != name {
		m.SiteKey = anyKey
	}
	open := func(sharedKey ed25519.PublicKey) (*Source, error) {
		unanchored := false
		s, err := OpenExport(ledger.Config{
			Identity: &site.Identity{Member: site.Member{ID: site.Nobody}, Site: name, SiteKey: m.SiteKey, SharedKey: sharedKey},
			Verify: func(key ed25519.PublicKey, message, signature []byte) bool {
				unanchored = unanchored || key.Equal(anyKey)
				return key.Equal(anyKey) || verify(key, message, signature)
			},
			Capacity: capacity,
		}, folder)
		if err == nil {
			s.unanchored = unanchored // opening has checked every fact, and so the key of every term
		}
		return s, err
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
