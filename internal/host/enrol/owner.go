package enrol

import (
	"errors"
	"io/fs"
)

// MarksLog reports that no earlier release has run in a folder under its present keys. Such a release did not mark a log with its owner.
func MarksLog(folder string) bool {
	var content identityContent
	return readKeyFile(folder, IdentityFile, &content) == nil && content.MarksLog
}

// copyIdentity notes, of an earlier release's keys, that they are new to a folder.
func copyIdentity(from, to string) error {
	var content, held identityContent
	if err := readKeyFile(from, IdentityFile, &content); err != nil {
		return err
	}
	isNew := errors.Is(readKeyFile(to, IdentityFile, &held), fs.ErrNotExist)
	content.MarksLog = content.MarksLog || held.MarksLog || isNew
	return writeKeyFile(to, IdentityFile, content)
}
