package app

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"tidecast/internal/host/handed"
)

const (
	restartGap = 2 * time.Second
	// steadyAfter is how long a program must run before its last stop is no longer shown.
	steadyAfter = 5 * time.Second
	// stopPatience is how long a program has to save its work.
	stopPatience = 10 * time.Second
)

type program struct {
	name string
	// port is nil for a program that binds its own, and proves itself by a certificate.
	port    *handed.Port
	command []string
}

// keep runs a program, and again whenever it stops, until ctx ends.
func (s shift) keep(ctx context.Context, p program) {
	runtime.LockOSThread() // the program dies with the thread that started it
	defer runtime.UnlockOSThread()
	defer s.trouble(p.name, "")
	for ; ctx.Err() == nil; s.rest(ctx, p) {
		steady := time.AfterFunc(steadyAfter, func() { s.trouble(p.name, "") })
		why := s.runOnce(ctx, p)
		if steady.Stop(); ctx.Err() == nil {
			s.Log.Printf("the %s stopped: %s", p.name, why)
			s.trouble(p.name, fmt.Sprintf("The %s stopped, and is starting again: %.300s", p.name, why))
		}
	}
}

func (s shift) rest(ctx context.Context, p program) {
	ctx, cancel := context.WithTimeout(ctx, restartGap)
	defer cancel()
	if p.port != nil {
		if err := p.port.TurnAway(ctx); err != nil {
			s.Log.Printf("callers will wait for the %s: %v", p.name, err)
		}
	}
	<-ctx.Done()
}

// runOnce returns why the program stopped.
func (s shift) runOnce(ctx context.Context, p program) string {
	cmd := exec.CommandContext(ctx, p.command[0], p.command[1:]...)
	cmd.Env = append(os.Environ(), "TIDECAST_TOKEN="+s.token)
	if p.port != nil {
		p.port.HandTo(cmd)
	}
	cmd.SysProcAttr = dieWithParent()
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopPatience
	output, err := cmd.StdoutPipe()
	if cmd.Stderr = cmd.Stdout; err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err.Error()
	}
	var lastWords string
	for lines := bufio.NewReader(output); err == nil; {
		var line string
		if line, err = lines.ReadString('\n'); line != "" {
			lastWords = s.hear(p, strings.TrimSpace(line))
		}
	}
	// Only a program that ends by its own choice has said why.
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() == 1 && lastWords != "" {
		return lastWords
	}
	return cmd.ProcessState.String()
}

// hear logs a program's line, and returns it, without any key.
func (s shift) hear(p program, line string) string {
	page := "http://" + s.page.String() + "/"
	if _, key, found := strings.Cut(line, "the map is at "+page); found && p.name == "map" {
		s.change(func(v *view) { v.link = page + key })
	}
	line, _, _ = strings.Cut(line, "#key=")
	s.Log.Printf("%s: %s", p.name, line)
	return line
}
