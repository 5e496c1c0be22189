package scenario

import "slices"

func (s *Scenario) readSpares(v value) {
	for _, item := range v.list("each of spares") {
		node := s.node(item)
		if node == 0 {
			item.fail("node 0 is the post, and cannot also be a spare")
		}
		s.Spares = append(s.Spares, node)
	}
	slices.Sort(s.Spares)
	s.Spares = slices.Compact(s.Spares)
}

// Posts lists in order the nodes that can ever be the post.
func (s *Scenario) Posts() []int {
	posts := append([]int{0}, s.Spares...)
	for _, event := range s.Events {
		if event.Spare != nil {
			posts = append(posts, *event.Spare)
		}
	}
	slices.Sort(posts)
	return slices.Compact(posts)
}

// Claim is the answer of a node that says that it is the post, or that it was and is now fenced.
type Claim struct {
	Node              int
	Term              uint32
	Accepting, Fenced bool
}

// Follower decides where the publisher sends its offers. Like a real client, it knows only what the nodes answer.
// The zero value is at node 0.
type Follower struct {
	Post int
	// The operator has had the publisher leave all terms up to abandoned.
	newest, abandoned uint32
}

// Direct is the operator's word that this node is to be the post.
func (f *Follower) Direct(node int) {
	if node != f.Post {
		f.Post, f.abandoned = node, f.newest
	}
}

// Hear takes the answers to one round of asking every node of Posts, and turns to the one that accepts in the highest term.
func (f *Follower) Hear(claims []Claim) {
	var best Claim
	if i := slices.IndexFunc(claims, func(c Claim) bool { return c.Node == f.Post }); i >= 0 {
		best = claims[i]
	}
	if best.Fenced { // the operator's choice has lost
		f.abandoned = 0
	}
	for _, c := range claims {
		f.newest = max(f.newest, c.Term)
		if c.Accepting && c.Term > f.abandoned && (c.Term > best.Term || c.Term == best.Term && !best.Accepting) {
			best, f.Post = c, c.Node
		}
	}
}
