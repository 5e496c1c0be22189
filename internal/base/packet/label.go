package packet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"
)

// Label is what the product says of an update, beside the publisher's own bytes. The zero value says nothing.
type Label struct {
	// Subject names what the update is about. It replaces any earlier update of that subject.
	Subject string
	// Removes says that the subject is gone.
	Removes bool
	// AsOf, if set, is the time of the value that a removal is meant for. Against another side of a split it counts as made just then.
	AsOf time.Time
	// Expires, unless 0, is how long after the update's time the subject goes. It is stored in milliseconds, rounded up.
	Expires time.Duration
	// Grace is what a post that was unsure of the time has added to that. It is no part of the update's content or name.
	Grace time.Duration
	// To is whom an order is addressed to. For is the members that the post took that to mean, and like Grace is no part of the content or name.
	To  Address
	For Members
	// Sender names the tablet whose report this is, and Sent is when that queued it, by its own clock. The post's own updates have neither.
	Sender string
	Sent   time.Time
	// CallSign is what the post called that tablet when it took the report, if not by its name. In an answer to a call it is the addressee's.
	// It is no part of the content either.
	CallSign string
	// MayRepeat says that the post could not tell whether it had published that report before.
	MayRepeat bool
	// Passed says that a report may be out of its turn among its sender's, early or late.
	Passed bool
	// Stamp says when the update was made. Of a subject's stamped updates, the one with the highest is its value.
	Stamp Stamp
	// Replaces is the publisher of a report that this Restated one takes the subject from, whatever their stamps. With no subject, it is
	// that of a report which this record only dates. Only a post sets it.
	Replaces Publisher
	// Proof is all else that it takes to show that the sender made this report, such as its signature and certificate. It is a string so that labels can be compared.
	Proof string
	// Rank orders the reports on one subject that have no stamp.
	Rank Rank
	// Trailer, unless 0, says that other publishers may have heard the same event, and that their updates differ only in so many last bytes.
	Trailer int
	// Heard is how far a history went, at most, when its publisher heard that event. Only an offer has it.
	Heard Origin
	// About is a hash of the subject that such an event has had to go without.
	About uint64
	// Name is that of the report which a copy restates. A framed delivery has its update's here, and these three of its Record.
	Name                        Name
	Superseded, Unjudged, Again bool
	// These are only in a framed delivery, where they are the node's own word.
	Signed, ForOthers, ToUnsure bool
}

// A label is a list of tagged fields. A reader passes over any tag that it does not know.
const (
	tagSubject = iota + 1
	tagRemoves
	tagExpires
	tagSender
	tagSent
	_
	tagTrailer
	tagHeard
	tagRank
	tagOver
	tagAbout
	tagName
	tagSuperseded
	tagUnjudged
	tagAsOf
	tagAgain
	tagMayRepeat
	tagStamp
	tagReplaces
	tagPassed
	tagProof
	tagGrace
	tagSigned
	tagTo
	tagFor
	tagForOthers
	tagCallSign
	tagToUnsure
)

// Life is how long after the update's time its subject goes, or 0 for never.
func (l Label) Life() time.Duration { return l.Expires + min(l.Grace, math.MaxInt64-l.Expires) }

