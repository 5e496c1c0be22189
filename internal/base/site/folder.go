package site

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidecast/internal/base/vfs"
)

// The files that enrolment puts in a node's folder. Only a post or a spare has the last two.
const (
	IdentityFile = "identity.key"
	PostFile     = "post.key"
	RosterFile   = "roster.key"
)

const (
	// LogFolder is where a node keeps all that it writes, inside its folder.
	LogFolder = "log"
	// NewSiteFile, in the post's LogFolder, tells a post that has never run from one that lost its log.
	NewSiteFile = "new-site"
)

type identityContent struct {
	Name        string `json:"name"` // for a person; the certificate is what counts
	SiteKey     key32  `json:"site_key"`
	PostKey     key32  `json:"post_key"`
	Certificate []byte `json:"certificate"`
	SignSecret  key32  `json:"sign_secret"`
	LinkSecret  key32  `json:"link_secret"`
	MeshSecret  key32  `json:"mesh_secret"`
}

type postContent struct {
	PostSecret key32 `json:"post_secret"`
}

type rosterContent struct {
	Signed []byte `json:"signed"`
}

// Load reads the identity in a node's folder.
func Load(folder string) (*Identity, error) {
	var content identityContent
	if err := readKeyFile(folder, IdentityFile, &content); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder (`tidecast site init` makes one for each node): %w", folder, err)
	} else if err != nil {
		return nil, err
	}
	identity := &Identity{
		Site:        nameOf(content.SiteKey[:]),
		SiteKey:     content.SiteKey[:],
		PostKey:     content.PostKey[:],
		Certificate: content.Certificate,
		SignSecret:  ed25519.NewKeyFromSeed(content.SignSecret[:]),
		LinkSecret:  content.LinkSecret,
		MeshSecret:  content.MeshSecret,
	}
	var err error
	if identity.Member, err = identity.CheckCertificate(content.Certificate, nil); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(folder, IdentityFile), err)
	}
	if err := identity.loadPost(folder); err != nil {
		return nil, err
	}
	return identity, nil
}

func (i *Identity) loadPost(folder string) error {
	var post postContent
	err := readKeyFile(folder, PostFile, &post)
	if errors.Is(err, fs.ErrNotExist) && i.ID != PostID {
		return nil
	} else if err != nil {
		return err
	}
	i.PostSecret = ed25519.NewKeyFromSeed(post.PostSecret[:])
	if !i.PostKey.Equal(i.PostSecret.Public()) {
		return fmt.Errorf("%s belongs to another site", filepath.Join(folder, PostFile))
	}
	var roster rosterContent
	if err := readKeyFile(folder, RosterFile, &roster); err != nil {
		return err
	}
	if i.Roster, err = i.CheckRoster(roster.Signed, nil); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(folder, RosterFile), err)
	}
	return nil
}

// WriteFolder makes a node's folder if need be, and writes this site's member into it, with the
// post's key if the identity has it. It refuses a folder that belongs to another node.
func (a *Authority) WriteFolder(folder string, identity *Identity) error {
	if held, err := Load(folder); err == nil && !held.SignKey.Equal(identity.SignKey) {
		return fmt.Errorf("%s already holds the keys of %q", folder, held.Name)
	}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	if identity.IsPost() {
		if err := a.writePost(folder); err != nil {
			return err
		}
	}
	return writeKeyFile(folder, IdentityFile, identityContent{
		Name:        identity.Name,
		SiteKey:     key32(identity.SiteKey),
		PostKey:     key32(identity.PostKey),
		Certificate: identity.Certificate,
		SignSecret:  key32(identity.SignSecret.Seed()),
		LinkSecret:  identity.LinkSecret,
		MeshSecret:  identity.MeshSecret,
	})
}

// MakeSpare gives the post's key and the roster to the tablet whose folder this is.
func (a *Authority) MakeSpare(folder string) (Member, error) {
	identity, err := Load(folder)
	switch {
	case err != nil:
		return Member{}, err
	case !identity.SiteKey.Equal(a.siteSecret.Public()):
		return Member{}, fmt.Errorf("%s belongs to another site", folder)
	case a.Revoked(identity.ID):
		return Member{}, fmt.Errorf("%q is revoked", identity.Name)
	}
	return identity.Member, a.writePost(folder)
}

// writePost writes the key last, so that a folder never holds it without a roster.
func (a *Authority) writePost(folder string) error {
	if err := SaveRoster(folder, a.SignedRoster()); err != nil {
		return err
	}
	return writeKeyFile(folder, PostFile, postContent{key32(a.postSecret.Seed())})
}

// SaveRoster replaces the roster that a post or spare reads at its next start. Check it first.
func SaveRoster(folder string, signed []byte) error {
	return writeKeyFile(folder, RosterFile, rosterContent{signed})
}

func markNewSite(postFolder string) error {
	log := filepath.Join(postFolder, LogFolder)
	if err := os.Mkdir(log, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(log, NewSiteFile), nil, 0o600); err != nil {
		return err
	}
	return errors.Join(vfs.SyncDirectory(log), vfs.SyncDirectory(postFolder))
}
