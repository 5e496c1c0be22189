package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// backupEnding is what editors and rsync add to the name of a file that they replace.
var backupEnding = regexp.MustCompile(`(~|\.(bak|backup|orig|save))$`)

// leave judges a present file that is no longer among the log's files, and reports whether the follower may move on to next.
func (f *follower) leave(present fs.FileInfo, files []fs.FileInfo, next *logFile) (bool, error) {
	folder, neighbours := f.present.whereabouts(filepath.Dir(f.path))
	at := indexOfFile(neighbours, present)
	if at < 0 {
		return true, f.resumeInCopy(present, files, next)
	} else if backupEnding.MatchString(neighbours[at].Name()) {
		if size := next.listed.Size(); size < f.present.offset { // the copy may still be being written
			isCopy, err := f.beginsAlike(next, size)
			return !isCopy, err
		}
		return true, f.resumeInCopy(present, files, next)
	}
	shape := func(file fs.FileInfo) string {
		return digitRun.ReplaceAllString(strings.Replace(file.Name(), logPath(f.path).stem(), "/", 1), "0")
	}
	for _, file := range neighbours {
		if shape(file) == shape(neighbours[at]) && f.isMissed(file, present) && indexOfFile(files, file) < 0 {
			return false, fmt.Errorf("%s seems to be one of the files of %s, and is not published: keep the old files beside it, named as it is with a date added",
				filepath.Join(folder, file.Name()), f.path)
		}
	}
	f.warnOnce("the old files of " + f.path + " are not kept beside it, named as it is with a date added; if you run this again, it will not find them, and be refused")
	return true, nil
}

// whereabouts lists the folder that the file is in now. Where the system does not tell, that is taken to be the usual one.
func (f *logFile) whereabouts(usual string) (folder string, files []fs.FileInfo) {
	folder = usual
	if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.Fd())); err == nil {
		folder = filepath.Dir(path)
	}
	entries, _ := os.ReadDir(folder) // then it is as good as deleted
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	return folder, files
}

// resumeInCopy passes over what has been read, if the present file was replaced by a copy of itself, as rsync and editors do.
// A second run would find those lines once, too.
func (f *follower) resumeInCopy(present fs.FileInfo, files []fs.FileInfo, next *logFile) error {
	wasCompressed := slices.ContainsFunc(files, func(file fs.FileInfo) bool {
		return logPath(f.path).isCompressed(file) && !file.ModTime().Before(present.ModTime())
	})
	read := f.present.offset
	if wasCompressed || read == 0 || next.listed.Size() < read {
		return nil
	}
	if isCopy, err := f.beginsAlike(next, read); !isCopy {
		return err
	}
	f.warnOnce(f.path + " was replaced by a file that begins with the same lines, which are not published again")
	next.offset, next.tail = read, f.present.tail
	return nil
}

// beginsAlike compares so many of the first bytes of the present file and the next.
func (f *follower) beginsAlike(next *logFile, size int64) (bool, error) {
	ours, theirs := make([]byte, 1<<16), make([]byte, 1<<16)
	for at := int64(0); at < size; at += int64(len(ours)) {
		n := min(int64(len(ours)), size-at)
		if _, err := f.present.ReadAt(ours[:n], at); err != nil {
			return false, err
		}
		if _, err := next.ReadAt(theirs[:n], at); err != nil && !errors.Is(err, io.EOF) {
			return false, err
		} else if err != nil || !bytes.Equal(ours[:n], theirs[:n]) {
			return false, nil
		}
	}
	return true, nil
}
