package files

// OnlyLastPartIsLeft reports that, with so many bytes accepted, the post reads the end of a file. It does so no sooner, so that
// a source which has changed meanwhile can still fail the put.
func OnlyLastPartIsLeft(size, accepted int64) bool { return size-accepted <= PartSize }
