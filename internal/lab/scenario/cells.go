package scenario

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// MaxCells is the most cells in a scenario.
const MaxCells = 1000

// Cell is some nodes on one shared channel, as round an access point. Every frame between two of them passes it.
type Cell struct {
	Nodes []int // in order
	Channel
	Group Group
}

// Group is how a cell carries a group frame, which is sent once for all its nodes in reach.
type Group struct {
	PPS  float64       // full frames a second if the channel carried nothing else, or 0 if it drops them all
	Loss float64       // the share that each node misses, by its own draw
	Hold time.Duration // they wait for the next multiple of this, as for an access point's beacon
	Deaf []int         // the nodes that hear none, in order
}

// Has reports whether the node is in the cell.
func (c *Cell) Has(node int) bool {
	_, found := slices.BinarySearch(c.Nodes, node)
	return found
}

// Hears reports whether group frames can reach a node of the cell.
func (c *Cell) Hears(node int) bool {
	_, deaf := slices.BinarySearch(c.Group.Deaf, node)
	return !deaf && c.Group.PPS > 0 && c.Group.Loss < 1
}

// AllCells is the scenario's cells, or its radio's channel as one cell of all the nodes.
func (s *Scenario) AllCells() []Cell {
	if !s.Radio.Shared() {
		return s.Cells
	}
	whole := Cell{Channel: s.Radio.Channel, Group: Group{PPS: s.Radio.Channel.PPS, Loss: s.Radio.Loss}}
	for node := range s.Nodes {
		whole.Nodes = append(whole.Nodes, node)
	}
	return []Cell{whole}
}

func readChannel(v value) Channel {
	return Channel{PPS: v.required("pps").number(0, 1, MaxPPS), Queue: v.key("queue").whole(100, 1, MaxQueue), Uplinks: v.key("uplinks").truth(false)}
}

func (s *Scenario) readCells(v value) {
	items := v.list("a cell")
	if len(items) > 0 && s.Radio.Shared() {
		v.fail("cells cannot be given with radio.channel, which is one cell of all the nodes")
	} else if len(items) > MaxCells {
		v.fail("there are %d cells, and the most is %d", len(items), MaxCells)
	}
	shared := map[[2]int32]bool{}
	for _, item := range items {
		cell := s.readCell(item)
		if size := len(cell.Nodes); size < 2 {
			item.fail("a cell needs at least two nodes")
		} else if len(shared)+size*(size-1)/2 > MaxPairs {
			item.fail("the cells have more than %d pairs of nodes", MaxPairs)
		}
		if !item.present() {
			return // a mistake has been found
		}
		for i, b := range cell.Nodes {
			for _, a := range cell.Nodes[:i] {
				pair := [2]int32{int32(a), int32(b)}
				if shared[pair] {
					item.fail("%s and %s share two cells; two cells may have only one node in common", s.NameOf(a), s.NameOf(b))
				}
				shared[pair] = true
			}
		}
		s.Cells = append(s.Cells, cell)
	}
}

func (s *Scenario) readCell(v value) Cell {
	v.allow("nodes", "pps", "queue", "group")
	cell, group := Cell{Nodes: s.readNodes(v.required("nodes")), Channel: readChannel(v)}, v.key("group")
	group.allow("pps", "loss", "hold", "deaf")
	cell.Group = Group{
		PPS: cell.PPS, Loss: group.key("loss").number(s.Radio.Loss, 0, 1), Hold: group.key("hold").duration(0), Deaf: s.readNodes(group.key("deaf")),
	}
	if pps := group.key("pps"); pps.present() {
		cell.Group.PPS = pps.rate()
	}
	for _, node := range cell.Group.Deaf {
		if !cell.Has(node) {
			group.key("deaf").fail("%s is listed as deaf, but is not in this cell", s.NameOf(node))
		}
	}
	return cell
}

func (s *Scenario) encodeCells(out io.Writer, node func(int) string) {
	if len(s.Cells) > 0 {
		fmt.Fprintln(out, "cells:")
	}
	for _, c := range s.Cells {
		fmt.Fprintf(out, "  - {nodes: %s, pps: %s, queue: %d,\n     group: {pps: %s, loss: %v, hold: %v, deaf: %s}}\n",
			flowList(c.Nodes, node), decimal(c.PPS), c.Queue, decimal(c.Group.PPS), c.Group.Loss, c.Group.Hold, flowList(c.Group.Deaf, node))
	}
}
