package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

const (
	// AuthorityFile holds the site's secrets. It stays with whoever enrols tablets.
	AuthorityFile = "site.key"

	lockFile = ".lock"
)

type authorityContent struct {
	SiteSecret   key32     `json:"site_secret"`
	SharedKey    *key32    `json:"post_key,omitempty"`
	SharedSecret *key32    `json:"post_secret,omitempty"` // in its place, in version 1
	MeshSecret   key32     `json:"mesh_secret"`
	Members      []byte    `json:"members"`
	Revoked      []site.ID `json:"revoked"`
	Spares       []site.ID `json:"spares,omitempty"`
}

// Office is a site's folder: the authority's file, and beside it a folder for each member.
// Each change locks the folder and reads it afresh, so that no ID is ever given twice.
type Office string

// Folder is where the office writes a member's keys.
func (o Office) Folder(name string) string { return filepath.Join(string(o), site.FolderName(name)) }

// Init makes a new site in a folder that is empty or absent. The first name is the post's.
func (o Office) Init(names []string) ([]*site.Identity, error) {
	return o.InitUntil(context.Background(), names, nil)
}

// InitUntil is Init, but makes nothing if ctx ends first. It takes some of the names' teams too.
func (o Office) InitUntil(ctx context.Context, names []string, teams map[string]string) ([]*site.Identity, error) {
	if len(names) == 0 {
		return nil, errors.New("a site needs a post")
	}
	authority, err := site.NewAuthority(rand.Reader)
	if err != nil {
		return nil, err
	}
	identities, err := authority.EnrolInTeams(rand.Reader, names, teams)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(string(o), 0o700); err != nil {
		return nil, err
	}
	// The first look leaves no lock file in a folder that is not ours; the second settles a race.
	if err := o.checkEmpty(); err != nil {
		return nil, err
	}
	return identities, o.locked(func() error {
		if err := o.checkEmpty(); err != nil {
			return err
		}
		if err := o.enrol(ctx, authority, identities); err != nil {
			return fmt.Errorf("the site is unfinished; delete %s and start again: %w", o, err)
		}
		return nil
	})
}

func (o Office) checkEmpty() error {
	entries, err := os.ReadDir(string(o))
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(string(o), AuthorityFile)); err == nil {
		return fmt.Errorf("%s already holds a site; `tidecast site add` enrols more tablets", o)
	}
	for _, entry := range entries {
		if entry.Name() != lockFile && entry.Name() != stagingFolder {
			return fmt.Errorf("%s is not empty; a site needs a folder of its own", o)
		}
	}
	return nil
}

// Add enrols more tablets, or none if ctx ends first. Given the authority, pick returns their names.
func (o Office) Add(ctx context.Context, teams map[string]string, pick func(*site.Authority) []string) (identities []*site.Identity, err error) {
	err = o.change(func(authority *site.Authority) error {
		names := pick(authority)
		if identities, err = authority.EnrolInTeams(rand.Reader, names, teams); err != nil {
			return err
		}
		for _, name := range names {
			if _, err := os.Lstat(o.Folder(name)); err == nil {
				return fmt.Errorf("%s already exists", o.Folder(name))
			}
		}
		return o.enrol(ctx, authority, identities)
	})
	return identities, err
}

// ErrOnlyPost means that nothing shows the site to have another post or spare.
var ErrOnlyPost = errors.New("the site's only post")

// Revoke takes a member off the roster. It may be repeated.
func (o Office) Revoke(name string) (site.Member, *site.Authority, error) {
	return o.RevokeUnder("", name)
}

// RevokeUnder is Revoke for one who knows the name of the acting post and the keys of spares, whose folders may have been moved away.
func (o Office) RevokeUnder(acting, name string, appointed ...ed25519.PublicKey) (member site.Member, authority *site.Authority, err error) {
	err = o.change(func(a *site.Authority) error {
		if member, err = a.Find(name); err != nil {
			return err
		}
		mayTakeOver := func(other site.Member) bool {
			isSpare := slices.Contains(a.Spares, other.ID) || slices.ContainsFunc(appointed, func(key ed25519.PublicKey) bool { return key.Equal(other.SignKey) })
			return other.ID != member.ID && (other.ID == site.PostID || isSpare || o.has(other, PostFile) || site.SameName(other.Name, acting))
		}
		if o.MayBePost(member) && !a.Revoked(member.ID) && !slices.ContainsFunc(a.Roster(), mayTakeOver) {
			is := "is"
			if !o.has(member, PostFile) {
				is = "has no folder here, so it may be"
			}
			return fmt.Errorf("%q %s %w, and revoking is for good; run `tidecast site spare` for another member first", member.Name, is, ErrOnlyPost)
		}
		authority = a
		a.Revoke(member.ID)
		return o.save(a)
	})
	return member, authority, err
}

