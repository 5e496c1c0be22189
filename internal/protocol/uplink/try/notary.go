package try

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/site"
)

const (
	// mostAuthors bounds the certificates that a notary remembers having checked.
	mostAuthors = 16384
	domain      = "tidecast report try\x00"
)

// Why a try does not open.
var (
	ErrMalformed = errors.New("the report is malformed")
	ErrForged    = errors.New("no member of this site has signed the report")
)

// Notary signs a node's own tries, and checks others'. It knows nothing of revocations.
type Notary struct {
	// Self is the node.
	Self *Author

	identity *site.Identity
	verify   site.Verifier
	authors  map[string]*Author // by certificate
}

// NewNotary checks with ed25519.Verify if verify is nil.
func NewNotary(identity *site.Identity, verify site.Verifier) *Notary {
	if verify == nil {
		verify = ed25519.Verify
	}
	return &Notary{Self: &Author{identity.Member, identity.Certificate}, identity: identity, verify: verify}
}

// Author is the member that the site vouches for in a certificate, or nil.
func (n *Notary) Author(certificate []byte) *Author {
	if bytes.Equal(certificate, n.Self.Certificate) {
		return n.Self
	}
	if known := n.authors[string(certificate)]; known != nil {
		return known
	}
	certificate = bytes.Clone(certificate)
	member, err := n.identity.CheckCertificate(certificate, n.verify)
	if err != nil {
		return nil
	}
	if n.authors == nil || len(n.authors) >= mostAuthors {
		n.authors = map[string]*Author{}
	}
	author := &Author{member, certificate}
	n.authors[string(certificate)] = author
	return author
}

// Sign makes a try of the node's own, which keeps body. The head must have passed Check.
func (n *Notary) Sign(head Head, body []byte) *Try {
	t := &Try{Author: n.Self, Body: body, head: head.Append(nil)}
	t.Head, _ = ReadHead(t.head) // as others will read it
	t.signature = ed25519.Sign(n.identity.SignSecret, n.finish(t))
	return t
}

// finish names a try, and returns what its author signs.
func (n *Notary) finish(t *Try) (statement []byte) {
	t.Call = distress.Of(t.Body)
	hash := sha256.New()
	hash.Write(t.Author.SignKey)
	hash.Write(protowire.AppendBytes(nil, t.head))
	hash.Write(t.Body)
	sum := hash.Sum(nil)
	t.Hash, t.Publisher = Hash(sum), t.Author.Publisher(t.Urgent, t.ID)
	return slices.Concat([]byte(domain), n.identity.Site[:], sum)
}

// Open checks and copies what Try.AppendWhole wrote, or what Try.Append wrote for that author, which may be nil.
func (n *Notary) Open(author *Author, raw []byte) (*Try, error) {
	p, sound := cut(raw)
	if !sound {
		return nil, ErrMalformed
	}
	return n.open(author, p, n.verify)
}

// Reopen is Open for what AppendWhole wrote of a try that this node had checked, and has kept under a checksum.
func (n *Notary) Reopen(raw []byte) (*Try, error) {
	p, _ := cut(raw)
	return n.open(nil, p, func(ed25519.PublicKey, []byte, []byte) bool { return true })
}

// Peek reads the head at the start of a try, and checks nothing of it. The author is nil unless a sound certificate is there.
func (n *Notary) Peek(start []byte) (author *Author, head Head, sound bool) {
	p, _ := cut(start)
	if head, sound = ReadHead(p.head); p.certificate != nil {
		author = n.Author(p.certificate)
	}
	return author, head, sound
}

// OpenProof makes a try again of its Proof and its body.
func (n *Notary) OpenProof(proof, body []byte) (*Try, error) {
	p, sound := cut(proof)
	if p.body = body; !sound {
		return nil, ErrMalformed
	}
	return n.open(nil, p, n.verify)
}

func (n *Notary) open(author *Author, p parts, verify site.Verifier) (*Try, error) {
	if p.oldPieces != nil {
		return n.openOld(p.oldPieces, verify)
	}
	if author == nil || p.certificate != nil {
		if author = n.Author(p.certificate); author == nil {
			return nil, ErrForged
		}
	}
	head, sound := ReadHead(p.head)
	if !sound || len(p.head)+len(p.signature)+len(author.Certificate) > MaxProof || head.Check(author.Name, len(p.body)) != nil {
		return nil, ErrMalformed
	}
	t := &Try{Head: head, Author: author, Body: bytes.Clone(p.body), head: bytes.Clone(p.head), signature: bytes.Clone(p.signature)}
	if !verify(author.SignKey, n.finish(t), t.signature) {
		return nil, ErrForged
	}
	return t, nil
}
