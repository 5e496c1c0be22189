package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/internal/api/client"
	"tidecast/internal/base/vfs"
)

// startPatience is how long a node may take to open its log, even on a box that starts hundreds at once.
const startPatience = 2 * time.Minute

// life is one process of a node.
type life struct {
	command *exec.Cmd
	output  string // the file that holds its standard error
	http    string
	client  *client.Client
	exited  chan struct{}
	frozen  atomic.Bool

	// ctx ends with the process, so that no client finds another node at its port.
	ctx    context.Context
	cancel context.CancelFunc
	users  sync.WaitGroup
}

// startLife starts a node and waits until it says where it listens.
func startLife(ctx context.Context, program string, args []string, folder, token string) (*life, error) {
	l := &life{command: exec.Command(program, args...), output: filepath.Join(folder, "stderr.txt"), exited: make(chan struct{})}
	stderr, err := os.Create(l.output)
	if err != nil {
		return nil, err
	}
	// With a thread for every core of a large box, idle nodes would spend their time looking for work.
	l.command.Stderr, l.command.Env = stderr, append(os.Environ(), "GOMAXPROCS=1", vfs.InMemoryVariable+"=1", "TIDECAST_TOKEN="+token)
	stdout, err := l.command.StdoutPipe()
	if err == nil {
		err = spawn(l.command)
	}
	_ = stderr.Close() // nothing was written through this copy
	if err != nil {
		return nil, err
	}
	l.ctx, l.cancel = context.WithCancel(ctx)
	ready := make(chan struct{})
	go func() {
		var hello struct{ HTTP string }
		if json.NewDecoder(stdout).Decode(&hello) == nil {
			l.http = hello.HTTP
			close(ready)
		}
		// Waiting on the pipe first holds no thread. Errors show in the process's state.
		_, _ = io.Copy(io.Discard, stdout)
		_ = l.command.Wait()
		close(l.exited)
	}()
	select {
	case <-ready:
		return l, nil
	case <-l.exited:
		err = l.lastWords()
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(startPatience):
		err = errors.New("it did not start in time")
	}
	l.kill()
	return nil, err
}

// kill returns once the process and its clients are gone.
func (l *life) kill() {
	l.cancel()
	_ = l.command.Process.Kill() // fails only if it has exited
	<-l.exited
	l.users.Wait()
}

func (l *life) freeze(frozen bool) {
	l.frozen.Store(frozen)
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	_ = l.command.Process.Signal(signal) // fails only if it has exited, which its member finds out
}

// lastWords says how a process ended by itself.
func (l *life) lastWords() error {
	const most = 2000
	text, _ := os.ReadFile(l.output) // the exit status alone will do
	text = logLine.ReplaceAll(text, nil)
	text = text[:min(len(text), most)]
	return fmt.Errorf("%v: %s", l.command.ProcessState, strings.TrimSpace(string(text)))
}

// logLine is a line of the node's routine log, which would crowd out a panic or an error.
var logLine = regexp.MustCompile(`(?m)^time=.*\n`)
