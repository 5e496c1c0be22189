// Package cases plays short scripts on small sites of real processes. Each script is a sequence that random faults
// rarely reach, and says what its users must see.
package cases

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Case is one script.
type Case struct {
	Name string
	play func(*site)
}

// All has every case.
var All = slices.Concat(drawnCases, holeCases, branchCases, keyCases, authorityCases, stickCases, readerCases, cursorCases, historyCases, copyCases, loadCases, bridgeCases, upgradeCases)

// Setting is what a case needs from its caller.
type Setting struct {
	Binary string
	// Earlier is the program of an earlier release, if there is one to upgrade from.
	Earlier string
	Seed    uint64
	// Host is a loopback address that belongs to this process.
	Host  netip.Addr
	Diary io.Writer
}

const (
	post = 0
	// patience is what `eventual` allows for a short backlog.
	patience = time.Minute
)

// ports are below those that the system hands out, which on some begin at 16384.
var lastPort atomic.Uint32

func (s Setting) newAddress() netip.AddrPort {
	return netip.AddrPortFrom(s.Host, uint16(11000+lastPort.Add(1)))
}

type node struct {
	name, folder string
	udp, http    netip.AddrPort
	flags, peers []string
	process      *exec.Cmd
}

// site is one case's nodes, and what its publishers have been told. Only the script's goroutine uses it.
type site struct {
	// unwatched leaves takeovers on, for a case that splits nothing.
	unwatched bool
	Setting
	ctx     context.Context
	began   time.Time
	random  *rand.Rand
	dir     string
	sticks  string
	nodes   []*node
	air     air
	clients sync.WaitGroup
	// accepted has the numbers that each update was given, and doubtful those that may or may not be delivered.
	accepted map[string][]int
	doubtful map[string]bool
	// reusedNumbers were delivered from a term that turned out to be void, or from its stranded end.
	reusedNumbers []int
	// nobody is an address of ours with no node, so that no command falls back on the default one.
	nobody netip.AddrPort
}

// ErrSkipped means that this machine cannot play a case.
var ErrSkipped = errors.New("skipped")

type failure struct{ error }

// Run plays the case, and returns the first thing that a user should not have seen.
func (c Case) Run(ctx context.Context, setting Setting) (err error) {
	ctx, stop := context.WithCancel(ctx)
	s := &site{
		Setting: setting, ctx: ctx, began: time.Now(), random: rand.New(rand.NewPCG(setting.Seed, uint64(len(c.Name)))),
		accepted: map[string][]int{}, doubtful: map[string]bool{}, nobody: setting.newAddress(),
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
			s.note("FAILED: %v", err)
			s.noteStatus()
		default:
			panic(cause)
		}
		s.kill(s.all()...)
		stop()
		s.clients.Wait()
		_, _ = os.RemoveAll(s.dir), os.RemoveAll(s.sticks) // they are temporary
	}()
	s.dir = must(os.MkdirTemp("", "tidecast-case-"))
	s.sticks = must(os.MkdirTemp("/dev/shm", "tidecast-stick-"))
	c.play(s)
	return nil
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func expect(ok bool, format string, args ...any) {
	if !ok {
		check(fmt.Errorf(format, args...))
	}
}

