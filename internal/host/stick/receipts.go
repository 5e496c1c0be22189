package stick

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/store"
)

const receiptsName = "receipts"

// receipts is what an export holds of who had each order: all that its nodes had, still signed. Exports only add to it.
type receipts struct{ Sheets, Rosters [][]byte }

var (
	errNoReceipts   = errors.New("this export has no receipts, since an earlier release made it or their file is lost: export the post to it again")
	errLostReceipts = errors.New("the stick's receipts for orders were damaged, so it now has only this node's: export the others to it again, above all the post")
	errNoRoster     = errors.New("only a post or a spare has the roster, so tablets may be left out or have only numbers: export one of those, and read that")
)

func openReceipts(folder vfs.FS, disk store.Runner) (value *store.Value, held receipts, err error) {
	value, data, err := store.OpenValue(folder, disk, receiptsName)
	if err == nil && data == nil {
		err = errNoReceipts
	} else if err == nil {
		err = json.Unmarshal(data, &held)
	}
	return value, held, err
}

// receipts returns what it can, even with an error.
func (s *Source) receipts() (held receipts, err error) {
	if !s.isNode {
		_, held, err = openReceipts(s.config.FS, readOnly{})
		return held, err
	}
	var archive rollcall.Archive
	if err = archive.AddShelf(s.config.FS); err != nil {
		err = fmt.Errorf("the node's receipts for orders cannot all be read: %w", err)
	}
	if held.Sheets = archive.Sheets(); s.roster != nil {
		held.Rosters = [][]byte{s.roster}
	}
	return held, err
}

// addTo returns as lost that it has written over receipts which were damaged.
func (r receipts) addTo(target ledger.Config, stick *receiver) (lost, err error) {
	value, held, err := openReceipts(target.FS, &stick.disk)
	if value == nil || value.Unread() { // it may have the only copy of some
		return nil, fmt.Errorf("%w: try again, or name a new folder", err)
	} else if err != nil && !errors.Is(err, errNoReceipts) {
		lost = errLostReceipts
	}
	archive := rollcall.Archive{Judge: judgeOfSheets(target, stick.Ledger)}
	archive.Add(slices.Concat(held.Sheets, r.Sheets)...)
	rosters := slices.SortedFunc(slices.Values(slices.Concat(held.Rosters, r.Rosters)), bytes.Compare)
	return lost, saveJSON(value, &stick.disk, receipts{archive.Sheets(), slices.CompactFunc(rosters, bytes.Equal)})
}

func judgeOfSheets(config ledger.Config, stream *ledger.Ledger) *rollcall.Config {
	if config.Verify == nil {
		config.Verify = ed25519.Verify
	}
	return &rollcall.Config{Identity: config.Identity, Verify: config.Verify, Stream: stream}
}

// readOrders fails, after giving what it has, unless it has receipts and knows whom to list.
func (s *Source) readOrders(ctx context.Context, r Reading) error {
	held, fault := s.receipts()
	members, hasRoster := s.members(held.Rosters)
	if fault == nil && !hasRoster {
		fault = errNoRoster
	}
	var archive rollcall.Archive
	archive.Add(held.Sheets...)
	inquiry, wants := archive.Inquire(*judgeOfSheets(s.config, s.ledger), members), r.Wants
	r.Wants = func(u ledger.Update) bool { return u.Urgent && u.Label.Sender == "" && (wants == nil || wants(u)) }
	r.Update = func(u ledger.Update) error { return r.Order(u, false, inquiry.Receipts(&u)) }
	r.Stranded = func(u ledger.Update) error { return r.Order(u, true, inquiry.Receipts(&u)) }
	return errors.Join(s.read(ctx, r), fault)
}

// members has those of the rosters that the site has signed, the revoked, and the numbers of any that were enrolled later.
func (s *Source) members(rosters [][]byte) (members []site.Member, hasRoster bool) {
	members = slices.Clone(s.config.Identity.Roster)
	for _, signed := range rosters {
		listed, _ := s.config.Identity.CheckRoster(signed, s.config.Verify) // a false one lists nobody
		members = append(members, listed...)
	}
	hasRoster = len(members) > 0
	keys := s.ledger.Keys()
	keys.SetRoster(members)
	for _, id := range keys.Roster {
		members = append(members, site.Member{ID: id})
	}
	return append(members, keys.RevokedMembers()...), hasRoster
}
