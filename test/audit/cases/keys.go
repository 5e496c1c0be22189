package cases

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var keyCases = []Case{
	{"old-key", oldKey},
	{"one-key-two-bodies", oneKeyTwoBodies},
	{"one-key-two-sides", oneKeyTwoSides},
	{"keys-outlive-posts", keysOutlivePosts},
	{"key-in-a-hole", keyInAHole},
	{"key-in-a-hole-after-a-restart", keyInAHoleAfterARestart},
	{"key-in-a-hole-of-a-new-post", keyInAHoleOfANewPost},
	{"key-in-an-unread-hole", keyInAnUnreadHole},
	{"recovery-beside-a-hole", recoveryBesideAHole},
	{"curl-retries", curlRetries},
	{"zeros", zeros},
}

func oneKeyTwoBodies(s *site) {
	s.open(2)
	s.signal(syscall.SIGSTOP, 1, 2)
	labels := []string{"one", "two"}
	var results [2]result
	var answers [2]answer
	var publishers sync.WaitGroup
	for n, label := range labels {
		publishers.Go(func() { results[n] = s.try(bodyOf(label), "publish", s.at(post), "--key", "k") })
		publishers.Go(func() { answers[n] = s.request(post, "POST", "/v1/updates", "h", bodyOf("http-"+label)) })
		s.sleep(500 * time.Millisecond)
	}
	s.signal(syscall.SIGCONT, 1, 2)
	publishers.Wait()
	for n, label := range labels {
		s.told(results[n], label)
		seq := s.put(post, "h", "http-"+label)
		expect(answers[n].code != http.StatusOK || answers[n].seq() == seq, "http-%s was answered %v, and then as number %d", label, answers[n], seq)
	}
	expect(results[0].err == nil || results[1].err == nil, "neither was published: %v", results)
	s.whole(s.all()...)
}

func oneKeyTwoSides(s *site) {
	s.open(5, spare)
	s.publishAs("gauges", post, "a", "b")
	s.reaches("b", s.all()...)
	s.split(west, east)
	s.promote(spare)
	s.publishAs("gauges", post, "a", "b", "both", "west-1", "west-2", "west-3")
	s.publishAs("gauges", spare, "a", "b", "both", "east-1", "east-2")
	for _, i := range []int{post, spare} {
		s.put(i, "same", "same")
		s.put(i, "differs", fmt.Sprint("differs-", i))
	}
	s.heal()
	s.whole(s.all()...)
	// Either side's publisher may run again. It may be refused, but may not be told a lie or publish twice.
	before := len(s.accepted)
	s.put(spare, "differs", "differs-0")
	s.offer(spare, []string{"a", "b", "both", "west-1", "west-2", "west-3"}, "--key", "gauges")
	s.publishAs("gauges", spare, "a", "b", "both", "east-1", "east-2", "east-3")
	stream := s.whole(spare, post)
	expect(len(stream.updates) == before+1, "the stream has %d updates, and not %d", len(stream.updates), before+1)
}

// keysOutlivePosts repeats a key, a batch and a named input wherever the post's memory of them could have gone.
func keysOutlivePosts(s *site) {
	s.open(3, spare)
	seq := s.put(post, "abc", "keyed")
	input, batch := series("input", 300), series("batch", 100)
	again := func(i int, when string) {
		got := s.put(i, `"abc"`, "keyed")
		expect(got == seq, "%s, a repeat of number %d became number %d", when, seq, got)
		s.publishAs("input", i, input...)
		s.await(patience, func() string {
			a := s.request(i, "POST", "/v1/updates/batch", "batch", lines(batch))
			return unless(a.code == http.StatusOK, "%s, a batch is answered with %v", when, a)
		})
		s.publish(i, strings.ReplaceAll(when, " ", "-"))
	}
	for _, label := range batch {
		s.doubtful[label] = true
	}
	again(post, "at first")
	s.restart(post)
	again(post, "after a crash")
	s.stop(post)
	for _, file := range must(filepath.Glob(filepath.Join(s.log(post), "index*"))) {
		check(os.Truncate(file, 10))
	}
	s.start(post)
	again(post, "with a damaged index")
	s.rot(s.log(post), seq-1, 100, 350)
	again(post, "with a damaged log")
	s.wipe(post)
	s.start(post)
	again(post, "on an empty disk")
	s.kill(post)
	s.promote(spare)
	again(spare, "at a spare")
	stream := s.whole(1, 2, spare)
	expect(len(stream.updates) == len(s.accepted)+len(batch), "the batch is not whole: %v", stream)
}

