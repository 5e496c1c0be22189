package mqtt

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
)

// A message that is longer than largestFile is not published, since every tablet would have to store it. It stays in the folder.
const (
	draftSuffix, keptSuffix = ".draft", ".large"
	largestFile             = 16 << 20
)

// draftHuge writes a payload as it comes. It gives no name if the folder cannot take it.
func (r *reader) draftHuge(payload io.Reader, size int) (draft string) {
	if !r.DiskHasRoom(int64(size)) {
		return ""
	}
	draft = r.group + "-" + rand.Text()[:10] + draftSuffix
	file, err := r.Disk.Open(draft, true)
	if err == nil {
		_, err = io.CopyN(io.NewOffsetWriter(file, 0), payload, int64(size))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		_ = r.Disk.Remove(draft) // or else removeDrafts does
		return ""
	}
	return draft
}

// setAside is for a copy that is too long for a file. After an error it must not be confirmed.
func (r *reader) setAside(a *arrival, counts bool) error {
	const tooLong = "left out a message of %d bytes on %.100q: the most is %d"
	switch name := r.group + "-" + fileName(a) + keptSuffix; {
	case !counts && a.draft != "":
		_ = r.Disk.Remove(a.draft) // or else removeDrafts does
	case !counts:
	case a.draft == "":
		r.Count(1, tooLong+", and the folder has no room to save it", a.size, a.topic, largestFile)
	default:
		if err := errors.Join(r.Disk.Rename(a.draft, name), r.Disk.SyncDir()); err != nil {
			return err
		}
		r.Notice(fmt.Sprintf(tooLong+". It is saved as %s", a.size, a.topic, largestFile, r.PathOf(name)))
	}
	return nil
}

// filesEnding lists the session's that have a suffix.
func (r *reader) filesEnding(suffix string) []string {
	names, _ := r.Disk.List() // the outbox tells of a failure
	return keeping(names, func(name string) bool { return strings.HasPrefix(name, r.group+"-") && strings.HasSuffix(name, suffix) })
}

// removeDrafts is for when no connection is open.
func (r *reader) removeDrafts() {
	for _, name := range r.filesEnding(draftSuffix) {
		_ = r.Disk.Remove(name) // it is tried again at the next connection
	}
}
