package main

import "regexp"

// inodeInMark is in the cursor files of the third release. FAT gives a file another at each mount.
var inodeInMark = regexp.MustCompile(` of file \d+`)

func convertCursorFile(text string) string { return inodeInMark.ReplaceAllString(text, "") }
