package keep

import (
	"cmp"
	"maps"
	"slices"

	"tidecast/internal/base/site"
)

// Met says that a member has run, and so has a disk.
func (k *Keeper) Met(id site.ID) {
	if _, met := k.rooms[id]; !met && id != k.own.ID {
		k.rooms[id] = Unlimited
	}
}

// Told gives the room of a member that was met, for all segments.
func (k *Keeper) Told(id site.ID, room uint32) {
	k.rooms[id] = Self{Room: max(room, Recent)}.oldRoom()
}

// HeardOf gives what another's Roomiest gave. A member's own word counts for more.
func (k *Keeper) HeardOf(id site.ID, room uint32) {
	if _, met := k.rooms[id]; !met && id != k.own.ID && len(k.rooms) < mostHeard {
		k.rooms[id] = room
	}
}

// Roomiest is the member that has told of most room, if that is more than this node's own for all segments. Else room is 0.
// It leaves out those that answer the roll, which tells everyone.
func (k *Keeper) Roomiest(own uint32) (roomiest site.ID, room uint32) {
	for id, r := range k.rooms {
		if r != Unlimited && !k.hears(id) && r > (Self{Room: own}).oldRoom() && (r > room || r == room && id < roomiest) {
			roomiest, room = id, r
		}
	}
	return roomiest, room
}

// Returns says that a former post is back.
func (k *Keeper) Returns(id site.ID) {
	if k.Met(id); !slices.Contains(k.returned, id) {
		k.returned = append(k.returned, id)
	}
}

// Leads undoes Returns.
func (k *Keeper) Leads(post site.ID) {
	k.returned = slices.DeleteFunc(k.returned, func(id site.ID) bool { return id == post })
}

// Returned lists the former posts that have answered or stood by since they last led.
func (k *Keeper) Returned() []site.ID { return slices.Clone(k.returned) }

// isReplaced reports that a member has been the post, and has not answered since.
func (k *Keeper) isReplaced(id site.ID) bool {
	return slices.Contains(k.self.Posts, id) && !slices.Contains(k.returned, id)
}

// IsFull reports that a post or spare answers that it has no more room.
func (k *Keeper) IsFull(id site.ID) bool {
	return slices.ContainsFunc(k.answers, func(a answer) bool { return a.ID == id && a.Room != Unlimited })
}

func (k *Keeper) isObserver(id site.ID) bool { return slices.Contains(k.self.Observers, id) }

// ForgetMet undoes the Met of each member but those to keep.
func (k *Keeper) ForgetMet(keeps func(site.ID) bool) {
	maps.DeleteFunc(k.rooms, func(id site.ID, _ uint32) bool { return !keeps(id) })
}

// mostSaved is enough: if that many roomy members answer, the site has room for two copies without any other.
const mostSaved = 8

// Meetings is what a restart must keep, which is the roomiest.
func (k *Keeper) Meetings() map[site.ID]uint32 {
	ids := slices.SortedFunc(maps.Keys(k.rooms), func(a, b site.ID) int { return cmp.Or(cmp.Compare(k.rooms[b], k.rooms[a]), cmp.Compare(a, b)) })
	rooms := map[site.ID]uint32{}
	for _, id := range ids[:min(len(ids), mostSaved)] {
		rooms[id] = k.rooms[id]
	}
	return rooms
}

// Remember takes what Meetings and Returned gave.
func (k *Keeper) Remember(rooms map[site.ID]uint32, returned []site.ID) *Keeper {
	k.returned = slices.Clone(returned)
	maps.Copy(k.rooms, rooms)
	return k
}

// silent lists the members that were met and do not answer, unless they are known to lack room for so many segments.
// Where the roll is full, silence means only that others are roomier.
func (k *Keeper) silent(old uint32) (ids []site.ID) {
	if len(k.answers) >= maxAnswers-1 {
		return nil
	}
	for id, room := range k.rooms {
		if room >= old && !k.hears(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
