package tidecast

import (
	"context"

	"tidecast/internal/node"
)

// MaxFile is the largest file in bytes.
const MaxFile = node.MaxFile

var (
	// ErrNoFile says that the site has no file of that name, as far as this node knows.
	ErrNoFile = node.ErrNoFile
	// ErrPartial says that the node knows of no such file, or of none at all, but lacks updates that may have put it.
	ErrPartial = node.ErrPartial
	// ErrFileChanged says that the version of a file which was being read is no longer to be had. Open the file again.
	ErrFileChanged = node.ErrFileChanged
)

// File is one version of a file that the post has put.
//
// Fields: Name, Size, SHA256, Cursor, Time, Partial.
// See [tidecast/internal/node.File] for what each means.
type File = node.File

// CheckFileName says why no file can have that name.
func CheckFileName(name string) error { return node.CheckFileName(name) }

// Files lists the site's files by name. It waits as State does, and has its errors and ErrPartial.
func (n *Node) Files(ctx context.Context) ([]File, error) { return n.inner().Files(ctx) }

// RemoveFile makes one attempt, on the post, to take a file out of the list. Its bytes stay in the log, as all history does.
// Its errors are OpenFile's and *PublishError.
func (n *Node) RemoveFile(ctx context.Context, name string) (Outcome, error) {
	return n.inner().RemoveFile(ctx, name)
}

// RemoveFileOnce is RemoveFile that is safe to repeat: the same key and name are removed once, and so never take a later version.
func (n *Node) RemoveFileOnce(ctx context.Context, key, name string) (Outcome, error) {
	return n.inner().RemoveFileOnce(ctx, key, name)
}

var (
	// ErrFileTooLarge refuses a file that is over MaxFile.
	ErrFileTooLarge = node.ErrFileTooLarge
	// ErrNoRoomForFile refuses one that would fill the post's disk, and so stop the stream.
	ErrNoRoomForFile = node.ErrNoRoomForFile
)

// Upload is a file to put.
//
// Fields: Name, Content, Size, SHA256, Key, New, Progress.
//
// Methods: Check.
// See [tidecast/internal/node.Upload] for what each means.
type Upload = node.Upload

// PutFile sends a file from the post, in whatever room the stream leaves, and returns once all of it is accepted. Only then does it replace
// any other of that name. The post never sends a part twice, so to resume, call it again with the same key and content, at whichever node is then the post.
// Its errors are Check's, the content's, ErrNoRoomForFile and *PublishError.
func (n *Node) PutFile(ctx context.Context, upload Upload) (File, error) {
	return n.inner().PutFile(ctx, upload)
}

// FileReader reads one version of a file, whatever is put meanwhile, and checks each part by its hash. It is for one goroutine, and needs no closing.
//
// Fields: File, ReadSeeker.
// See [tidecast/internal/node.FileReader] for what each means.
type FileReader = node.FileReader

// OpenFile waits as State does. The context also bounds the reads. Its errors are State's, ErrNoFile, ErrPartial and CheckFileName's.
func (n *Node) OpenFile(ctx context.Context, name string) (*FileReader, error) {
	return n.inner().OpenFile(ctx, name)
}
