package cases

import (
	"time"
)

var cursorCases = []Case{
	{"cursor-from-a-missed-restart", cursorFromAMissedRestart},
	{"cursor-on-an-empty-disk", cursorOnAnEmptyDisk},
	{"cursor-on-an-old-disk", cursorOnAnOldDisk},
	{"notice-then-an-old-disk", noticeThenAnOldDisk},
}

// moveTo takes a reader's cursor, and all that it has read, to another node.
func (r *reader) moveTo(i int) *reader {
	r.stop()
	return r.site.resume(i, "1", r.now())
}

// outwaits needs a reader whose node is out of reach to be told nothing, for longer than any node waits for news. After
// the heal it must go on from where it was.
func (s *site) outwaits(r *reader) {
	s.sleep(15 * time.Second)
	s.heal()
	s.publish(post, "last")
	v := r.awaitStream(s.whole(s.all()...).updates)
	expect(v.branches == 0, "with no branch, the reader at node %d got %d notices of one", r.node, v.branches)
}

// secondTerm has tablet 3 miss a restart of the post, or not, and returns a reader that is in the new term.
func (s *site) secondTerm(reached ...int) *reader {
	s.split(reached)
	s.stop(post)
	s.start(post)
	s.promote(post)
	s.publish(post, "second")
	r := s.follow(reached[len(reached)-1], "1")
	r.awaitUpdate("second")
	s.split(west)
	return r
}

func cursorFromAMissedRestart(s *site) {
	s.open(3)
	s.outwaits(s.secondTerm(west...).moveTo(3))
}

func cursorOnAnEmptyDisk(s *site) {
	s.open(3)
	r := s.secondTerm(s.all()...)
	s.wipe(3)
	s.start(3)
	s.outwaits(r)
}

func cursorOnAnOldDisk(s *site) {
	s.open(3)
	s.stop(3)
	backup := s.keep(3)
	s.start(3)
	r := s.secondTerm(s.all()...)
	s.kill(3)
	s.nodes[3].folder = backup
	s.start(3)
	s.outwaits(r)
}

// noticeThenAnOldDisk rolls a tablet back to its stranded branch, just after its reader has undone that. The new term has
// no update yet, so only the notice can have named it.
func noticeThenAnOldDisk(s *site) {
	s.fork()
	r := s.follow(1, "1")
	s.publish(post, series("west", 100)...)
	r.awaitUpdate("west-100")
	s.stop(1)
	backup := s.keep(1)
	s.kill(post, spare)
	s.split([]int{1, 4})
	s.start(1)
	r.await(func(v view) string { return unless(v.branches == 1, "has had no notice") })
	s.kill(1)
	s.split(east)
	s.nodes[1].folder = backup
	s.start(1)
	s.sleep(10 * time.Second)
	expect(!r.now().has("west-1"), "a reader that had undone a branch was given it again: %v", r.now())
	s.heal()
	s.start(spare)
	r.awaitStream(s.whole(spare, 1).updates)
}
