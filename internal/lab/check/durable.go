package check

import (
	"slices"
	"sort"
	"time"
)

// durable: three disks, the post's among them, sync an update before it is acknowledged, and it is not
// lost while a copy should survive. Where disks cannot be seen, only a loss shows a breach.
func (j *judge) durable(lost []*update) (found breaches) {
	for _, u := range j.stream.accepted {
		if !j.run.Boxes[0].SeesDisks {
			break
		}
		copies := slices.DeleteFunc(slices.Clone(u.copies), func(c diskCopy) bool { return c.first > u.ack.At })
		if len(copies) < 3 {
			found.add("update %d was acknowledged at %v, when %d disks had synced it", u.ID, u.ack.At, len(copies))
		} else if !slices.ContainsFunc(copies, func(c diskCopy) bool { return c.node == u.ack.Post }) {
			found.add("update %d was acknowledged at %v, before the post's disk had synced it", u.ID, u.ack.At)
		}
	}
	j.checkReportCopies(&found)
	for _, u := range lost {
		found.add("update %d was accepted as number %d at %v and reached nobody, though a copy should survive", u.ID, u.ack.Seq, u.ack.At)
	}
	return found
}

// pastSyncs reports that three disks have the update, and that it awaits no acknowledgement.
func (u *update) pastSyncs(at time.Duration) bool {
	return u.third != never && (u.ack == nil || u.ack.At < at)
}

func (u *update) noteSync(node int, at time.Duration) {
	if i := slices.IndexFunc(u.copies, func(c diskCopy) bool { return c.node == node }); i >= 0 {
		u.copies[i].last = at
	} else if u.copies = append(u.copies, diskCopy{node, at, at}); len(u.copies) == 3 {
		u.third = at
	}
}

// readSyncs finds the disks behind each update.
func (j *judge) readSyncs() {
	open := j.stream.updates // less the first few, once no later sync can matter to them
	for _, sync := range j.run.Syncs {
		for len(open) > 0 && open[0].pastSyncs(sync.At) {
			open = open[1:]
		}
		for _, u := range open[sort.Search(len(open), func(i int) bool { return open[i].ID >= sync.First }):] {
			if u.ID > sync.Last {
				break
			}
			if u.pastSyncs(sync.At) {
				continue
			}
			u.noteSync(sync.Node, sync.At)
		}
	}
}
