//go:build linux

package main

import (
	"errors"
	"fmt"
	"sync"
)

// site is a row of cells.
type site struct {
	hosts    []*host    // the post is first
	channels []*channel // cells and links
	// tree has the cells, and one link from each to the next.
	tree []*channel
}

func (s *site) layOut(dir string, o options, kindOf func([]byte) string) error {
	newChannel := func(name string, a air) *channel {
		c := &channel{air: a, name: name, subnet: byte(len(s.channels)), kindOf: kindOf}
		s.channels = append(s.channels, c)
		return c
	}
	var before *channel
	for number := 1; number <= o.cells; number++ {
		cell := newChannel(fmt.Sprint("cell", number), o.cell)
		for len(s.hosts) <= number*o.tablets {
			if err := s.addHost(dir, cell); err != nil {
				return err
			}
		}
		for i := 0; i < o.links && before != nil; i++ {
			link := newChannel(fmt.Sprintf("link%d-%d", number-1, i+1), o.link)
			tablets := before.ports[len(before.ports)-o.tablets:]
			if err := errors.Join(link.join(tablets[o.links+i].host), link.join(cell.ports[i].host)); err != nil {
				return err
			}
			if i == 0 {
				s.tree = append(s.tree, link)
			}
		}
		s.tree, before = append(s.tree, cell), cell
	}
	return nil
}

func (s *site) addHost(dir string, cell *channel) error {
	name := "post"
	if len(s.hosts) > 0 {
		name = fmt.Sprint("tablet-", len(s.hosts))
	}
	h, err := newHost(dir, name)
	if err != nil {
		return err
	}
	s.hosts = append(s.hosts, h)
	return cell.join(h)
}

// close works side by side, since the kernel takes a while over each card.
func (s *site) close() {
	var all sync.WaitGroup
	for _, h := range s.hosts {
		all.Go(func() {
			h.close()
			for _, p := range h.ports {
				_ = p.wire.Close() // it holds nothing
			}
		})
	}
	all.Wait()
}
