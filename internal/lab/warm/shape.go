package warm

import (
	"reflect"
	"sync"
)

// shape is the part of a type that is worth fetching, and the references in that part, by their offsets.
type shape struct {
	stretches  stretches
	references []reference
}

type reference struct {
	offset uintptr
	of     reflect.Type
}

var shapes sync.Map // by reflect.Type

func shapeOf(t reflect.Type) *shape {
	if known, ok := shapes.Load(t); ok {
		return known.(*shape)
	}
	s := new(shape)
	s.add(t, 0)
	shapes.Store(t, s)
	return s
}

func (s *shape) add(t reflect.Type, offset uintptr) {
	switch t.Kind() {
	case reflect.Struct:
		for field := range t.Fields() {
			s.add(field.Type, offset+field.Offset)
		}
	case reflect.Array:
		for i := 0; i < t.Len() && isShort(t.Elem(), t.Len()); i++ {
			s.add(t.Elem(), offset+uintptr(i)*t.Elem().Size())
		}
	case reflect.Interface, reflect.Pointer, reflect.Slice:
		if t.Kind() != reflect.Slice || t.Elem().Size() > 1 { // bytes are keys, and other things that are seldom read
			s.references = append(s.references, reference{offset, t})
		}
		fallthrough
	default:
		s.stretches.extend(stretch{offset, offset + t.Size()})
	}
}

// isShort holds for a few lines, and for one element to each of a node's links.
func isShort(element reflect.Type, count int) bool {
	return count <= 8 || uintptr(count)*element.Size() <= 4*lineBytes
}
