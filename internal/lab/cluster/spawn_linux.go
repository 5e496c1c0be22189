package cluster

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawner runs functions on a thread that lasts as long as the process, since the kernel sends the
// parent-death signal when the thread that started a child ends.
var spawner = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	go func() {
		runtime.LockOSThread()
		for job := range jobs {
			job()
		}
	}()
	return jobs
})

// spawn starts a process that dies with this one, however that ends. It has a process group of its
// own, so that Ctrl-C reaches only the box.
func spawn(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	spawner() <- func() { result <- command.Start() }
	return <-result
}

// giveWay has a process that spawn started wait for a core while this one wants it.
func giveWay(pid int) {
	const nicer = 10                                              // a ninth of the weight
	own, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0)        // 20 less the niceness; it cannot fail for oneself
	_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, 20-own+nicer) // fails only if it has exited
}
