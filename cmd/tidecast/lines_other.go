//go:build !linux

package main

import "os"

func isBeingWritten(*os.File) bool { return false }
