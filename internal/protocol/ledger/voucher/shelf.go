package voucher

import (
	"encoding/json"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// A node can work out the list of a volume only if it holds all of that. It saves the others that it has fetched, or after a
// restart it would have packets that it cannot prove to a neighbour. They prove themselves, so the file needs no trust.

const (
	shelfName = "lists"
	// mostShelved is two for each end of several runs.
	mostShelved = 16
)

type shelved struct {
	store.Span
	Sums []byte
}

// shelf is the latest of those lists. Its file is opened when a voucher first needs it.
type shelf struct {
	folder vfs.FS
	disk   store.Runner
	file   *store.Value
	lists  []shelved
}

func (s *shelf) open() bool {
	if s.file == nil {
		var data []byte
		s.file, data, _ = store.OpenValue(s.folder, s.disk, shelfName) // one that is lost is fetched again
		_ = json.Unmarshal(data, &s.lists)
	}
	return s.file != nil
}

func (b *Book) shelve(span store.Span, l list) {
	s := &b.shelf
	if !s.open() {
		return
	}
	s.lists = slices.DeleteFunc(s.lists, func(old shelved) bool { return old.Span == span || b.holds(old.Span) })
	s.lists = append(s.lists[max(0, len(s.lists)+1-mostShelved):], shelved{span, l.encode()})
	data, _ := json.Marshal(s.lists) // it has only numbers and bytes
	s.file.Set(data, nil)
}

// unshelve takes back those that are the vouchers' own, the volumes' first, since those prove the blocks'.
func (b *Book) unshelve() {
	if len(b.vouchers) == 0 || !b.shelf.open() {
		return
	}
	for _, v := range b.vouchers {
		for _, unit := range [...]uint64{volume, packet.BlockSize} {
			for _, saved := range b.shelf.lists {
				id, l := listID{v, unit, saved.From / unit}, decodeList(saved.Sums)
				if sum, known := b.sumOf(id); known && id.span() == saved.Span && l.isOf(saved.Span, sum) {
					b.lists[saved.Span] = l
				}
			}
		}
	}
}
