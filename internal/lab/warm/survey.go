package warm

import (
	"reflect"
	"slices"
	"unsafe"
)

// survey finds a Footprint.
type survey struct {
	*Plan
	found   stretches
	cursors []cursor
	moving  int // their lines
	seen    []unsafe.Pointer
}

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

// Survey returns the footprint of what root points to, in the memory of an old one. Nothing that the plan leads to may be changing.
func (p *Plan) Survey(root any, old Footprint) Footprint {
	s, start := survey{Plan: p, found: make(stretches, 0, 256)}, reflect.ValueOf(root)
	s.follow(start)
	f := Footprint{origin: start.Pointer() &^ (lineBytes - 1), batches: old.batches[:0], cursors: append(old.cursors[:0], s.cursors...)}
	fixed := make([]int32, 0, 3*len(s.found))
	for _, part := range s.found {
		for line := part.from &^ (lineBytes - 1); line < part.to; line += lineBytes {
			fixed = append(fixed, f.lineOf(line))
		}
	}
	slices.Sort(fixed)
	lines := append(make([]int32, s.moving), slices.Compact(fixed)...)
	for some := range slices.Chunk(lines, freeLines) {
		f.batches = append(f.batches, batch{})
		copy(f.batches[len(f.batches)-1][:], some)
	}
	f.Aim()
	return f
}

func (s *survey) follow(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Interface:
		s.follow(v.Elem())
	case kind == reflect.Array:
		for i := range v.Len() {
			s.follow(v.Index(i))
		}
	case kind == reflect.Pointer && !v.IsNil() && !slices.Contains(s.seen, v.UnsafePointer()):
		s.seen = append(s.seen, v.UnsafePointer())
		s.include(v.UnsafePointer(), s.shapeOf(v.Type().Elem()))
	case kind == reflect.Slice && v.Cap() > 0:
		of := v.Type().Elem()
		s.found.extend(stretch{v.Pointer(), v.Pointer() + min(uintptr(v.Cap())*of.Size(), 2*lineBytes)}) // its length may change
		for i := 0; i < min(v.Len(), shortCount(of)) && of.Size() > 1; i++ {
			s.include(v.Index(i).Addr().UnsafePointer(), s.shapeOf(of))
			s.follow(v.Index(i))
		}
	}
}

func (s *survey) include(at unsafe.Pointer, busy *shape) {
	for _, part := range busy.stretches {
		s.found.extend(stretch{uintptr(at) + part.from, uintptr(at) + part.to})
	}
	for _, r := range busy.cursors {
		s.addCursor(at, r)
	}
	for _, r := range busy.references {
		s.follow(reflect.NewAt(r.of, unsafe.Add(at, r.offset)).Elem())
	}
}

func (s *survey) addCursor(at unsafe.Pointer, r ring) {
	const busyElements = 3
	elements, size := unsafe.Add(at, r.elements.offset), r.elements.of.Elem().Size()
	c := cursor{size: uint16(size), shift: uint8(r.shift), lines: uint8(1 + busyElements*size/lineBytes)}
	if r.elements.of.Kind() == reflect.Array {
		c.start, c.length = uintptr(elements), uint32(r.elements.of.Len())
	} else if c.slice = (*[]byte)(elements); cap(*c.slice) == 0 {
		return
	}
	if r.index.of != nil && r.index.of.Size() == unsafe.Sizeof(*c.index) {
		c.index = (*uint64)(unsafe.Add(at, r.index.offset))
	}
	s.cursors, s.moving = append(s.cursors, c), s.moving+int(c.lines)
}
