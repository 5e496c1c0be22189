package coded

import "tidecast/internal/protocol/schedule/mix"

// headSlack is the seconds by which data may outrun word of the post's head.
const headSlack = 3

// premature reports that the post cannot have made a block yet. A symbol forged for it would spread, lie in wait,
// and stall the mesh long after its forger had gone. A head that the window itself has passed is stale, and says nothing.
// The post knows exactly, and takes symbols only for a block that it has lost part of.
func (s *Scheduler) premature(win *window, index uint64) bool {
	if s.View.Post {
		return s.Store.Missing(index*mix.Size) >= s.View.Head
	}
	horizon := s.View.Head + mix.Size + uint64(headSlack*s.View.Pace)
	return win.next <= horizon && horizon < index*mix.Size
}
