package main

import (
	"slices"
	"sync"
)

// cores hands out cores to the largest waiting run first, so that no long one is left to run alone at the end.
type cores struct {
	changed *sync.Cond
	free    int
	waiting []int // the runs' nodes
}

func newCores(count int) *cores { return &cores{changed: sync.NewCond(new(sync.Mutex)), free: count} }

func (c *cores) take(count, nodes int) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.waiting = append(c.waiting, nodes)
	for c.free < count || nodes < slices.Max(c.waiting) {
		c.changed.Wait()
	}
	at := slices.Index(c.waiting, nodes)
	c.free, c.waiting = c.free-count, slices.Delete(c.waiting, at, at+1)
	c.changed.Broadcast()
}

func (c *cores) giveBack(count int) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.free += count
	c.changed.Broadcast()
}