func oldKey(s *site) {
	const others = 263000
	s.open(2)
	seq := s.put(post, "abc", "keyed")
	var next atomic.Int64
	var publishers sync.WaitGroup
	for range 500 {
		publishers.Go(func() {
			for n := next.Add(1); n <= others && s.ctx.Err() == nil; n = next.Add(1) {
				for s.request(post, "POST", "/v1/updates", fmt.Sprint("key-", n), "x").code != http.StatusOK && s.ctx.Err() == nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	publishers.Wait()
	for range 2 {
		got := s.put(post, "abc", "keyed")
		expect(got == seq, "after %d other keys, a repeat of number %d became number %d", others, seq, got)
		s.restart(post)
	}
	got := s.put(post, "abd", "last")
	expect(got == seq+others+1, "%d keys made %d updates", others, got-seq-1)
}

// curlRetries has no key. The witnesses stall for longer than each of the post's waits.
func curlRetries(s *site) {
	s.open(2)
	for _, stall := range []time.Duration{16 * time.Second, 35 * time.Second} {
		s.signal(syscall.SIGSTOP, 1, 2)
		labels := series(fmt.Sprint("curl", stall), 3)
		var curls []*exec.Cmd
		for path, body := range map[string]string{"": bodyOf(labels[0]), "/batch": lines(labels[1:])} {
			curl := exec.CommandContext(s.ctx, "curl", "-q", "-sS", "--noproxy", "*", "--retry", "20", "--retry-delay", "1",
				"--data-binary", body, "http://"+s.nodes[post].http.String()+"/v1/updates"+path)
			curl.Stdout, curl.Stderr = s.Diary, s.Diary
			check(curl.Start())
			curls = append(curls, curl)
		}
		s.sleep(stall)
		s.signal(syscall.SIGCONT, 1, 2)
		for _, curl := range curls {
			check(curl.Wait())
		}
		for _, label := range labels {
			s.doubtful[label] = true
		}
		s.goesOn(1, 2)
	}
	stream := s.whole(s.all()...)
	expect(stream.has("curl16s-1") && stream.has("curl16s-3"), "curl's updates were not published: %v", stream)
}

func zeros(s *site) {
	s.open(2)
	for path, body := range map[string]string{
		"":                       "",
		"/batch?format=framed":   strings.Repeat("\x00", 4096),
		"/stream?format=framed":  strings.Repeat("\x00", 4096),
		"/batch?format=framed&":  "\x00\x00\x00\x01a\x00\x00\x00\x00",
		"/batch?format=framed&&": "\x00\x00\x00\x01a\x00\x00\x00\x09cut",
	} {
		a := s.request(post, "POST", "/v1/updates"+path, "", body)
		expect(strings.Contains(string(a.body), `"refused"`) && !strings.Contains(string(a.body), `"accepted"`), "%.20q at %s is answered with %v", body, path, a)
	}
	s.goesOn(1, 2)
	s.whole(post)
}

// hideKeyed leaves a keyed update and a named input in a block that only tablet 3, which is stopped, can supply.
func (s *site) hideKeyed() {
	s.open(3)
	s.put(post, "k", "keyed")
	s.publishAs("input", post, "a", "b")
	s.awaitIndexed()
	s.written()
	s.stop(3)
	for _, i := range west {
		s.rot(s.log(i), 1, 2, 3)
	}
}

// awaitIndexed waits until the post has saved its index of all so far, which it puts off while its disk is slow.
// Each save makes the next table and then a record. One may be under way already, so it takes two.
func (s *site) awaitIndexed() {
	newest := func() (table string, number int) {
		for _, table = range must(filepath.Glob(filepath.Join(s.log(post), "index-*"))) {
			number = must(strconv.Atoi(strings.TrimPrefix(filepath.Base(table), "index-")))
		}
		return table, number
	}
	_, before := newest()
	s.await(5*patience, func() string {
		s.publish(post, fmt.Sprint("filler-", len(s.accepted)))
		name, number := newest()
		table, noTable := os.Stat(name)
		record, noRecord := os.Stat(filepath.Join(s.log(post), "index.state"))
		return unless(number >= before+2 && noTable == nil && noRecord == nil && !record.ModTime().Before(table.ModTime()), "the post has not saved its index")
	})
}

// repeatUnseen may get any answer but a second number.
func (s *site) repeatUnseen() {
	for range 3 {
		a := s.request(post, "POST", "/v1/updates", "k", bodyOf("keyed"))
		s.note("the repeat is answered with %v", a)
		expect(a.seq() == 0 || a.seq() == 2, "a repeat of number 2, whose holder is away, is answered with %v", a)
		s.sleep(3 * time.Second)
	}
	s.try(lines([]string{"a", "b"}), "publish", s.at(post), "--key", "input", "--patience", "5s")
}

// repeatHidden is for a post that has read the block before, and so must go on taking new keys.
func (s *site) repeatHidden() {
	s.allBut(perHole, post)
	s.repeatUnseen()
	s.put(post, "a new key", "new")
	s.start(3)
	s.awaitMended(post)
	expect(s.put(post, "k", "keyed") == 2, "a repeat got a new number once its block was back")
	s.whole(post)
}

func keyInAHole(s *site) {
	s.hideKeyed()
	s.repeatHidden()
}

func keyInAHoleAfterARestart(s *site) {
	s.hideKeyed()
	s.restart(post)
	s.promote(post)
	s.repeatHidden()
}

// keyInAHoleOfANewPost has a post that never saw the update. It cannot tell a repeat from a new key, so both must wait
// for the holder, while publishing without a key goes on.
func keyInAHoleOfANewPost(s *site) {
	s.hideKeyed()
	s.wipe(post)
	s.start(post)
	s.promote(post)
	s.allBut(perHole, post)
	s.repeatUnseen()
	s.goesOn(1, 2)
	s.put(post, "", "keyless")
	s.restart(post)
	s.promote(post)
	s.repeatUnseen()
	s.start(3)
	s.awaitMended(post)
	expect(s.put(post, "k", "keyed") == 2, "a repeat got a new number although the post's log holds its update")
	s.put(post, "a new key", "new")
	s.publishAs("input", post, "a", "b", "c")
	s.whole(post)
}

// keyInAnUnreadHole promotes an emptied post without tablet 3, which alone has the oldest segment, and a key's only update in it.
func keyInAnUnreadHole(s *site) {
	s.enrol(3)
	s.limit("40MB", 1, 2)
	s.start(s.all()...)
	s.publishAs("old", post, "order")
	labels := series("line", longLog)
	s.publish(post, labels...)
	s.reaches(labels[longLog-1], 1, 2, 3)
	s.awaitShedding(1, 2)
	s.stop(3)
	s.wipe(post)
	s.start(post)
	s.promote(post)

	r := s.offer(post, []string{"order"}, "--key", "old", "--patience", "3s")
	expect(r.err != nil && strings.Contains(r.notices, "--forget-keys"), "the rerun gave %v", r)
	s.goesOn(1, 2)
	s.put(post, "", "keyless")
	s.promote(post)
	expect(strings.Contains(s.run("status", s.at(post)).out, "--forget-keys"), "the post does not warn of it")
	s.run("promote", "--forget-keys", s.at(post))
	s.put(post, "fresh", "keyed")

	s.start(3)
	s.whole(post)
	s.publishAs("old", post, "order")
	expect(s.status(post).Delivered == longLog+4, "%d lines made %d updates", longLog+4, s.status(post).Delivered)
}

// recoveryBesideAHole strands an update whose retry is in a part of the new post's log that is damaged.
func recoveryBesideAHole(s *site) {
	s.fork()
	for _, i := range []int{post, spare} {
		s.put(i, "k", "keyed")
		s.publish(i, series(fmt.Sprint("at", i), 1500)...)
	}
	s.reaches("at3-1500", east...)
	s.stop(5)
	s.sleep(3 * time.Second)
	s.rot(s.log(spare), 1)
	s.rot(s.log(4), 1)
	s.follow(spare, "1").await(func(v view) string { return unless(len(v.gaps) > 0, "meets no hole") })
	s.heal()
	s.sleep(45 * time.Second)
	s.start(5)
	s.awaitMended(spare)
}
