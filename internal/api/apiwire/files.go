package apiwire

import "tidecast"

// FileHeader has the tidecast.File of an answer's bytes, as JSON with an empty name.
const FileHeader = "Tidecast-File"

// Files is the site's.
type Files struct {
	Files []tidecast.File `json:"files"`
}

// PutProgress is a line of the answer to a put that has asked for its progress. The last has a File or a Failure.
type PutProgress struct {
	Accepted int64          `json:"accepted_bytes"`
	File     *tidecast.File `json:"file,omitzero"`
	Failure  *Outcome       `json:"failure,omitzero"`
}
