package node

import (
	"fmt"
	"slices"
	"strings"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/protocol/uplink"
)

const (
	// ownerPrefix and a member's key name an empty file, which says whose the folder's reports and acknowledgements are.
	ownerPrefix = "member-"
	// formerPrefix begins the names of another member's, which nothing reads.
	formerPrefix = "former-"
)

// takeFolder sets aside what another member has saved, which this one would otherwise sign as its own. It reports whether any such files are there.
func takeFolder(folder vfs.FS, member site.Member) (hasFormer bool, _ error) {
	names, err := folder.List()
	if err != nil {
		return false, err
	}
	own := fmt.Sprintf("%s%x", ownerPrefix, member.SignKey[:8])
	for _, name := range names {
		if key, marks := strings.CutPrefix(name, ownerPrefix); marks && name != own {
			if err := setAside(folder, names, key); err != nil {
				return false, fmt.Errorf("another member's reports cannot be set aside: %w", err)
			}
			return takeFolder(folder, member)
		}
	}
	if file, err := folder.Open(own, true); err == nil { // a disk that refuses even this is marked at the next start
		_ = file.Close()
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formerPrefix) }), nil
}

func setAside(folder vfs.FS, names []string, key string) error {
	for _, name := range names {
		if uplink.IsMembersOwn(folder, name) || rollcall.IsMembersOwn(name) {
			if err := folder.Rename(name, formerPrefix+key+"-"+name); err != nil {
				return err
			}
		}
	}
	if err := folder.SyncDir(); err != nil {
		return err
	}
	return folder.Remove(ownerPrefix + key)
}
