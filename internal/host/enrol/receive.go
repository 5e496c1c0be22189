package enrol

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tidecast/internal/base/sheet"
	"tidecast/internal/base/site"
)

// KeyFiles names all the files that a member's folder may have been given.
var KeyFiles = []string{IdentityFile, PostFile, RosterFile}

// Receive enrols a tablet's folder from the texts of its key files, of which any but the identity may be empty.
// It keeps nothing unless all are sound, and never replaces another member.
func Receive(folder string, textOf func(file string) string) (err error) {
	trial := folder + ".offered"
	if err := errors.Join(os.RemoveAll(trial), os.MkdirAll(trial, 0o700)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(trial)) }()
	for _, name := range KeyFiles {
		text, err := sheet.Text(strings.NewReader(textOf(name)), name) // an editor may have saved it as UTF-16
		if err == nil && (text != "" || name == IdentityFile) {
			err = os.WriteFile(filepath.Join(trial, name), []byte(text), 0o600)
		}
		if err != nil {
			return err
		}
	}
	identity, err := Load(trial)
	if err == nil && identity.ID == site.PostID || errors.Is(err, fs.ErrNotExist) && textOf(PostFile) == "" {
		return errors.New("that is the post's key, and not a tablet's")
	} else if err == nil {
		err = copyKeys(trial, folder, func() error { return nil })
	}
	if err != nil {
		return errors.New(strings.NewReplacer(trial+string(filepath.Separator), "", folder+" ", "this tablet ").Replace(err.Error()))
	}
	return nil
}
