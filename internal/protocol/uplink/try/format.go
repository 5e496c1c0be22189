package try

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/tagged"
)

// parts is a try's fields. Nothing has checked those that are read.
type parts struct {
	certificate, head, signature, body []byte
	oldPieces                          []byte // see upgrade.go
}

func (p *parts) fields() tagged.List {
	return tagged.List{&p.certificate, &p.head, &p.signature, &p.body, &p.oldPieces}
}

func cut(raw []byte) (p parts, sound bool) {
	sound = p.fields().Read(raw)
	return p, sound
}

func (t *Try) append(to, certificate, body []byte) []byte {
	if t.oldPieces != nil {
		body = nil
	}
	return (&parts{certificate, t.head, t.signature, body, t.oldPieces}).fields().Append(to)
}

// Append writes the try without its certificate, for a reader that has that.
func (t *Try) Append(to []byte) []byte { return t.append(to, nil, t.Body) }

// AppendWhole writes the try with its certificate.
func (t *Try) AppendWhole(to []byte) []byte { return t.append(to, t.Author.Certificate, t.Body) }

// Proof is the whole try but for its body. See Notary.OpenProof.
func (t *Try) Proof() []byte { return t.append(nil, t.Author.Certificate, nil) }

// Size is about the length of the try without its certificate.
func (t *Try) Size() int {
	return len(t.head) + len(t.signature) + max(len(t.Body), len(t.oldPieces)) + 8
}

// fields has a packet.Label for the rest of h.
func (h *Head) fields(label *[]byte) tagged.List {
	return tagged.List{&h.ID, &h.Urgent, &h.First, &h.Bare, label, &h.After, &h.AfterRun, &h.MayUndo}
}

// Append writes h as a try holds it. It must have passed Check.
func (h *Head) Append(to []byte) []byte {
	label, _ := packet.Label{Stamp: h.Stamp, Rank: h.Rank, Subject: h.Subject, Sent: h.Sent, Heard: h.Heard, Name: h.Resends, Passed: h.MayPass}.Prefix(nil)
	return h.fields(&label).Append(to)
}

// ReadHead undoes Head.Append.
func ReadHead(raw []byte) (h Head, sound bool) {
	var labelled []byte
	sound = h.fields(&labelled).Read(raw)
	label, _, err := packet.CutPrefix(labelled)
	h.Stamp, h.Rank, h.Subject, h.Sent, h.Heard, h.Resends, h.MayPass = label.Stamp, label.Rank, label.Subject, label.Sent, label.Heard, label.Name, label.Passed
	return h, sound && err == nil && h.ID != 0 && h.After != h.ID
}
