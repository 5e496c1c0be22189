// Package warm fetches the busy parts of an object, and of what it points to, into the processor's cache ahead of their use.
//
// A large simulation comes back to each node after hundreds of others, and finds none of it cached. Code that follows
// pointers waits for one line of memory at a time, though the processor could fetch dozens while it does something else.
package warm

import "unsafe"

const (
	lineBytes = 64
	// freeLines is about how many lines a processor fetches at once. Asking for more holds it up.
	freeLines = 16
)

// Footprint is some lines of memory. One that is out of date only helps less, but keeps its objects alive.
type Footprint struct {
	origin  uintptr
	batches []batch // the cursors' lines come first
	cursors []cursor
}

// batch is lines, counted from an origin.
type batch [freeLines]int32

// cursor is a busy place that moves through a slice or an array.
type cursor struct {
	slice *[]byte // of any element; nil for an array
	index *uint64 // into a ring whose length is a power of two, or nil for the slice's end
	// These are an array's.
	start  uintptr
	length uint32

	size         uint16 // of an element
	shift, lines uint8
}

func (f *Footprint) lineOf(address uintptr) int32 { return int32(int64(address-f.origin) >> 6) }

// IsEmpty is true of the zero value.
func (f *Footprint) IsEmpty() bool { return len(f.batches) == 0 }

// Aim follows the cursors. That is cheapest just after the object's use.
func (f *Footprint) Aim() {
	at := uint(0)
	for i := range f.cursors {
		c := &f.cursors[i]
		start, place := c.start, uintptr(c.length)
		if c.slice != nil {
			start, place = uintptr(unsafe.Pointer(unsafe.SliceData(*c.slice))), uintptr(len(*c.slice))
		}
		if c.index != nil {
			place = uintptr(*c.index>>(c.shift&63)) & (max(place, 1) - 1)
		}
		line := f.lineOf(start + place*uintptr(c.size))
		for end := at + uint(c.lines); at < end; at, line = at+1, line+1 {
			f.batches[at/freeLines][at%freeLines] = line
		}
	}
}

// Fetching is what is left to fetch of a footprint.
type Fetching struct {
	origin  uintptr
	batches []batch
}

// Begin starts to fetch the footprint's own lists.
func (f *Footprint) Begin() Fetching {
	Slice(f.batches)
	Slice(f.cursors)
	return Fetching{f.origin, f.batches}
}

// Some starts to fetch as many lines as cost no wait, and reports whether any were left.
func (f *Fetching) Some() bool {
	if len(f.batches) == 0 {
		return false
	}
	fetch(f.origin, &f.batches[0])
	f.batches = f.batches[1:]
	return true
}

// Slice starts to fetch a slice's elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		from := uintptr(unsafe.Pointer(&s[0]))
		fetchRange(from, from+uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// One starts to fetch a value.
func One[T any](value *T) { Slice(unsafe.Slice(value, 1)) }