func (s *site) note(format string, args ...any) {
	fmt.Fprintf(s.Diary, "%6.1f s  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

func (s *site) sleep(d time.Duration) {
	select {
	case <-s.ctx.Done():
		check(context.Cause(s.ctx))
	case <-time.After(d):
	}
}

// await fails with the last complaint if there is still one at the limit.
func (s *site) await(limit time.Duration, complaint func() string) {
	for began := time.Now(); ; s.sleep(200 * time.Millisecond) {
		text := complaint()
		if text == "" {
			return
		}
		expect(time.Since(began) < limit, "after %v, %s", limit, text)
	}
}

func unless(ok bool, format string, args ...any) string {
	if ok {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func (s *site) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.Binary, args...)
	cmd.Dir, cmd.Env = s.dir, []string{"GOMAXPROCS=2", "TIDECAST_IN_MEMORY=1", "TIDECAST_NODE=" + s.nobody.String()}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

type result struct {
	out, notices string
	err          error
}

func (r result) String() string {
	return fmt.Sprintf("%.150q, %.400q, exit: %v", r.out, r.notices, r.err)
}

// try runs a command to its end. It may be called beside the script.
func (s *site) try(input string, args ...string) result {
	return s.pipe(strings.NewReader(input), args...)
}

func (s *site) pipe(input io.Reader, args ...string) result {
	ctx, stop := context.WithTimeout(s.ctx, 3*patience)
	defer stop()
	var out, notices bytes.Buffer
	cmd := s.command(ctx, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, &out, &notices
	err := cmd.Run()
	r := result{out.String(), notices.String(), err}
	s.note("%.200s: %v", strings.Join(args, " "), r)
	return r
}

func (s *site) run(args ...string) result {
	r := s.try("", args...)
	expect(r.err == nil, "%s failed: %v", strings.Join(args, " "), r)
	return r
}

func (s *site) at(i int) string { return "--node=" + s.nodes[i].http.String() }

func (s *site) all() (nodes []int) {
	for i := range s.nodes {
		nodes = append(nodes, i)
	}
	return nodes
}

// enrol makes a site in which every pair is in reach. Tablet n is node n.
func (s *site) enrol(tablets int, spares ...int) {
	s.run("site", "init", "--tablets", fmt.Sprint(tablets))
	s.place("site", "post")
	for i := range tablets {
		s.place("site", fmt.Sprint("tablet-", i+1))
	}
	for _, i := range spares {
		s.run("site", "spare", s.nodes[i].name)
	}
}

// place makes a node of a member's folder. Others hear it from their next start, or when it calls them.
func (s *site) place(site, name string) int {
	s.nodes = append(s.nodes, &node{name: name, folder: filepath.Join(s.dir, site, name), udp: s.newAddress(), http: s.newAddress()})
	i := len(s.nodes) - 1
	for other := range i {
		s.connect(other, i)
	}
	return i
}

// open starts a new site, and sees its first update reach everyone.
func (s *site) open(tablets int, spares ...int) {
	s.enrol(tablets, spares...)
	s.start(s.all()...)
	s.publish(post, "first")
	s.reaches("first", s.all()...)
}

// takesOver says whether the program's spares take over by themselves, as those of the earliest releases do not.
func (s *site) takesOver() bool {
	return s.Binary != s.Earlier || strings.Contains(string(must(s.command(s.ctx, "node", "--help").Output())), "--no-takeover")
}

func (s *site) launch(i int) error {
	n := s.nodes[i]
	s.note("start %d %v", i, n.flags)
	cmd := s.command(s.ctx, append([]string{
		"node", n.folder, "--no-discovery", "--listen", n.udp.String(), "--http", n.http.String(), "--peer", strings.Join(n.peers, ","),
	}, n.flags...)...)
	if s.takesOver() && !s.unwatched { // the cases promote, and need the post to go on whichever side of a split its panel is on
		cmd.Args = append(cmd.Args, "--no-takeover")
	}
	cmd.Stderr = s.Diary
	out := must(cmd.StdoutPipe())
	check(cmd.Start())
	if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
		return fmt.Errorf("node %d did not start: %w", i, cmd.Wait())
	}
	n.process = cmd
	return nil
}

func (s *site) start(nodes ...int) {
	for _, i := range nodes {
		check(s.launch(i))
	}
}

func (s *site) signal(signal syscall.Signal, nodes ...int) {
	s.note("%v: %v", signal, nodes)
	for _, i := range nodes {
		if cmd := s.nodes[i].process; cmd != nil {
			_ = cmd.Process.Signal(signal) // a node that has gone shows in what its clients get
		}
	}
}

func (s *site) end(signal syscall.Signal, nodes []int) {
	s.signal(signal, nodes...)
	for _, i := range nodes {
		if n := s.nodes[i]; n.process != nil {
			_ = n.process.Wait() // it was told to end
			n.process = nil
		}
	}
}

func (s *site) kill(nodes ...int) { s.end(syscall.SIGKILL, nodes) }
func (s *site) stop(nodes ...int) { s.end(syscall.SIGTERM, nodes) }

func (s *site) restart(nodes ...int) {
	s.kill(nodes...)
	s.start(nodes...)
}

// wipe leaves the nodes stopped, with their keys alone.
func (s *site) wipe(nodes ...int) {
	s.kill(nodes...)
	s.note("wipe %v", nodes)
	for _, i := range nodes {
		check(os.RemoveAll(filepath.Join(s.nodes[i].folder, "log")))
	}
}

// status is what a node says of itself. Scripts use it to time their next move, and to check what it says.
type status struct {
	State        string
	Reason       string
	Accepting    bool
	Term         uint64
	Delivered    int
	Missing      int      `json:"history_missing"`
	Stale        *float64 `json:"stale_s"`
	PostWait     float64  `json:"post_wait_s"`
	NeverCurrent bool     `json:"never_current"`
	Links        []struct{ Peer string }
	Panel        []string
}

func (s *site) status(i int) (got status) {
	answer := s.request(i, "GET", "/v1/status", "", "")
	check(answer.err)
	check(json.Unmarshal(answer.body, &got))
	return got
}

func (s *site) noteStatus() {
	for i, n := range s.nodes {
		if n.process != nil {
			s.signal(syscall.SIGCONT, i)
			s.note("status of %d: %s", i, s.request(i, "GET", "/v1/status", "", "").body)
		}
	}
}

func (s *site) promote(i int) { s.run("promote", s.at(i)) }

// promoteAbove gives a node that is out of the other's reach the higher term. Each promotion that opens
// a term takes it a million higher.
func (s *site) promoteAbove(i, other int) {
	islands := s.air.islands
	var without [][]int
	for _, island := range islands {
		without = append(without, slices.DeleteFunc(slices.Clone(island), func(n int) bool { return n == i }))
	}
	for range s.status(other).Term/1e6 + 1 {
		s.split(without...)
		s.restart(i)
		s.try("", "promote", s.at(i), "--wait", "500ms")
		s.split(islands...)
		s.promote(i)
	}
	expect(s.status(i).Term > s.status(other).Term+1000, "promotions did not take node %d above node %d", i, other)
}

func (s *site) revoke(member, through int) {
	s.run("site", "revoke", s.nodes[member].name, s.at(through))
}
