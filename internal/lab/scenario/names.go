package scenario

import (
	"fmt"
	"path/filepath"
	"strconv"

	"tidecast/internal/base/site"
	"tidecast/internal/lab/scenario/layout"
	"tidecast/internal/lab/scenario/places"
)

// Place makes the site of named places, of which the first is the post.
func (s *Scenario) Place(all []places.Place) error {
	s.Nodes, s.Names, s.Positions = len(all), nil, nil
	for _, p := range all {
		s.Names, s.Positions = append(s.Names, p.Name), append(s.Positions, all[0].OffsetTo(p))
	}
	if layout.TooDense(s.Positions, s.Radio.Reach()) {
		return layout.ErrTooDense
	}
	return nil
}

// NameOf is what people call a node.
func (s *Scenario) NameOf(node int) string {
	if node < len(s.Names) {
		return s.Names[node]
	}
	return fmt.Sprint("node ", node)
}

// readPlaces takes a path from the scenario's own folder.
func (s *Scenario) readPlaces(top value, folder string) {
	v, stated := top.key("places"), s.Nodes
	path, post := v.text(""), top.key("post").text("")
	if folder == "" {
		v.fail("places needs a scenario that is read from a file")
	}
	if !v.present() {
		return
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(folder, path)
	}
	file, err := places.Read(path, post)
	if err == nil {
		s.Notes, err = file.Notes, s.Place(file.Places)
	}
	if err != nil {
		v.fail("places: %v", err)
	} else if stated != s.Nodes {
		top.key("nodes").fail("there are %d places for %d nodes", s.Nodes, stated)
	}
}

func (s *Scenario) readNames(v value) {
	seen := map[string]bool{}
	for _, item := range v.list("each of names") {
		name := site.CleanName(item.text(""))
		if err := site.CheckName(name); err != nil {
			item.fail("%v", err)
		} else if seen[site.FolderName(name)] {
			item.fail("two nodes are named %q", name)
		}
		s.Names, seen[site.FolderName(name)] = append(s.Names, name), true
	}
	if len(s.Names) != s.Nodes {
		v.fail("there are %d names for %d nodes", len(s.Names), s.Nodes)
	}
}

// node reads a node's number, or its name. A name that is a number goes in quotes.
func (s *Scenario) node(v value) int {
	if s.Names == nil || !v.present() {
		return v.whole(0, 0, s.Nodes-1)
	}
	if s.numbers == nil {
		s.numbers = s.byName()
	}
	named, known := s.numbers[site.FolderName(v.node.Value)]
	if v.node.ShortTag() != "!!str" {
		number := v.whole(0, 0, s.Nodes-1)
		if known && named != number && s.typed {
			v.fail("%s may be node %d, which is %q, or the node named %q: give the name, in quotes", v.node.Value, number, s.NameOf(number), s.Names[named])
		}
		return number
	}
	if !known {
		v.mustBe("a node's name, or a number from 0 to " + strconv.Itoa(s.Nodes-1))
	}
	return named
}

func (s *Scenario) byName() map[string]int {
	numbers := map[string]int{}
	for node, name := range s.Names {
		numbers[site.FolderName(name)] = node
	}
	return numbers
}

// nodeWriter writes a node's number, unless that is a name too.
func (s *Scenario) nodeWriter() func(node int) string {
	numbers := s.byName()
	return func(node int) string {
		if _, taken := numbers[strconv.Itoa(node)]; taken {
			return strconv.Quote(s.Names[node])
		}
		return strconv.Itoa(node)
	}
}
