package vfs

import (
	"maps"
	"slices"
	"sync"
	"unique"
)

const pageSize = 4096

type page = [pageSize]byte

var sparePages = sync.Pool{New: func() any { return new(page) }}

// image is the bytes of a sparse file. A page is private until a write reaches its last byte, as
// appending does, and is then interned: every image with that content shares one copy.
type image struct {
	size    int64
	shared  []unique.Handle[string] // by page; zero for a hole or a private page
	private map[int64]*page
	pages   int64 // allocated, of either kind
}

func (m *image) isShared(index int64) bool {
	return index < int64(len(m.shared)) && m.shared[index] != unique.Handle[string]{}
}

func (m *image) allocated(index int64) bool { return m.isShared(index) || m.private[index] != nil }

// read fills into from offset, as far as the file goes, and returns how much that was.
func (m *image) read(into []byte, offset int64) int {
	into = into[:max(0, min(int64(len(into)), m.size-offset))]
	for rest := into; len(rest) > 0; {
		index, within := offset/pageSize, offset%pageSize
		part := rest[:min(int64(len(rest)), pageSize-within)]
		if m.isShared(index) {
			copy(part, m.shared[index].Value()[within:])
		} else if own := m.private[index]; own != nil {
			copy(part, own[within:])
		} else {
			clear(part)
		}
		rest, offset = rest[len(part):], offset+int64(len(part))
	}
	return len(into)
}

func (m *image) write(data []byte, offset int64) {
	for len(data) > 0 {
		index, within := offset/pageSize, offset%pageSize
		part := data[:min(int64(len(data)), pageSize-within)]
		if len(part) == pageSize {
			m.share(index, part)
		} else {
			own := m.own(index)
			copy(own[within:], part)
			if within+int64(len(part)) == pageSize {
				m.share(index, own[:])
			}
		}
		data, offset = data[len(part):], offset+int64(len(part))
		m.size = max(m.size, offset)
	}
}

func (m *image) share(index int64, content []byte) {
	handle := unique.Make(string(content))
	m.free(index)
	for int64(len(m.shared)) <= index {
		m.shared = append(m.shared, unique.Handle[string]{})
	}
	m.shared[index] = handle
	m.pages++
}

// own returns a page that only this image sees.
func (m *image) own(index int64) *page {
	if own := m.private[index]; own != nil {
		return own
	}
	own := sparePages.Get().(*page)
	if m.isShared(index) {
		copy(own[:], m.shared[index].Value())
		m.free(index)
	} else {
		clear(own[:])
	}
	if m.private == nil {
		m.private = map[int64]*page{}
	}
	m.private[index] = own
	m.pages++
	return own
}

func (m *image) free(index int64) {
	if m.isShared(index) {
		m.shared[index] = unique.Handle[string]{}
		m.pages--
	} else if own := m.private[index]; own != nil {
		delete(m.private, index)
		sparePages.Put(own)
		m.pages--
	}
}

func (m *image) truncate(size int64) {
	if size < m.size {
		for index := (size + pageSize - 1) / pageSize; index*pageSize < m.size; index++ {
			m.free(index)
		}
		if index, within := size/pageSize, size%pageSize; within > 0 && m.allocated(index) {
			clear(m.own(index)[within:])
		}
	}
	m.size = size
}

func (m *image) clone() image {
	twin := image{size: m.size, shared: slices.Clone(m.shared), private: maps.Clone(m.private), pages: m.pages}
	for index, own := range twin.private {
		twin.private[index] = new(*own)
	}
	return twin
}
