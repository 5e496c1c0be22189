package enrol

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

// A site has one first start, and its folder records that it has given that out. Deleting the post's NewSiteFile
// would not do, since any older copy can bring that back, and copying one key stick over the other deletes nothing.

// startedFile is that record. It holds a random word, which the NewSiteFile of the post that got it has too.
const startedFile = "post.started"

// startedMode lets the stick's owner copy a record that was written under sudo.
const startedMode = 0o644

func newSitePath(postFolder string) string {
	return filepath.Join(postFolder, site.LogFolder, site.NewSiteFile)
}

func markNewSite(postFolder, word string) error {
	if err := os.MkdirAll(filepath.Join(postFolder, site.LogFolder), 0o700); err != nil {
		return err
	}
	return errors.Join(writeWord(newSitePath(postFolder), word, os.O_TRUNC, 0o600), vfs.SyncDirectory(postFolder))
}

func writeWord(path, word string, flag int, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	_, err = file.WriteString(word)
	return errors.Join(err, file.Sync(), file.Close(), vfs.SyncDirectory(filepath.Dir(path)))
}

// moveFirstStart takes before it gives, so a crash can only leave a post that waits.
func (o Office) moveFirstStart(from, to string) error {
	if _, err := os.Stat(newSitePath(from)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// A folder that cannot take it, as when sudo is forgotten, must not spend it.
	logFolder := filepath.Join(to, site.LogFolder)
	if err := os.MkdirAll(logFolder, 0o700); err != nil {
		return err
	}
	log, err := os.ReadDir(logFolder)
	if err := errors.Join(err, unix.Access(logFolder, unix.W_OK)); err != nil {
		return err
	}
	word := rand.Text()
	err = writeWord(filepath.Join(string(o), startedFile), word, os.O_EXCL, startedMode)
	given := errors.Is(err, fs.ErrExist)
	if err != nil && !given {
		return err
	}
	if err := unmarkNewSite(from); err != nil {
		return err
	}
	if given || len(log) > 0 {
		return nil
	}
	return markNewSite(to, word)
}

func unmarkNewSite(postFolder string) error {
	path := newSitePath(postFolder)
	return errors.Join(os.Remove(path), vfs.SyncDirectory(filepath.Dir(path)))
}

// takeFirstStart is for a post that is run where it was made, within the site's folder.
func takeFirstStart(folder string, post *site.Identity) error {
	held, err := os.ReadFile(newSitePath(folder))
	office := filepath.Join(folder, "..")
	if err != nil || !holdsRosterOf(office, post) {
		return nil
	}
	record := filepath.Join(office, startedFile)
	given, err := os.ReadFile(record)
	if errors.Is(err, fs.ErrNotExist) {
		word := rand.Text()
		if err := writeWord(newSitePath(folder), word, os.O_TRUNC, 0o600); err != nil {
			return err
		}
		return writeWord(record, word, os.O_EXCL, startedMode)
	}
	if len(held) > 0 && string(held) == string(given) {
		return nil
	}
	return unmarkNewSite(folder)
}

func holdsRosterOf(folder string, identity *site.Identity) bool {
	var roster rosterContent
	err := readKeyFile(folder, RosterFile, &roster)
	if err == nil {
		_, err = identity.CheckRoster(roster.Signed, nil)
	}
	return err == nil
}
