package enrol

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/site"
)

const (
	// OwnerPrefix and a member's key name an empty file in a log, which says whose its reports and acknowledgements are.
	OwnerPrefix = "member-"
	// EarlierOwner stands for the key of a member whose release left no such file.
	EarlierOwner = "earlier"
)

// disownLog comes before keys are put in a folder. If that has none, a log which names no owner was written under others.
func disownLog(folder string) error {
	log := filepath.Join(folder, site.LogFolder)
	files, _ := os.ReadDir(log) // the node will tell of a log that it cannot list
	_, err := os.Stat(filepath.Join(folder, IdentityFile))
	if !errors.Is(err, fs.ErrNotExist) || len(files) == 0 || slices.ContainsFunc(files, func(f fs.DirEntry) bool { return strings.HasPrefix(f.Name(), OwnerPrefix) }) {
		return nil
	}
	return ReplaceFile(log, OwnerPrefix+EarlierOwner, nil)
}

// Enrolled is when the keys in a node's folder were made, or zero if they do not say.
func Enrolled(folder string) (time.Time, error) {
	var content identityContent
	err := readKeyFile(folder, IdentityFile, &content)
	return content.Made, err
}
