// Package warm fetches an object, and what it points to, into the processor's cache ahead of its use.
//
// A large simulation comes back to each node after hundreds of others, and finds none of it cached. Code that follows
// pointers waits for one line of memory at a time, though the processor could fetch dozens while it does something else.
package warm

import "unsafe"

const (
	lineBytes = 64
	// freeLines is about how many lines a processor fetches at once. Asking for more holds it up.
	freeLines = 32
)

// Footprint is some lines of memory. It keeps nothing alive and is never read through, so one that is out of date only helps less.
type Footprint [][freeLines]uintptr

// FetchSome starts to fetch as many lines as cost no wait, and returns the rest.
func (f Footprint) FetchSome() Footprint {
	if len(f) == 0 {
		return f
	}
	fetch(&f[0])
	return f[1:]
}

// Slice starts to fetch a slice's elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		from := uintptr(unsafe.Pointer(&s[0]))
		fetchRange(from, from+uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
