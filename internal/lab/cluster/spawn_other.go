//go:build !linux

package cluster

import "os/exec"

// spawn starts a process. Only Linux can have it die with a box that is killed outright.
func spawn(command *exec.Cmd) error { return command.Start() }

func giveWay(int) {}