// WithLabel returns r, which has no label, with that one. It fails if the label is longer than MaxLabel.
func (r Record) WithLabel(l Label) (Record, error) {
	if l == (Label{}) {
		return r, nil
	}
	var all []byte
	add := func(given bool, tag byte, value []byte) {
		if given {
			all = appendCounted(append(all, tag), value)
		}
	}
	add(l.Subject != "", tagSubject, []byte(l.Subject))
	add(l.Removes, tagRemoves, nil)
	add(l.Expires > 0, tagExpires, appendSpan(nil, l.Expires))
	add(l.Sender != "", tagSender, []byte(l.Sender))
	add(!l.Sent.IsZero(), tagSent, appendTime(nil, l.Sent))
	add(l.Trailer > 0, tagTrailer, binary.AppendUvarint(nil, uint64(l.Trailer)))
	if l.Heard != (Origin{}) {
		add(true, tagHeard, binary.AppendUvarint(appendTerm(nil, l.Heard.Term), l.Heard.Seq))
	}
	if l.Rank != (Rank{}) {
		add(true, tagRank, l.Rank.encode())
		add(l.Rank.IsCopy(), tagOver, binary.BigEndian.AppendUint32(l.Rank.Over.encode(), l.Rank.Lift))
	}
	if l.About != 0 {
		add(true, tagAbout, binary.BigEndian.AppendUint64(nil, l.About))
	}
	add(!l.Name.IsZero(), tagName, l.Name[:])
	add(l.Superseded, tagSuperseded, nil)
	add(l.Unjudged, tagUnjudged, nil)
	add(!l.AsOf.IsZero(), tagAsOf, appendTime(nil, l.AsOf))
	add(l.Again, tagAgain, nil)
	add(l.MayRepeat, tagMayRepeat, nil)
	if !l.Stamp.IsZero() {
		add(true, tagStamp, l.Stamp.Append(nil))
	}
	add(l.Replaces != Publisher{}, tagReplaces, l.Replaces[:])
	add(l.Signed, tagSigned, nil)
	add(l.Passed, tagPassed, nil)
	add(l.Proof != "", tagProof, []byte(l.Proof))
	if l.Grace > 0 {
		add(true, tagGrace, appendSpan(nil, l.Grace))
	}
	add(l.To != "", tagTo, []byte(l.To))
	add(l.For != "", tagFor, []byte(l.For))
	add(l.ForOthers, tagForOthers, nil)
	add(l.ToUnsure, tagToUnsure, nil)
	add(l.CallSign != "", tagCallSign, []byte(l.CallSign))
	if len(all) == 0 {
		return r, nil
	}
	if all = appendCounted(nil, all); len(all) > MaxLabel {
		return Record{}, fmt.Errorf("the label has %d bytes, and the limit is %d", len(all), MaxLabel)
	}
	r.Labelled, r.Body = true, append(all, r.Body...)
	return r, nil
}

// CutLabel parts r's label, if it has one, from the publisher's bytes. Its only error is ErrMalformed.
func (r Record) CutLabel() (l Label, body []byte, err error) {
	if !r.Labelled {
		return Label{}, r.Body, nil
	}
	whole := fields{rest: r.Body}
	in := fields{rest: whole.counted()}
	sound := !whole.short && len(r.Body)-len(whole.rest) <= MaxLabel
	for sound && len(in.rest) > 0 {
		tag, value := in.fixed(1), fields{rest: in.counted()}
		l.read(tag, &value)
		sound = !in.short && !value.short
	}
	if !sound {
		return Label{}, nil, ErrMalformed
	}
	return l, whole.rest, nil
}

// SameContent reports whether two records have the same label and bytes.
func (r Record) SameContent(other Record) bool {
	return r.Labelled == other.Labelled && r.Bulk == other.Bulk && (bytes.Equal(r.Body, other.Body) || bytes.Equal(r.asOffered(), other.asOffered()))
}

// asOffered is the body without what the post has added to its label.
func (r Record) asOffered() []byte {
	l, body, _ := r.CutLabel()
	if !l.isAddedTo() {
		return r.Body
	}
	l.Grace, l.For, l.CallSign = 0, "", ""
	body, _ = l.Prefix(body) // it is shorter than it was
	return body
}

func (l Label) isAddedTo() bool { return l.Grace > 0 || l.For != "" || l.CallSign != "" }

// SameButForLabel is SameContent where either may have gone without its label, because a table was full,
// or may have become an event by a mark that its bridge added.
func (r Record) SameButForLabel(other Record) bool {
	mine, body, _ := r.CutLabel()
	theirs, otherBody, _ := other.CutLabel()
	if r.Labelled != other.Labelled || mine.mayHaveLostSubject() || theirs.mayHaveLostSubject() {
		return r.Bulk == other.Bulk && mine.To == theirs.To && bytes.Equal(body, otherBody)
	} else if mine.Subject == theirs.Subject && mine.Trailer+theirs.Trailer == 1 {
		return isMarked(body, otherBody) && mine.Trailer == 1 || isMarked(otherBody, body) && theirs.Trailer == 1
	}
	return r.SameContent(other)
}

