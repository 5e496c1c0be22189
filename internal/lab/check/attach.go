package check

import (
	"slices"

	"tidecast/internal/base/flow"
)

// attachable lists the nodes with a path to root over pairs in reach, less those that the slot limit
// leaves no way to attach. Deciding that is NP-hard, so a group is left out only on proof: the nodes
// that it could link to need, between them, all their slots to keep the attached nodes attached.
func attachable(reach, held *flow.Graph, root, nodes, slots int) []int {
	attached, inReach := held.Component(root, nil), reach.Component(root, nil)
	if len(attached) == len(inReach) {
		return inReach
	}
	inside := make([]bool, nodes)
	for _, node := range attached {
		inside[node] = true
	}
	members, grouped := slices.Clone(attached), slices.Clone(inside)
	for _, start := range inReach {
		if grouped[start] {
			continue
		}
		group := reach.Component(start, inside)
		var doors []int
		for _, node := range group {
			grouped[node] = true
			for peer := range reach.Neighbours(node) {
				if inside[peer] {
					doors = append(doors, peer)
				}
			}
		}
		slices.Sort(doors)
		doors = slices.Compact(doors)
		hasRoom := func(door int) bool { return held.Degree(door) < slots }
		// Full doors have one to spare only if the group stands between two of them, which takes two slots.
		if slices.ContainsFunc(doors, hasRoom) || slots > 1 && slotsNeeded(reach, inside, doors) < slots*len(doors) {
			members = append(members, group...)
		}
	}
	return members
}

// slotsNeeded is the fewest of the doors' slots that any choice of links needs to join the nodes inside.
// The doors and the parts left without them must form a tree, and each of its links has an end at a door.
func slotsNeeded(reach *flow.Graph, inside []bool, doors []int) int {
	skip := make([]bool, len(inside))
	for node := range skip {
		skip[node] = !inside[node]
	}
	for _, door := range doors {
		skip[door] = true
	}
	parts := 0
	for start := range skip {
		if !skip[start] {
			parts++
			for _, node := range reach.Component(start, skip) {
				skip[node] = true
			}
		}
	}
	return parts + len(doors) - 1
}
