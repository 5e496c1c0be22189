package overview

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/watch"
)

// mostLacking is how many of the tablets that lack a file are named.
const mostLacking = 20

// File is how far one has spread.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Sending says that it is still being put. Accepted counts the bytes that are on three disks.
	Sending  bool  `json:"sending,omitzero"`
	Accepted int64 `json:"accepted_bytes"`
	// Reached counts the tablets whose reports show that they hold the stream from its start to its end, and Missing the others. Lacking names the first of those.
	Reached int      `json:"reached"`
	Missing int      `json:"missing"`
	Lacking []string `json:"lacking,omitzero"`
}

// FileSource is what the post knows of a file.
type FileSource struct {
	Name           string
	Size, Accepted int64
	// Packets is how far the log goes up to its end, or 0 while it is being put. The post had made those by MadeBy.
	Packets uint64
	MadeBy  time.Duration
}

func (f FileSource) hasReached(c watch.Contact) bool {
	if start := f.Packets - min(f.Packets, uint64(f.Size)/packet.Capacity+1); c.Shed > start {
		return false
	}
	if c.Flags&watch.Lagging != 0 {
		return f.Packets > 0 && c.Lacks >= f.Packets
	}
	return f.Packets > 0 && c.Made-watch.LeastLag >= f.MadeBy
}

func (d *drawing) files() (all []File) {
	for _, source := range d.Files {
		file, reached := File{Name: source.Name, Size: source.Size, Sending: source.Packets == 0, Accepted: source.Accepted}, map[site.ID]bool{}
		for _, c := range d.Contacts {
			reached[c.ID] = source.hasReached(c)
		}
		for _, member := range d.Roster {
			switch {
			case member.ID == d.Post || d.Revoked[member.ID]:
			case reached[member.ID]:
				file.Reached++
			default:
				if file.Missing++; file.Missing <= mostLacking {
					file.Lacking = append(file.Lacking, member.Name)
				}
			}
		}
		all = append(all, file)
	}
	return all
}
