package wire

import (
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/base/tagged"
)

// A pulse lists them under observersTag, each as twice its number, with isNeeded.
const observersTag, isNeeded = 3, 1

// Observers is the post's word on whom it does not wait for. It goes with every stamp, so no tablet has to keep or fetch it.
type Observers struct {
	IDs []site.ID // up to site.MaxObservers
	// Needed are those that it waits for all the same: each that is some tablet's only way, or one of the post's only two other disks.
	Needed []site.ID
}

// Has reports whether a member is one.
func (o Observers) Has(id site.ID) bool { return slices.Contains(o.IDs, id) }

// Excuse reports that the post is not to wait for a member.
func (o Observers) Excuse(id site.ID) bool { return o.Has(id) && !slices.Contains(o.Needed, id) }

// Excused lists those.
func (o Observers) Excused() []site.ID {
	return slices.DeleteFunc(slices.Clone(o.IDs), func(id site.ID) bool { return !o.Excuse(id) })
}

// WithObservers adds nothing if there are none.
func (a Added) WithObservers(o Observers) Added {
	var ids []byte
	for _, id := range o.IDs {
		number := uint64(id) << 1
		if !o.Excuse(id) {
			number |= isNeeded
		}
		ids = appendNumbers(ids, number)
	}
	return Added(tagged.AppendBytes([]byte(a), observersTag, ids))
}

// Observers reads what WithObservers wrote, up to any that is malformed.
func (a Added) Observers() (o Observers) {
	for r := NewReader(a.Field(observersTag).Bytes); r.Len() > 0 && len(o.IDs) < site.MaxObservers; {
		number := r.Uvarint()
		if !r.OK() || number>>1 >= site.MaxMembers {
			break
		}
		id := site.ID(number >> 1)
		if o.IDs = append(o.IDs, id); number&isNeeded != 0 {
			o.Needed = append(o.Needed, id)
		}
	}
	return o
}
