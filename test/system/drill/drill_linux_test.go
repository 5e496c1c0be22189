package drill

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/anydisk"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/programtest"
)

// patience is so long that a step which takes it must be stuck.
const patience = 2 * time.Minute

// shell is one bash, into which blocks are pasted.
type shell struct {
	t   *testing.T
	dir string
	in  io.Writer
	out *bufio.Scanner
}

func openShell(t *testing.T, net string) *shell {
	bin := filepath.Dir(programtest.Build(t))
	bash := exec.Command("bash")
	bash.Dir, bash.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
	bash.Env = []string{anydisk.Setting, "net=" + net, "PATH=" + bin + ":" + os.Getenv("PATH")}
	in, inErr := bash.StdinPipe()
	out, outErr := bash.StdoutPipe()
	if err := errors.Join(inErr, outErr, bash.Start()); err != nil {
		t.Fatal(err)
	}
	end := func() { _ = syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) }
	watchdog := time.AfterFunc(4*patience, end)
	t.Cleanup(func() {
		watchdog.Stop()
		end()
		_, _ = io.Copy(io.Discard, out)
		_ = bash.Wait() // it was killed
	})
	s := &shell{t, bash.Dir, in, bufio.NewScanner(out)}
	// The trap ends the shell's own process group even if this test is killed, since that closes its input.
	s.paste("trap 'kill -9 0' EXIT; exec 2>&1")
	return s
}

// paste runs commands, and returns what they printed and whether the last succeeded.
func (s *shell) paste(commands string) (output string, ok bool) {
	s.t.Helper()
	fmt.Fprintf(s.in, "%s\necho \"exit status $?\"\n", commands)
	for s.out.Scan() {
		if status, found := strings.CutPrefix(s.out.Text(), "exit status "); found {
			return output, status == "0"
		}
		output += s.out.Text() + "\n"
	}
	s.t.Fatalf("the shell ended in:\n%s\n%s", commands, output)
	return "", false
}

var noLine = regexp.MustCompile(`^\(no "(.*)" line\)\n`)

// shows reports whether output has each of the wanted lines, in which … stands for any text, and none that they rule out.
func shows(output, wanted string) bool {
	for line := range strings.Lines(wanted) {
		ruledOut := noLine.MatchString(line)
		line = strings.TrimSpace(noLine.ReplaceAllString(line, "$1"))
		pattern := regexp.MustCompile(` *… *`).ReplaceAllString(regexp.QuoteMeta(line), ".*")
		if regexp.MustCompile("(?m)^"+pattern).MatchString(output) == ruledOut {
			return false
		}
	}
	return true
}

// step pastes a block. A last line that only asks for the status is repeated until it shows what is wanted.
func (s *shell) step(commands, wanted string) {
	s.t.Helper()
	began, last := time.Now(), commands[strings.LastIndex(commands, "\n")+1:]
	output, ok := s.paste(commands)
	for ; !ok || !shows(output, wanted); output, ok = s.paste(last) {
		if !strings.HasSuffix(strings.TrimSuffix(last, " $order"), " status") || time.Since(began) > patience {
			log, _ := s.paste("tail -n 5 publish.log post.log")
			s.t.Fatalf("%s\nshould show:\n%sbut shows:\n%s\n%s", commands, wanted, output, log)
		}
		time.Sleep(200 * time.Millisecond)
	}
	s.t.Logf("%.1f s:\n%s\n%s", time.Since(began).Seconds(), commands, output)
}

// accepted is the number of updates that the publisher has had acknowledged, each as its line's number.
func (s *shell) accepted() int {
	text, _ := os.ReadFile(filepath.Join(s.dir, "accepted.txt")) // there is none before the stream starts
	numbers := strings.Split(string(text), "\n")
	for i, number := range numbers[:len(numbers)-1] {
		if number != strconv.Itoa(i+1) {
			s.t.Fatalf("line %d was accepted as update %s", i+1, number)
		}
	}
	return len(numbers) - 1
}

var blocks = regexp.MustCompile("(?s)```sh\n(.*?)\n```(?:\n\n```text\n(.*?)```)?")

func TestTheDrillWordForWord(t *testing.T) {
	longtest.Only(t)
	incident, end, found := strings.Cut(page(t, "drill.md"), "## 9. End the incident")
	if !found {
		t.Fatal("the drill has no end")
	}
	net := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250)) // apart from any other run
	s := openShell(t, net)
	for _, block := range blocks.FindAllStringSubmatch(incident, -1) {
		s.step(block[1], block[2])
		s.accepted()
	}

	// Lines that were written after the promotion must reach every tablet but the revoked one.
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	lines := 0
	for _, name := range []string{"gauges.log.1", "gauges.log"} {
		feed, err := os.ReadFile(filepath.Join(s.dir, name))
		if err != nil {
			t.Fatal(err)
		}
		lines += strings.Count(string(feed), "\n")
	}
	const revoked = 5
	for tablet := 1; tablet <= 31; tablet++ {
		node := client.New(fmt.Sprintf("%s.%d:7380", net, tablet+1), "")
		if tablet != revoked {
			readsTheFeed(ctx, t, node, lines)
		} else if status, err := node.Status(ctx); err != nil || status.Delivered >= uint64(lines) || status.Term > 2 {
			t.Errorf("the revoked tablet has %+v, %v", status, err)
		}
	}
	s.step("on boat-7 subscribe --count 1 --cursor boat-7.cursor", "gauge 4\n")
	for _, block := range blocks.FindAllStringSubmatch(end, -1) {
		s.step(block[1], block[2])
	}
}

func readsTheFeed(ctx context.Context, t *testing.T, node *client.Client, lines int) {
	read, enough := 0, errors.New("enough")
	err := node.Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		for _, update := range updates {
			if read++; string(update.Body) != fmt.Sprintf("gauge %-994d", read) {
				return fmt.Errorf("update %d is %.20q", read, update.Body)
			}
		}
		if read >= lines {
			return enough
		}
		return nil
	})
	if !errors.Is(err, enough) {
		t.Fatalf("after %d of %d updates: %v", read, lines, err)
	}
}
