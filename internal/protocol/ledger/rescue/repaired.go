package rescue

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// shelveRepaired makes a branch of each segment of the log that a repair of the disk has brought back, since the node
// has gone on without it. One that cannot be read, or whose branch has files already, waits for a later start.
// It reports whether any name has changed.
func (s *Shelf) shelveRepaired(now time.Duration, names []string) (changed bool) {
	var taken []string
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, vfs.RepairedPrefix, &number); err != nil {
			continue
		}
		prefix := fmt.Sprintf(vfs.RepairedPrefix, number)
		term, found := s.lastTermIn(now, vfs.Prefixed(s.node.FS, prefix))
		branch := fmt.Sprintf(branchPrefix, term.Count, term.Nonce)
		to := branch + strings.TrimPrefix(name, prefix)
		if !found || slices.Contains(taken, to) || slices.ContainsFunc(names, func(other string) bool { return strings.HasPrefix(other, branch) }) {
			continue
		}
		taken = append(taken, to)
		changed = s.node.FS.Rename(name, to) == nil || changed // opening the branch's log syncs the name
	}
	return changed
}

// lastTermIn is the term of the last packet in a folder's log, unless the disk fails to read some of it.
func (s *Shelf) lastTermIn(now time.Duration, folder vfs.FS) (term packet.Term, found bool) {
	log, err := s.node.OpenLog(now, vfs.ReadOnly(folder))
	if err != nil {
		return term, false
	}
	defer func() { _ = log.Close() }() // nothing was written
	for end := log.End(); end > 0; end = min(end-1, log.End()) {
		if p, err := packet.Parse(log.Read(end-1, nil)); err == nil {
			return p.Term, log.ReadErr() == nil
		}
	}
	return term, false
}
