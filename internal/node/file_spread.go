package node

import (
	"slices"
	"time"

	"tidecast/internal/host/overview"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/files"
	"tidecast/internal/protocol/ledger"
)

// filesShown is how many of the newest files an Overview has.
const filesShown = 20

// fileEnds has the packet in which each of those ends, since finding one reads the disk.
type fileEnds map[Cursor]uint64

// spreadingFiles runs on the post's loop. The files that are still being put come first.
func (n *Node) spreadingFiles(now time.Duration) (all []overview.FileSource) {
	for _, p := range n.uploads {
		all = append(all, overview.FileSource{Name: p.Name, Size: max(p.Size, p.put.Accepted), Accepted: p.put.Accepted})
	}
	log := n.core.Ledger()
	if log.TableWeight() == 0 {
		return all
	}
	values := n.core.ReadTable(now, &core.TableWatch{Watch: ledger.Watch{Prefix: files.Prefix}}, func() bool { return true }).Updates()
	newest := slices.SortedFunc(values, func(a, b ledger.Update) int { return Cursor(b.Cursor).Compare(Cursor(a.Cursor)) })
	known, ends := n.fileEnds, fileEnds{}
	for _, value := range newest[:min(len(newest), filesShown)] {
		if file, sound := fileOf(UpdateOf(value), false); sound {
			if ends[file.Cursor] = known[file.Cursor]; ends[file.Cursor] == 0 {
				ends[file.Cursor] = log.PacketOf(file.Cursor.Seq) + 1
			}
			all = append(all, overview.FileSource{
				Name: file.Name, Size: file.Size, Accepted: file.Size, Packets: ends[file.Cursor], MadeBy: n.core.Watch().MadeBy(ends[file.Cursor]),
			})
		}
	}
	n.fileEnds = ends
	return all
}