// isMarked reports that marked is plain, with something or nothing put in at one place.
func isMarked(marked, plain []byte) bool {
	same := 0
	for same < min(len(marked), len(plain)) && marked[same] == plain[same] {
		same++
	}
	return len(marked) >= len(plain) && bytes.HasSuffix(marked, plain[same:])
}

// FilePrefix starts the subjects of files' manifests, CrewPrefix those of reports, and EndedPrefix those that end an update by its name.
// SeenPrefix starts those that answer a call for help, and DevicePrefix those that say which crew a device belongs to.
const FilePrefix, CrewPrefix, EndedPrefix, SeenPrefix, DevicePrefix = "files/", "crews/", "ended/", "seen/", "devices/"

// IsAttempt is true of a manifest or a report, whose publisher stands for its content. All under one publisher mean the same,
// though a retry may have other numbers for its parts, or another time of sending.
func (r Record) IsAttempt() bool {
	l, _, _ := r.CutLabel()
	return r.Counter == 1 && l.isOfAnAttempt()
}

// IsOfAFile is true of a part or a manifest.
func (r Record) IsOfAFile() bool {
	l, _, _ := r.CutLabel()
	return r.Bulk || l.isOfAManifest()
}

func (l Label) isOfAnAttempt() bool { return l.Sender != "" || l.isOfAManifest() }

func (l Label) isOfAManifest() bool { return strings.HasPrefix(l.Subject, FilePrefix) && !l.Removes }

func (l Label) mayHaveLostSubject() bool {
	return l != Label{} && l.Sender == "" && l == l.WithoutSubject()
}

// IsTry is true of a stamped report. A report may have several tries, which differ in their stamps.
func (l Label) IsTry() bool { return l.Sender != "" && !l.Stamp.IsZero() }

// Prefix returns a body with l before it, even if l says nothing. It fails as WithLabel does.
func (l Label) Prefix(body []byte) ([]byte, error) {
	if l == (Label{}) {
		return append([]byte{0}, body...), nil
	}
	r, err := Record{Body: body}.WithLabel(l)
	return r.Body, err
}

// CutPrefix undoes Label.Prefix.
func CutPrefix(labelled []byte) (l Label, body []byte, err error) {
	return Record{Labelled: true, Body: labelled}.CutLabel()
}

func (l *Label) read(tag uint64, value *fields) {
	switch tag {
	case tagSubject:
		l.Subject = string(value.rest)
	case tagRemoves:
		l.Removes = true
	case tagExpires:
		l.Expires = value.span()
	case tagGrace:
		l.Grace = value.span()
	case tagSender:
		l.Sender = string(value.rest)
	case tagSent:
		l.Sent = timeOf(value.fixed(timeSize))
	case tagRank:
		l.Rank.Tick = value.tick()
		value.rest, l.Rank.Undated = bytes.CutPrefix(value.rest, []byte(undatedMark))
		l.Rank.Earlier = value.runs()
	case tagOver:
		l.Rank.Over, l.Rank.Lift = value.tick(), uint32(value.fixed(4))
	case tagAbout:
		l.About = value.fixed(8)
	case tagName:
		copy(l.Name[:], value.bytes(uint64(len(l.Name))))
	case tagSuperseded:
		l.Superseded = true
	case tagUnjudged:
		l.Unjudged = true
	case tagAsOf:
		l.AsOf = timeOf(value.fixed(timeSize))
	case tagMayRepeat:
		l.MayRepeat = true
	case tagStamp:
		l.Stamp = value.stamp()
	case tagReplaces:
		copy(l.Replaces[:], value.bytes(uint64(len(l.Replaces))))
	case tagPassed:
		l.Passed = true
	case tagSigned:
		l.Signed = true
	case tagTo:
		l.To = Address(value.rest)
	case tagFor:
		l.For = Members(value.rest)
	case tagCallSign:
		l.CallSign = string(value.rest)
	case tagForOthers:
		l.ForOthers = true
	case tagToUnsure:
		l.ToUnsure = true
	case tagProof:
		l.Proof = string(value.rest)
	case tagAgain:
		l.Again = true
	case tagHeard:
		l.Heard = value.origin()
	case tagTrailer:
		l.Trailer = int(min(value.number(), MaxUpdate+1))
	}
}
