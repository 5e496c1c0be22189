//go:build !linux

package sim

func preferHugePages(int) {}

func yieldCore() {}
