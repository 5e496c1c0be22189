// Package enrol keeps a site's keys in files: the site's own folder, and a folder for each member.
package enrol

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

// The files that enrolment puts in a node's folder. Only a post or a spare has the last two.
const (
	IdentityFile = "identity.key"
	PostFile     = "post.key"
	RosterFile   = "roster.key"
)

type identityContent struct {
	Name        string `json:"name"` // for a person; the certificate is what counts
	SiteKey     key32  `json:"site_key"`
	SharedKey   *key32 `json:"post_key,omitempty"`
	Certificate []byte `json:"certificate"`
	SignSecret  key32  `json:"sign_secret"`
	LinkSecret  key32  `json:"link_secret"`
	MeshSecret  key32  `json:"mesh_secret"`
	MarksLog    bool   `json:"marks_log,omitzero"` // from version 3
}

type postContent struct {
	Appointment  []byte `json:"appointment"`
	SharedSecret *key32 `json:"post_secret,omitempty"` // in its place, in version 1
}

type rosterContent struct {
	Signed []byte `json:"signed"`
	Census []byte `json:"census,omitempty"` // earlier releases wrote none
}

// Open is Load for a node that is about to run. Keys that were just copied in may be only in memory,
// and a power cut would leave them empty beside a synced log.
func Open(folder string) (*site.Identity, error) { return open(folder, syncPath) }

func open(folder string, sync func(path string) error) (*site.Identity, error) {
	stamp := RosterCopy(folder)
	identity, err := Load(folder)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{IdentityFile, PostFile, RosterFile, ".", ".."} {
		_ = sync(filepath.Join(folder, name)) // a disk that cannot sync is no reason to stay down, and the log reports it
	}
	identity.RosterCopy = stamp
	return identity, nil
}

// RosterCopy is a site.Identity's. It is to be taken before the file is read, or it might be that of one which nobody has read.
func RosterCopy(folder string) uint64 { return uint64(vfs.Changed(filepath.Join(folder, RosterFile))) }

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Load reads the identity in a node's folder.
func Load(folder string) (*site.Identity, error) {
	var content identityContent
	if err := readKeyFile(folder, IdentityFile, &content); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder (`tidecast site init` makes one for each node): %w", folder, err)
	} else if err != nil {
		return nil, err
	}
	identity := &site.Identity{
		Site:        site.NameOf(content.SiteKey[:]),
		SiteKey:     content.SiteKey[:],
		SharedKey:   content.SharedKey.bytes(),
		Certificate: content.Certificate,
		SignSecret:  ed25519.NewKeyFromSeed(content.SignSecret[:]),
		LinkSecret:  content.LinkSecret,
		MeshSecret:  content.MeshSecret,
	}
	var err error
	if identity.Member, err = identity.CheckCertificate(content.Certificate, nil); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(folder, IdentityFile), err)
	}
	if err := loadPost(folder, identity); err != nil {
		return nil, err
	}
	return identity, nil
}

func loadPost(folder string, identity *site.Identity) error {
	var content postContent
	err := readKeyFile(folder, PostFile, &content)
	if errors.Is(err, fs.ErrNotExist) && identity.ID != site.PostID {
		return nil
	} else if err != nil {
		return err
	}
	if identity.Post, err = content.heldBy(identity); err != nil {
		return fmt.Errorf("%s %w", filepath.Join(folder, PostFile), err)
	}
	var roster rosterContent
	if err := readKeyFile(folder, RosterFile, &roster); err != nil {
		return err
	}
	if identity.Roster, err = identity.CheckRoster(roster.Signed, nil); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(folder, RosterFile), err)
	}
	identity.Census = site.CensusOf(roster.Signed, roster.Census)
	return nil
}

var errOtherSite = errors.New("belongs to another site")

func (c postContent) heldBy(identity *site.Identity) (*site.Post, error) {
	if c.SharedSecret != nil {
		secret := ed25519.NewKeyFromSeed(c.SharedSecret[:])
		if !identity.SharedKey.Equal(secret.Public()) {
			return nil, errOtherSite
		}
		return &site.Post{SharedSecret: secret}, nil
	}
	appointed, err := identity.CheckAppointment(c.Appointment, nil)
	if err != nil {
		return nil, errOtherSite
	}
	if !appointed.Key.Equal(identity.SignKey) {
		return nil, fmt.Errorf("was made for another member: delete it, or make %q its own with `tidecast site spare`", identity.Name)
	}
	return &site.Post{Appointment: c.Appointment}, nil
}

// WriteFolder makes a node's folder if need be, and writes a member of the site into it, appointed if
// it is a post. It refuses a folder that belongs to another node.
func WriteFolder(a *site.Authority, folder string, identity *site.Identity) error {
	if err := makeFolderFor(folder, identity); err != nil {
		return err
	}
	if identity.IsPost() {
		if err := writePost(a, folder, identity.Member); err != nil {
			return err
		}
	}
	return writeKeyFile(folder, IdentityFile, identityContent{
		Name:        identity.Name,
		SiteKey:     key32(identity.SiteKey),
		MarksLog:    true,
		SharedKey:   optionalKey(identity.SharedKey),
		Certificate: identity.Certificate,
		SignSecret:  key32(identity.SignSecret.Seed()),
		LinkSecret:  identity.LinkSecret,
		MeshSecret:  identity.MeshSecret,
	})
}

func makeFolderFor(folder string, identity *site.Identity) error {
	if held, err := Load(folder); err == nil && !held.SignKey.Equal(identity.SignKey) {
		return fmt.Errorf("%s already holds the keys of %q: use another folder, or first revoke that member with this copy of the site", folder, held.Name)
	}
	return os.MkdirAll(folder, 0o700)
}

// MakeSpare appoints the tablet whose folder this is, and gives it the roster.
func MakeSpare(a *site.Authority, folder string) (site.Member, error) {
	identity, err := Load(folder)
	switch {
	case err != nil:
		return site.Member{}, err
	case identity.Site != a.Site():
		return site.Member{}, fmt.Errorf("%s %w", folder, errOtherSite)
	case a.Revoked(identity.ID):
		return site.Member{}, fmt.Errorf("%q is revoked", identity.Name)
	}
	return identity.Member, writePost(a, folder, identity.Member)
}

// writePost writes the appointment last, so that a folder never holds it without a roster.
func writePost(a *site.Authority, folder string, member site.Member) error {
	if err := SaveRoster(folder, a.SignedRoster(), a.Census()); err != nil {
		return err
	}
	return writeKeyFile(folder, PostFile, postContent{Appointment: a.Appoint(member)})
}

// SignedRoster is that of a post or spare, as Identity.CheckRoster takes it.
func SignedRoster(folder string) ([]byte, error) {
	var roster rosterContent
	err := readKeyFile(folder, RosterFile, &roster)
	return roster.Signed, err
}

// SaveRoster replaces the roster of a post or spare. Check it first.
func SaveRoster(folder string, signed, census []byte) error {
	return writeKeyFile(folder, RosterFile, rosterContent{signed, census})
}
