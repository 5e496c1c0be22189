package warm

import (
	"math/bits"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Plan says which fields of each type are busy. All of any other type is, but for long arrays and what it points to.
type Plan struct {
	// Fields has words for a type's name, such as "core.port":
	//
	//	a.b    that field
	//	a>     that field, and what it points to; of a long slice, only the start
	//	a@b    of the ring a, the elements from index b on; a@b/64 divides that
	//	a@     of the slice a, the room after its end
	//	*      all the other fields
	//	-a     but not that one
	Fields map[string]string

	shapes sync.Map // by reflect.Type
	misses sync.Map // words
}

// Stale lists the types that no survey has met, and the words that named no field.
func (p *Plan) Stale() (stale []string) {
	met := map[string]bool{}
	for t := range p.shapes.Range {
		met[t.(reflect.Type).String()] = true
	}
	for name := range p.Fields {
		if !met[name] {
			stale = append(stale, name)
		}
	}
	for word := range p.misses.Range {
		stale = append(stale, word.(string))
	}
	return stale
}

// shape is the busy part of a type, by offsets.
type shape struct {
	stretches  stretches
	references []place
	cursors    []ring
}

type ring struct {
	elements, index place
	shift           int
}

type place struct {
	offset uintptr
	of     reflect.Type
}

func (p *Plan) shapeOf(t reflect.Type) *shape {
	if known, ok := p.shapes.Load(t); ok {
		return known.(*shape)
	}
	s := new(shape)
	switch t.Kind() {
	case reflect.Struct:
		p.addFields(s, t)
	case reflect.Array:
		for i := 0; i < t.Len() && t.Len() <= shortCount(t.Elem()); i++ {
			p.add(s, place{uintptr(i) * t.Elem().Size(), t.Elem()})
		}
	default:
		s.stretches.extend(stretch{0, t.Size()})
	}
	p.shapes.Store(t, s)
	return s
}

func (p *Plan) addFields(s *shape, t reflect.Type) {
	words := strings.Fields(p.Fields[t.String()])
	for field := range t.Fields() {
		if (len(words) == 0 || slices.Contains(words, "*")) && !slices.Contains(words, "-"+field.Name) {
			p.add(s, place{field.Offset, field.Type})
		}
	}
	for _, word := range words {
		path, index, moves := strings.Cut(strings.Trim(word, "*->"), "@")
		field := p.find(t, path)
		if field.of == nil || word[0] == '-' {
			continue
		}
		if p.add(s, field); moves {
			index, divisor, _ := strings.Cut(index, "/")
			by, _ := strconv.Atoi(divisor)
			s.cursors = append(s.cursors, ring{field, p.find(t, index), bits.Len(uint(by) >> 1)})
		} else if strings.HasSuffix(word, ">") {
			s.references = append(s.references, field)
		}
	}
}

// find returns the zero place for a path that is empty or leads to no field.
func (p *Plan) find(t reflect.Type, path string) place {
	if path == "" {
		return place{}
	}
	at := place{0, t}
	for name := range strings.SplitSeq(path, ".") {
		var next place
		for i := 0; at.of.Kind() == reflect.Struct && i < at.of.NumField(); i++ {
			if field := at.of.Field(i); field.Name == name {
				next = place{at.offset + field.Offset, field.Type}
			}
		}
		if at = next; at.of == nil {
			p.misses.Store(t.String()+"."+path, true)
			break
		}
	}
	return at
}

func (p *Plan) add(s *shape, at place) {
	part, moved := p.shapeOf(at.of), func(inner place) place { return place{at.offset + inner.offset, inner.of} }
	for _, inner := range part.stretches {
		s.stretches.extend(stretch{at.offset + inner.from, at.offset + inner.to})
	}
	for _, inner := range part.references {
		s.references = append(s.references, moved(inner))
	}
	for _, inner := range part.cursors {
		s.cursors = append(s.cursors, ring{moved(inner.elements), moved(inner.index), inner.shift})
	}
}

// shortCount is how many elements fill a few lines, or else one to each of a node's links.
func shortCount(element reflect.Type) int { return max(8, int(4*lineBytes/max(element.Size(), 1))) }
