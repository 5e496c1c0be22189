package app

import "syscall"

// dieWithParent keeps a killed keeper's programs from holding the ports that the next one needs.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
