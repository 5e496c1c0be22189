package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/uplink"
)

// formerPrefix begins the names of another member's reports and acknowledgements, which nothing reads.
const formerPrefix = "former-"

// takeFolder sets aside what another member has saved, which this one would otherwise sign as its own. It reports whether any such files are there.
func takeFolder(dir string, folder vfs.FS, member site.Member) (hasFormer bool, _ error) {
	names, err := folder.List()
	if err != nil {
		return false, err
	}
	own := fmt.Sprintf("%s%x", enrol.OwnerPrefix, member.SignKey[:8])
	for _, name := range names {
		if key, marks := strings.CutPrefix(name, enrol.OwnerPrefix); marks && name != own {
			if err := setAside(folder, names, key); err != nil {
				return false, err
			} else if err := folder.Remove(name); err != nil {
				return false, err
			}
			return takeFolder(dir, folder, member)
		}
	}
	if !slices.Contains(names, own) && predateKeys(dir, membersOwn(folder, names)) {
		if err := setAside(folder, names, enrol.EarlierOwner); err != nil {
			return false, err
		}
		return takeFolder(dir, folder, member)
	}
	if file, err := folder.Open(own, true); err == nil { // a disk that refuses even this is marked at the next start
		_ = file.Close()
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formerPrefix) }), nil
}

func membersOwn(folder vfs.FS, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !uplink.IsMembersOwn(folder, name) && !rollcall.IsMembersOwn(name) })
}

// predateKeys reports that some files of the log were all written before its member was enrolled, as when keys are copied in by hand.
func predateKeys(dir string, names []string) bool {
	enrolled, err := enrol.Enrolled(dir)
	return err == nil && len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, site.LogFolder, name))
		return err != nil || !info.ModTime().Before(enrolled)
	})
}

func setAside(folder vfs.FS, names []string, key string) error {
	for _, name := range membersOwn(folder, names) {
		if err := folder.Rename(name, formerPrefix+key+"-"+name); err != nil {
			return fmt.Errorf("another member's reports cannot be set aside: %w", err)
		}
	}
	return folder.SyncDir()
}
