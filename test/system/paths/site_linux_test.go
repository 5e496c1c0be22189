package paths

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/testkit/denytest"
	"tidecast/internal/testkit/programtest"
)

// patience is so long that a test which waits for it must have hung.
const patience = time.Minute

var program = programtest.Inside()

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == asRadio {
		if err := playRadio(os.Args[2], os.Args[3]); err != nil {
			log.Fatal(err)
		}
		return
	}
	_ = flag.Set("test.parallel", "16") // these tests mostly wait; the command line can still say otherwise
	os.Exit(programtest.RunInNamespaces(m))
}

// site is a post, a mate that it is well linked to, and a tablet whose network the test lays out.
// The post accepts only when it reaches both.
type site struct {
	testing.TB
	dir                string
	post, mate, tablet *host
	published          int
}

func newSite(t testing.TB) *site {
	s := newPost(t, 2)
	s.mate, s.tablet = s.newHost("tablet-1"), s.newHost("tablet-2")
	cable(s.post, s.mate, "mate", "172.31.0.1/24", "172.31.0.2/24")
	s.mate.start()
	return s
}

// newPost is a site with only its post's host, and folders for that many tablets.
func newPost(t testing.TB, tablets int) *site {
	programtest.Track()
	if program == "" {
		t.Skip("namespaces cannot be made here")
	}
	for _, tool := range []string{"ip", "tc", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	s := &site{TB: t, dir: t.TempDir()}
	s.post = s.newHost("post")
	s.post.run(nil, program, "site", "init", "--tablets", strconv.Itoa(tablets))
	return s
}

// host is a network namespace, which one thread holds.
type host struct {
	*site
	name   string
	thread int
	work   chan func()
}

func (s *site) newHost(name string) *host {
	h := &host{site: s, name: name, work: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		for do := range h.work {
			do()
		}
	}()
	s.Cleanup(func() { close(h.work) })
	if err := h.do(func() error { h.thread = unix.Gettid(); return unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS) }); err != nil {
		s.Skip("cannot make a network namespace:", err)
	}
	// Hosts inherit the machine's filter. IPv6 is off, since it would hide what is wrong with IPv4.
	h.sh("ip link set lo up; cd /proc/sys/net; for c in all default; do echo 0 >ipv4/conf/$c/rp_filter; done; echo 1 >ipv6/conf/default/disable_ipv6")
	return h
}

func (h *host) do(work func() error) error {
	done := make(chan error)
	h.work <- func() { done <- work() }
	return <-done
}

func (h *host) launch(input io.Reader, output io.Writer, command ...string) *exec.Cmd {
	h.Helper()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = h.dir, input, output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := h.do(cmd.Start); err != nil {
		h.Fatal(err)
	}
	return cmd
}

func (h *host) try(input io.Reader, command ...string) ([]byte, error) {
	var output bytes.Buffer
	cmd := h.launch(input, &output, command...)
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("%s: %q: %w\n%.300s", h.name, command, err, output.Bytes()[max(output.Len()-300, 0):])
	}
	return output.Bytes(), nil
}

func (h *host) run(input io.Reader, command ...string) []byte {
	h.Helper()
	output, err := h.try(input, command...)
	if err != nil {
		h.Fatal(err)
	}
	return output
}

func (h *host) sh(format string, args ...any) {
	h.Helper()
	h.run(nil, "sh", "-ec", fmt.Sprintf(format, args...))
}

// deny makes system calls fail in all that the host runs from now on.
func (h *host) deny(rules ...denytest.Rule) {
	if err := h.do(func() error { return denytest.Apply(rules...) }); err != nil {
		h.Skip("cannot make system calls fail:", err)
	}
}

// cable joins two hosts by a card of the same name on each. An address is as `ip address add` takes it, or empty.
func cable(a, b *host, card, addressA, addressB string) {
	a.Helper()
	a.sh("ip link add %s type veth peer name %[1]s netns %d", card, b.thread)
	for h, address := range map[*host]string{a: addressA, b: addressB} {
		if h.sh("ip link set %s up", card); address != "" {
			h.sh("ip address add %s dev %s", address, card)
		}
	}
}

// filter replaces the rule by which the host silently drops what comes in on a card. An empty match drops all.
func (h *host) filter(card, match string) {
	h.Helper()
	h.pass(card)
	h.sh(`nft 'add chain netdev %s in { type filter hook ingress device %[1]s priority 0; }; add rule netdev %[1]s in %s drop'`, card, match)
}

func (h *host) pass(card string) {
	h.sh("nft 'add table netdev %s; delete table netdev %[1]s; add table netdev %[1]s'", card)
}

