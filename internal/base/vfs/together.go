package vfs

import "sync"

// Together does two pieces of work on a folder's files. On a real disk they overlap, so that a slow card's syncs do not add up.
func Together(folder FS, first, second func()) {
	var overlapping sync.WaitGroup
	if _, isReal := folder.(*Folder); isReal {
		overlapping.Go(first)
	} else {
		first()
	}
	second()
	overlapping.Wait()
}
