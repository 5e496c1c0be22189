package warm

import (
	"reflect"
	"slices"
	"unsafe"
)

// Survey finds a Footprint. The zero value is ready.
type Survey struct{ found stretches }

type stretch struct{ from, to uintptr }

type stretches []stretch

func (all *stretches) extend(s stretch) {
	const mostPadding = 7
	if last := len(*all) - 1; last >= 0 && (*all)[last].to <= s.from && s.from <= (*all)[last].to+mostPadding {
		(*all)[last].to = s.to
	} else if s.from < s.to {
		*all = append(*all, s)
	}
}

// Add includes what root points to, and what lies up to depth pointers beyond that, but goes through nothing that is already included.
// It leaves out long arrays and slices, of which one step uses little. Nothing within that depth may be changing.
func (s *Survey) Add(root any, depth int) { s.follow(reflect.ValueOf(root), depth) }

func (s *Survey) follow(v reflect.Value, depth int) {
	switch kind := v.Kind(); {
	case kind == reflect.Interface:
		s.follow(v.Elem(), depth)
	case kind == reflect.Pointer && depth >= 0 && !v.IsNil():
		s.include(v.UnsafePointer(), v.Type().Elem(), 1, depth-1)
	case kind == reflect.Slice && v.Len() > 0 && isShort(v.Type().Elem(), v.Len()):
		s.include(v.UnsafePointer(), v.Type().Elem(), v.Len(), depth)
	}
}

func (s *Survey) include(first unsafe.Pointer, of reflect.Type, count, depth int) {
	at := uintptr(first)
	if slices.ContainsFunc(s.found, func(known stretch) bool { return known.from <= at && at < known.to }) {
		return
	}
	shape := shapeOf(of)
	for range count {
		for _, part := range shape.stretches {
			s.found.extend(stretch{at + part.from, at + part.to})
		}
		at += of.Size()
	}
	for i := range uintptr(count) {
		for _, r := range shape.references {
			s.follow(reflect.NewAt(r.of, unsafe.Add(first, i*of.Size()+r.offset)).Elem(), depth)
		}
	}
}

// Take returns all that was added, in place of an old footprint, and starts afresh.
func (s *Survey) Take(old Footprint) Footprint {
	var lines []uintptr
	for _, part := range s.found {
		for line := part.from &^ (lineBytes - 1); line < part.to; line += lineBytes {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	for lines = slices.Compact(lines); len(lines)%freeLines != 0; {
		lines = append(lines, lines[0])
	}
	f := old[:0]
	for some := range slices.Chunk(lines, freeLines) {
		f = append(f, [freeLines]uintptr(some))
	}
	s.found = s.found[:0]
	return f
}
