// Package remount notices when a sandboxed program must restart to use its card again.
//
// A sandbox has its own copy of each mount. That stays read-only when the machine's is made writable, and stays on a lost card when
// the machine mounts the card anew.
package remount

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const lookGap = 2 * time.Second

// Card is what a folder was on when the program opened it.
type Card struct {
	folder string
	first  mount
}

// CardOf is called before the folder is opened.
func CardOf(folder string) Card {
	folder, _ = filepath.Abs(folder)
	folder, _ = filepath.EvalSymlinks(folder) // an empty path has no mount, and so never gives an error
	return Card{folder, mountOf(os.Getpid(), folder)}
}

// Watch returns an error once this program's parent has the card writable, and this program has it otherwise. It returns nil when ctx ends.
func (c Card) Watch(ctx context.Context) error {
	folder, first := c.folder, c.first
	for looks := time.Tick(lookGap); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-looks:
		}
		// While the card is away, the folder is on the mount beneath. The program is then of more use running.
		outer, own := mountOf(os.Getppid(), folder), mountOf(os.Getpid(), folder)
		if outer.writable && outer.place == first.place && (outer.device != first.device || own.device != "" && own != outer) {
			return fmt.Errorf("%s has been mounted again: ending, in order to be restarted on it", folder)
		}
	}
}

// mount is where a process finds a folder. It is zero if that cannot be told.
type mount struct {
	device   string
	place    string // the folder's path on that device
	writable bool
}

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

func mountOf(process int, folder string) (found mount) {
	all, _ := procfs.GetProcMounts(process)
	deepest := 0
	for _, m := range all {
		point := strings.TrimSuffix(unescape(m.MountPoint), "/") + "/"
		if rest, covers := strings.CutPrefix(folder+"/", point); covers && folder != "" && len(point) >= deepest {
			_, readOnly := m.Options["ro"]
			_, cardReadOnly := m.SuperOptions["ro"]
			found, deepest = mount{m.MajorMinorVer, filepath.Join(unescape(m.Root), rest), !readOnly && !cardReadOnly}, len(point)
		}
	}
	return found
}
