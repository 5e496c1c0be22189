//go:build !linux

package vfs

import "io"

func lockByName(_ string, cause error) (io.Closer, error) { return nil, cause }
