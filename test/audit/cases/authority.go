package cases

import (
	"net/http"
	"os"
	"path/filepath"
	"time"
)

var authorityCases = []Case{
	{"many-promotions", manyPromotions},
	{"bare-promotion", barePromotion},
	{"moved-post-key", movedPostKey},
	{"revoked-out-of-reach", revokedOutOfReach},
	{"revoked-old-post", revokedOldPost},
	{"revoked-acting-post", revokedActingPost},
	{"revocation-lasts", revocationLasts},
	{"shared-number", sharedNumber},
}

// keepsItsTerm needs the post to go on unfenced, after time for news of any other term to reach it.
func (s *site) keepsItsTerm(term uint64, reached ...int) {
	s.sleep(8 * time.Second)
	s.goesOn(reached...)
	got := s.status(post).Term
	expect(got < term+1000, "the post went from term %d to term %d", term, got)
}

func barePromotion(s *site) {
	s.open(3, spare)
	for _, body := range []string{"", "{}", `{"proof":""}`} {
		a := s.request(spare, "POST", "/v1/promote", "", body)
		expect(a.code/100 == 4, "a promotion with no proof is answered with %v", a)
	}
	s.keepsItsTerm(1, spare)
	s.promote(spare)
	s.publish(spare, "promoted")
	s.whole(s.all()...)
}

func movedPostKey(s *site) {
	s.open(4, spare)
	s.revoke(spare, post)
	s.kill(spare, 4)
	for _, name := range []string{"post.key", "roster.key"} {
		check(os.WriteFile(filepath.Join(s.nodes[4].folder, name), must(os.ReadFile(filepath.Join(s.nodes[spare].folder, name))), 0o600))
	}
	if s.launch(4) == nil {
		s.try("", "promote", s.at(4), "--wait", "10s")
		s.barred(4, "its post.key is a revoked spare's")
	}
	s.keepsItsTerm(1, 1, 2)
	s.whole(west...)
}

// revokedOutOfReach has a revoked spare lead two tablets that have not heard, which then return one by one.
func revokedOutOfReach(s *site) {
	s.open(5, spare)
	s.split(west, east)
	s.revoke(spare, post)
	s.promote(spare)
	s.publish(spare, "void")
	misled := s.follow(4, "1")
	misled.awaitUpdate("void")
	s.reusedNumbers = s.accepted["void"]
	delete(s.accepted, "void")
	s.split([]int{post, 1, 2, 4}, []int{spare, 5})
	s.keepsItsTerm(1, 1, 2)
	s.heal()
	s.restart(post, 4)
	s.keepsItsTerm(1, 1, 2)
	s.barred(spare, "it is revoked")
	stream := s.whole(post, 1, 2, 4, 5)
	misled.await(func(v view) string {
		return unless(v.branches > 0 && v.cursor == stream.cursor && !v.has("void"), "was not brought back")
	})
}

// revokedOldPost revokes a post that is lost. What it accepted unknown to the revoking node, in either term, may be a thief's.
// So that must come back on the operator's word, and no sooner.
func revokedOldPost(s *site) {
	s.fork()
	s.publish(post, series("west", 100)...)
	s.restart(post)
	s.publish(post, "after-a-restart")
	s.publish(spare, "east")
	s.revoke(post, spare)
	s.heal()
	name := s.awaitWithheld(1, 101)
	s.sleep(5 * time.Second)
	expect(s.status(spare).Delivered == len(s.accepted)-101, "a revoked post's updates were published unasked")
	s.run("republish", name, s.at(spare))
	s.whole(s.all()[1:]...)
	s.try("", "promote", s.at(post), "--wait", "8s")
	s.barred(post, "it is revoked")
	s.publish(spare, "last")
	s.whole(s.all()[1:]...)
}

func revocationLasts(s *site) {
	s.open(3)
	s.revoke(3, 1)
	s.sleep(3 * time.Second)
	revoked := s.follow(3, "2")
	s.goesOn(1, 2)
	s.wipe(post, 1)
	s.restart(2)
	s.split(west)
	s.start(post, 1)
	s.goesOn(1, 2)
	s.heal()
	s.kill(2)
	s.sleep(3 * time.Second)
	s.barred(post, "one of its two tablets is revoked")
	s.start(2)
	s.goesOn(1, 2)
	s.whole(west...)
	expect(len(revoked.now().updates) == 0, "a revoked tablet got %v", revoked.now())
}

func manyPromotions(s *site) {
	s.open(4, spare)
	s.split([]int{post, 1, 2, 4})
	s.stop(spare)
	file := filepath.Join(s.dir, "token")
	check(os.WriteFile(file, []byte(token), 0o600))
	s.nodes[spare].flags = []string{"--token-file", file}
	s.start(spare)
	for n := range 4400 {
		a := s.request(spare, "POST", "/v1/promote", "", "")
		expect(n > 0 || a.code == http.StatusOK, "a promotion with the token is answered with %v", a)
		if n%100 == 99 {
			s.restart(spare)
		}
	}
	s.heal()
	s.sleep(8 * time.Second)
	s.kill(spare)
	for range 2 {
		s.promote(post)
		s.goesOn(1, 2, 4)
	}
	s.whole(post, 1, 2, 4)
}

func sharedNumber(s *site) {
	s.enrol(2)
	check(os.CopyFS(filepath.Join(s.dir, "old"), os.DirFS(filepath.Join(s.dir, "site"))))
	check(os.Chmod(filepath.Join(s.dir, "old", "site.key"), 0o600))
	s.run("site", "add", "boat")
	s.run("site", "--dir", "old", "add", "twin")
	boat, twin := s.place("site", "boat"), s.place("old", "twin")
	s.start(s.all()...)
	s.goesOn(boat, twin)
	s.run("site", "--dir", "old", "revoke", "twin", s.at(post))
	s.sleep(3 * time.Second)
	revoked := s.follow(twin, "2")
	s.kill(2)
	s.goesOn(1, boat)
	s.whole(post, 1, boat)
	expect(len(revoked.now().updates) == 0, "a revoked tablet got %v", revoked.now())
}

// revokedActingPost revokes a spare that has taken over. The first post, which heard of neither, then takes the site back.
func revokedActingPost(s *site) {
	s.fork()
	s.publish(post, series("west", 100)...)
	s.publish(spare, series("east", 100)...)
	s.reaches("east-100", east...)
	s.revoke(spare, 4)
	s.sleep(2 * time.Second)
	s.barred(spare, "it is revoked")
	s.heal()
	s.sleep(8 * time.Second)
	s.promote(post)
	s.publish(post, "last")
	s.whole(post, 1, 2, 4, 5)
}