// shape limits a card's rate both ways, with a burst that hides the limit from a few probes.
func (s *site) shape(card, rate string) {
	s.post.limit(card, rate)
	s.tablet.limit(card, rate)
}

func (h *host) limit(card, rate string) {
	h.sh("tc qdisc replace dev %s root tbf rate %s burst 16kb latency 200ms", card, rate)
}

func (h *host) start(flags ...string) {
	h.Helper()
	if h == h.post { // or the tests' padded updates would leave every link idle
		flags = append(flags, "--no-compression")
	}
	var output bytes.Buffer
	node := h.launch(nil, &output, append([]string{program, "node", filepath.Join("site", h.name)}, flags...)...)
	h.Cleanup(func() {
		if err := errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()); err != nil {
			h.Errorf("%s: %v\n%s", h.name, err, &output)
		}
	})
}

func (h *host) status() (status tidecast.Status, err error) {
	output, err := h.try(nil, program, "status", "--json")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

const anAnswer = "an answer"

// answer is the host's status, as soon as it gives one.
func (h *host) answer() tidecast.Status {
	return h.await(anAnswer, func(tidecast.Status) bool { return true })
}

func (h *host) await(what string, wanted func(tidecast.Status) bool) tidecast.Status {
	h.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		status, err := h.status()
		if err == nil && wanted(status) {
			if what != anAnswer {
				h.Logf("%s: %s after %.1f s", h.name, what, time.Since(start).Seconds())
			}
			return status
		}
		if time.Since(start) > patience {
			h.Fatalf("%s waited in vain for %s: %+v, %v", h.name, what, status, err)
		}
	}
}

// awaitLink waits until the link between the post and the tablet is as wanted at this end.
func (h *host) awaitLink(what string, wanted func(tidecast.LinkStatus) bool) {
	h.Helper()
	h.await(what, func(status tidecast.Status) bool {
		for _, link := range status.Links {
			if link.Peer != h.mate.name && wanted(link) {
				return true
			}
		}
		return false
	})
}

func (h *host) awaitCard(card string) {
	h.Helper()
	h.awaitLink("a path on "+card, func(l tidecast.LinkStatus) bool { return strings.HasSuffix(l.Path, " on "+card) })
}

func (h *host) awaitSize(bytes int) {
	h.Helper()
	h.awaitLink(fmt.Sprint("a path of ", bytes), func(l tidecast.LinkStatus) bool { return l.PathBytes == bytes })
}

func (h *host) awaitTrouble(words string) {
	h.Helper()
	h.await("word of "+words, func(s tidecast.Status) bool { return strings.Contains(strings.Join(s.RadioTrouble, "\n"), words) })
}

func update(number int) string { return fmt.Sprintf("%-1000d\n", number) }

// stream publishes updates, and checks that the tablet reads them in order.
func (s *site) stream(count int) {
	s.Helper()
	var lines strings.Builder
	for i := range count {
		lines.WriteString(update(s.published + i))
	}
	s.post.await("the post to accept", func(s tidecast.Status) bool { return s.Accepting })
	s.post.run(strings.NewReader(lines.String()), program, "publish")
	read := s.tablet.run(nil, program, "subscribe", "--from", strconv.Itoa(s.published+1), "--count", strconv.Itoa(count))
	if s.published += count; string(read) != lines.String() {
		s.Fatalf("the tablet read %d bytes that differ from the %d published", len(read), lines.Len())
	}
}

// feed offers 300 updates a second until the test ends.
func (s *site) feed() { s.offer(300) }

// publisher publishes the lines that are written to it, until the test ends.
func (s *site) publisher() *os.File {
	s.post.await("the post to accept", func(s tidecast.Status) bool { return s.Accepting })
	lines, writer, err := os.Pipe()
	if err != nil {
		s.Fatal(err)
	}
	publisher := s.post.launch(lines, nil, program, "publish", "--patience", "0")
	s.Cleanup(func() { _, _, _, _ = publisher.Process.Kill(), publisher.Wait(), lines.Close(), writer.Close() })
	return writer
}

func (s *site) offer(perSecond int) {
	writer := s.publisher()
	go func() {
		for tick := range time.Tick(time.Second / 100) {
			if _, err := writer.WriteString(strings.Repeat(update(tick.Nanosecond()), perSecond/100)); err != nil {
				return
			}
		}
	}()
}

// awaitProgress waits until the tablet has read more of the feed.
func (s *site) awaitProgress() {
	s.Helper()
	before := s.tablet.answer()
	s.tablet.await("100 more updates", func(now tidecast.Status) bool { return now.Delivered >= before.Delivered+100 })
}
