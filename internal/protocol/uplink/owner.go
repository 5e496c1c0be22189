package uplink

import (
	"strings"

	"tidecast/internal/base/vfs"
)

// IsMembersOwn reports that a file speaks for the member that saved it. A neighbour's report has that neighbour's signature.
func IsMembersOwn(folder vfs.FS, name string) bool {
	if strings.HasPrefix(name, filePrefix) {
		cover, _, err := readFile(folder, name)
		return err != nil || !cover.Ward
	}
	_, _, isReceipt := readReceipt(name)
	return isReceipt || name == runsName || name == fatesName
}
