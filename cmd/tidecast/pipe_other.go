//go:build !linux

package main

import "os"

// watchPipe refuses before any of these is called.

func identifyPipe(*os.File) (string, bool)           { return "", false }
func (*watchedPipe) makeRoom(int) (bool, error)      { return false, nil }
func (*watchedPipe) awaitRead(<-chan struct{}) error { return nil }
func (*watchedPipe) takeBack([]byte) bool            { return false }
func (*watchedPipe) takeTurn() error                 { return nil }
func (*watchedPipe) endTurn()                        {}
