package enrol

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidecast/internal/base/site"
)

// Install copies a member's keys to the folder in which its node will run, and leaves any log there alone.
// It reports whether that folder may start a new site, which at most one ever may.
func (o Office) Install(name, folder string) (member site.Member, first bool, err error) {
	authority, err := o.Authority()
	if err != nil {
		return member, false, err
	}
	if member, err = authority.Find(name); err != nil {
		return member, false, err
	}
	if authority.Revoked(member.ID) {
		return member, false, fmt.Errorf("%q is revoked", member.Name)
	}
	source := o.Folder(member.Name)
	if err := removeRevokedKeys(authority, source, folder); err != nil {
		return member, false, err
	}
	// A service may be waiting for the keys, so they come last.
	err = copyKeys(source, folder, func() error {
		if member.ID != site.PostID {
			return nil
		}
		if err := moveFirstStart(source, folder); err != nil {
			return fmt.Errorf("move the site's first start from %s to %s: %w", o, folder, err)
		}
		start, born := firstStartIn(folder)
		first = start.IsOriginal(born)
		return nil
	})
	return member, first && err == nil, err
}

// removeRevokedKeys makes way for the keys in source. The node sets aside the old member's reports when it starts.
func removeRevokedKeys(a *site.Authority, source, folder string) error {
	held, err := Load(folder)
	isRevoked := func(m site.Member) bool { return m.SignKey.Equal(held.SignKey) && a.Revoked(m.ID) }
	if err != nil || !slices.ContainsFunc(a.Members(), isRevoked) {
		return nil //nolint:nilerr // it holds no keys
	}
	if _, err := Load(source); err != nil {
		return err
	}
	for _, name := range []string{PostFile, RosterFile, IdentityFile} {
		if err := os.Remove(filepath.Join(folder, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// copyKeys calls prepare once the folder is known to be fit for them.
func copyKeys(from, to string, prepare func() error) error {
	identity, err := Load(from)
	if err != nil {
		return err
	}
	if err := makeFolderFor(to, identity); err != nil {
		return err
	}
	source, sourceErr := os.Stat(from)
	target, targetErr := os.Stat(to)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	if os.SameFile(source, target) {
		return fmt.Errorf("%s is where the keys are now; name the folder in which the node will run", to)
	}
	if err := prepare(); err != nil {
		return err
	}
	var names []string
	if identity.IsPost() {
		names = []string{RosterFile, PostFile}
	}
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = ReplaceFile(to, name, text)
		}
		if err != nil {
			return err
		}
	}
	return copyIdentity(from, to)
}
