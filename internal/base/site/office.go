package site

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/vfs"
)

const (
	// AuthorityFile holds the site's secrets. It stays with whoever enrols tablets.
	AuthorityFile = "site.key"

	lockFile = ".lock"
	// parallelWrites lets the disk join many folders' syncs into one.
	parallelWrites = 32
)

type authorityContent struct {
	SiteSecret key32  `json:"site_secret"`
	PostSecret key32  `json:"post_secret"`
	MeshSecret key32  `json:"mesh_secret"`
	Members    []byte `json:"members"`
	Revoked    []ID   `json:"revoked"`
}

// Office is a site's folder: the authority's file, and beside it a folder for each member.
// Each change locks the folder and reads it afresh, so that no ID is ever given twice.
type Office string

// Folder is where the office writes a member's keys.
func (o Office) Folder(name string) string { return filepath.Join(string(o), FolderName(name)) }

// Init makes a new site in a folder that is empty or absent. The first name is the post's.
func (o Office) Init(names []string) ([]*Identity, error) {
	if len(names) == 0 {
		return nil, errors.New("a site needs a post")
	}
	authority, err := NewAuthority(rand.Reader)
	if err != nil {
		return nil, err
	}
	identities, err := authority.Enrol(rand.Reader, names)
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
		if err := o.save(authority, identities); err != nil {
			return fmt.Errorf("the site is unfinished; delete %s and start again: %w", o, err)
		}
		return markNewSite(o.Folder(names[0]))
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
		if entry.Name() != lockFile {
			return fmt.Errorf("%s is not empty; a site needs a folder of its own", o)
		}
	}
	return nil
}

// Add enrols more tablets. Given the authority, pick returns their names.
func (o Office) Add(pick func(*Authority) []string) (identities []*Identity, err error) {
	err = o.change(func(authority *Authority) error {
		names := pick(authority)
		if identities, err = authority.Enrol(rand.Reader, names); err != nil {
			return err
		}
		for _, name := range names {
			if _, err := os.Lstat(o.Folder(name)); err == nil {
				return fmt.Errorf("%s already exists", o.Folder(name))
			}
		}
		return o.save(authority, identities)
	})
	return identities, err
}

// Revoke takes a member off the roster, and returns the statement that tells the mesh. It may be repeated.
func (o Office) Revoke(name string) (member Member, revocation []byte, err error) {
	err = o.change(func(authority *Authority) error {
		if member, err = authority.Find(name); err != nil {
			return err
		}
		if slices.Equal(o.posts(authority), []string{o.Folder(member.Name)}) {
			return fmt.Errorf("%q is the site's only post, and revoking is for good; run `tidecast site spare` first", member.Name)
		}
		revocation = authority.Revoke(member.ID)
		return o.save(authority, nil)
	})
	return member, revocation, err
}

// Spare writes the post's key and the roster into a tablet's folder.
func (o Office) Spare(name string) (member Member, err error) {
	err = o.change(func(authority *Authority) error {
		if member, err = authority.Find(name); err != nil {
			return err
		}
		if member.ID == PostID {
			return fmt.Errorf("%q is the post; name a tablet", member.Name)
		}
		_, err = authority.MakeSpare(o.Folder(member.Name))
		return err
	})
	return member, err
}

// Authority reads the site's secrets and members.
func (o Office) Authority() (*Authority, error) {
	var content authorityContent
	if err := readKeyFile(string(o), AuthorityFile, &content); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a site's folder (`tidecast site init` makes one): %w", o, err)
	} else if err != nil {
		return nil, err
	}
	members, err := cutMembers(content.Members)
	if err != nil {
		return nil, err
	}
	return &Authority{
		siteSecret: ed25519.NewKeyFromSeed(content.SiteSecret[:]),
		postSecret: ed25519.NewKeyFromSeed(content.PostSecret[:]),
		meshSecret: content.MeshSecret,
		members:    members,
		revoked:    content.Revoked,
	}, nil
}

func (o Office) change(apply func(*Authority) error) error {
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
	lock := flock.New(filepath.Join(string(o), lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(work(), lock.Unlock())
}

// save records the authority before any new folder, so that a crash cannot leave keys it does not know of.
func (o Office) save(a *Authority, enrolled []*Identity) error {
	err := writeKeyFile(string(o), AuthorityFile, authorityContent{
		SiteSecret: key32(a.siteSecret.Seed()),
		PostSecret: key32(a.postSecret.Seed()),
		MeshSecret: a.meshSecret,
		Members:    appendMembers(nil, a.members),
		Revoked:    a.revoked,
	})
	if err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(parallelWrites)
	for _, folder := range o.posts(a) {
		writes.Go(func() error { return a.writePost(folder) })
	}
	for _, identity := range enrolled {
		writes.Go(func() error { return a.WriteFolder(o.Folder(identity.Name), identity) })
	}
	return errors.Join(writes.Wait(), vfs.SyncDirectory(string(o)))
}

// posts lists the office's folders that hold the post's key.
func (o Office) posts(a *Authority) (folders []string) {
	for _, member := range a.Roster() {
		if _, err := os.Stat(filepath.Join(o.Folder(member.Name), PostFile)); err == nil {
			folders = append(folders, o.Folder(member.Name))
		}
	}
	return folders
}
