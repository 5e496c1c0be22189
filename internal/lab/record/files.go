package record

import (
	"cmp"
	"time"
)

// FileStep is what a program did with a file, or was told of it.
type FileStep string

const (
	// FilePart and FileManifest are offers to the post. Bytes and Hash are the update's.
	FilePart     FileStep = "part"
	FileManifest FileStep = "manifest"
	// FileSynced says that the log on Node's disk has one of those, with that Hash.
	FileSynced FileStep = "synced"
	// FileAccepted gives the manifest's Term and Seq.
	FileAccepted FileStep = "accepted"
	// A reader names a file by those alone. It has Begun, and has then Got so many Bytes with that Hash, or was told that some are Lost.
	FileBegun FileStep = "begun"
	FileGot   FileStep = "got"
	FileLost  FileStep = "lost"
	// FileDropped says that the reader's node no longer has that manifest in its history.
	FileDropped FileStep = "dropped"
)

// HiddenPart stands for the hash of any part on real processes, whose readers get parts with no bytes.
const HiddenPart uint64 = 1<<64 - 1

// File is a step in the life of one of the scenario's files, which Entry counts from 0.
type File struct {
	At          time.Duration
	Node, Entry int
	Step        FileStep
	Bytes       int
	Hash        uint64
	Term        Term
	Seq         uint64
}

// File records one.
func (r *Recorder) File(row File) { add(r, &r.run.Files, row) }

func filesTable(rows *[]File) table {
	return laterTable{tableOf[File]{"files.csv", "t_s,node,file,step,bytes,hash,term,nonce,seq", rows,
		func(f *File) []any {
			return []any{&f.At, &f.Node, &f.Entry, (*string)(&f.Step), &f.Bytes, &f.Hash, &f.Term.Count, &f.Term.Nonce, &f.Seq}
		},
		func(a, b File) int { return cmp.Or(cmp.Compare(a.At, b.At), a.Node-b.Node) }}}
}
