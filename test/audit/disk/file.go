package disk

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

// pageSize is what a power cut keeps or loses as one. It is a sector, so that most writes can be torn.
const pageSize = 512

type page = [pageSize]byte

// content is a sparse file. A page that two contents share is never changed.
type content struct {
	pages map[int64]*page
	size  int64
	// survivors are pages that a power cut made durable, with no sync to show them to the observer.
	// tears are those that it lost, until they are synced again.
	survivors, tears []int64
}

func (c content) clone() content {
	pages := make(map[int64]*page, len(c.pages))
	maps.Copy(pages, c.pages)
	return content{pages, c.size, slices.Clone(c.survivors), slices.Clone(c.tears)}
}

func (c content) read(into []byte, offset int64) []byte {
	into = into[:max(0, min(int64(len(into)), c.size-offset))]
	clear(into)
	for done := int64(0); done < int64(len(into)); done += pageSize - (offset+done)%pageSize {
		if p := c.pages[(offset+done)/pageSize]; p != nil {
			copy(into[done:], p[(offset+done)%pageSize:])
		}
	}
	return into
}

// detach gives c its own copy of a page.
func (c content) detach(index int64) *page {
	own := new(page)
	if shared := c.pages[index]; shared != nil {
		*own = *shared
	}
	c.pages[index] = own
	return own
}

// file is what a program sees, and what would survive a power cut.
type file struct {
	cached, synced content
	dirty          map[int64]bool
}

func newFile(c content) *file {
	return &file{cached: c.clone(), synced: c.clone(), dirty: map[int64]bool{}}
}

func (f *file) soil(index int64) *page {
	if f.dirty[index] {
		return f.cached.pages[index]
	}
	f.dirty[index] = true
	return f.cached.detach(index)
}

func (f *file) write(data []byte, offset int64) {
	for len(data) > 0 {
		n := copy(f.soil(offset / pageSize)[offset%pageSize:], data)
		data, offset = data[n:], offset+int64(n)
	}
	f.cached.size = max(f.cached.size, offset)
}

func (f *file) truncate(size int64) {
	for index := size / pageSize; index*pageSize < f.cached.size; index++ {
		if f.cached.pages[index] != nil {
			clear(f.soil(index)[max(0, size-index*pageSize):])
		}
	}
	f.cached.size = size
}

// flush is the writes that one sync covers: those made before it began.
type flush struct {
	pages map[int64]*page
	size  int64
}

// beginSync marks the dirty pages clean. If the sync then fails they stay readable and are never written, as on Linux.
func (f *file) beginSync() flush {
	begun := flush{map[int64]*page{}, f.cached.size}
	for index := range f.dirty {
		begun.pages[index] = f.cached.pages[index]
	}
	clear(f.dirty)
	return begun
}

// endSync makes the pages durable.
func (f *file) endSync(begun flush, observe func(Sector)) {
	maps.Copy(f.synced.pages, begun.pages)
	f.synced.size = begun.size
	f.synced.show(slices.Collect(maps.Keys(begun.pages)), observe)
	f.synced.tears = slices.DeleteFunc(f.synced.tears, func(index int64) bool {
		return begun.pages[index] != nil || index*pageSize >= begun.size
	})
	f.synced.showSurvivors(observe)
}

// showSurvivors keeps back those beyond a tear, or an update would count as held with its middle missing.
func (c *content) showSurvivors(observe func(Sector)) {
	c.survivors = slices.DeleteFunc(c.survivors, func(index int64) bool {
		whole := len(c.tears) == 0 || index < slices.Min(c.tears)
		if whole {
			c.show([]int64{index}, observe)
		}
		return whole
	})
}

// Sector is a page of a file that has just become durable. It is valid only while the observer runs.
type Sector struct {
	file   content
	offset int64
}

// Bytes returns the page, with Margin bytes on either side.
func (s Sector) Bytes() []byte {
	return s.file.read(make([]byte, pageSize+2*Margin), max(0, s.offset-Margin))
}

// Slots takes the file for a row of slots of that size, and returns what is durable of those that the page touches.
func (s Sector) Slots(size int64) (slots [][]byte) {
	for at := s.offset / size * size; at < s.offset+pageSize; at += size {
		slots = append(slots, s.file.read(make([]byte, size), at))
	}
	return slots
}

func (c content) show(pages []int64, observe func(Sector)) {
	for _, index := range pages {
		observe(Sector{c, index * pageSize})
	}
}

// afterPowerCut loses all unsynced writes of half the files. The others keep any subset of their pages.
func (f *file) afterPowerCut(random *rand.Rand) content {
	left := f.synced.clone()
	losesAll := random.IntN(2) == 0
	for _, index := range slices.Sorted(maps.Keys(f.dirty)) {
		if !losesAll && random.IntN(2) == 0 {
			*left.detach(index) = *f.cached.pages[index]
			left.survivors = append(left.survivors, index)
			left.tears = slices.DeleteFunc(left.tears, func(tear int64) bool { return tear == index })
			left.size = max(left.size, min(f.cached.size, (index+1)*pageSize))
		} else if *cmp.Or(left.pages[index], new(page)) != *f.cached.pages[index] {
			left.tears = append(left.tears, index)
		}
	}
	return left
}
