//go:build !linux

package main

import "os"

func lookAtPipe(*os.File) (unread int, readerGone bool) { return 0, false }