// Spare writes an appointment and the roster into a tablet's folder.
func (o Office) Spare(name string) (member site.Member, err error) {
	err = o.change(func(authority *site.Authority) error {
		if member, err = authority.Find(name); err != nil {
			return err
		}
		if member.ID == site.PostID {
			return fmt.Errorf("%q is the post; name a tablet", member.Name)
		}
		if authority.Revoked(member.ID) {
			return fmt.Errorf("%q is revoked", member.Name)
		}
		return o.appoint(authority, member)
	})
	return member, err
}

// Appoint writes each member's own post.key, in place of any shared one.
func (o Office) Appoint(members []site.Member) error {
	return o.change(func(authority *site.Authority) (err error) {
		for _, member := range members {
			err = errors.Join(err, o.appoint(authority, member))
		}
		return err
	})
}

// appoint needs none of the member's secrets, which a careful operator has deleted here.
func (o Office) appoint(a *site.Authority, member site.Member) error {
	if err := os.MkdirAll(o.Folder(member.Name), 0o700); err != nil {
		return err
	}
	if err := writePost(a, o.Folder(member.Name), member); err != nil || slices.Contains(a.Spares, member.ID) {
		return err
	}
	a.Spares = append(a.Spares, member.ID)
	return o.save(a)
}

// Authority reads the site's secrets and members.
func (o Office) Authority() (*site.Authority, error) {
	var content authorityContent
	if err := readKeyFile(string(o), AuthorityFile, &content); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a site's folder (`tidecast site init` makes one): %w", o, err)
	} else if err != nil {
		return nil, err
	}
	shared := ed25519.PublicKey(content.SharedKey.bytes())
	if content.SharedSecret != nil {
		shared = ed25519.NewKeyFromSeed(content.SharedSecret[:]).Public().(ed25519.PublicKey)
	}
	return site.Restore(site.Record{
		SiteSeed: content.SiteSecret, MeshSecret: content.MeshSecret, SharedKey: shared, Members: content.Members, Revoked: content.Revoked,
		Spares: content.Spares,
	})
}

func (o Office) change(apply func(*site.Authority) error) error {
	if _, err := o.Authority(); err != nil {
		return err
	}
	return o.locked(func() error {
		authority, err := o.Authority()
		if err != nil {
			return err
		}
		return apply(authority)
	})
}

func (o Office) locked(work func() error) error {
	lock, err := vfs.AwaitLock(filepath.Join(string(o), lockFile))
	if err != nil {
		return err
	}
	if err = o.settleStaged(); err == nil {
		err = work()
	}
	return errors.Join(err, lock.Close())
}

// save records the authority, and then renews every copy of the roster here, since any of them may be carried to a post.
func (o Office) save(a *site.Authority) error {
	r := a.Record()
	err := writeKeyFile(string(o), AuthorityFile, authorityContent{
		SiteSecret: r.SiteSeed, MeshSecret: r.MeshSecret, SharedKey: optionalKey(r.SharedKey), Members: r.Members, Revoked: r.Revoked, Spares: r.Spares,
	})
	if err != nil {
		return err
	}
	roster, census := a.SignedRoster(), a.Census()
	err = SaveRoster(string(o), roster, census)
	for _, member := range a.Members() {
		if o.has(member, PostFile) {
			err = errors.Join(err, SaveRoster(o.Folder(member.Name), roster, census))
		}
	}
	return err
}

// Posts lists the members, not revoked, whose folders here hold a post.key.
func (o Office) Posts(a *site.Authority) []site.Member {
	return slices.DeleteFunc(a.Roster(), func(member site.Member) bool { return !o.has(member, PostFile) })
}

// MayBePost is false only where the member's folder here shows that it is a plain tablet.
func (o Office) MayBePost(member site.Member) bool {
	return o.has(member, PostFile) || !o.has(member, IdentityFile)
}

func (o Office) has(member site.Member, file string) bool {
	_, err := os.Stat(filepath.Join(o.Folder(member.Name), file))
	return err == nil
}
