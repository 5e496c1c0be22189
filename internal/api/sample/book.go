package sample

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/packet"
)

// Book is made from two thirds of a sample, and tried on the rest.
type Book struct {
	Stored []byte
	// Words are the sample's that may be in it.
	Words []string
	// Without and With are the updates in a packet.
	Without, With float64
}

// Helps reports that it would save a fifth of the packets or more.
func (b Book) Helps() bool { return b.With > 1.25*b.Without }

// Book takes a few seconds, however long the sample is.
func (s *Sample) Book() (made Book, _ error) {
	const leastUpdates, mostUpdates, mostBytes, longest = 30, 3000, 2 << 20, 4 << 10
	var samples []book.Sample
	random, size := rand.New(rand.NewPCG(0, 0)), 0
	for _, i := range random.Perm(len(s.Updates)) {
		r, err := packet.Record{Body: s.Updates[i]}.WithLabel(s.printed[i].label(s.Updates[i]))
		if err != nil {
			return made, fmt.Errorf("%s: update %d: %w", s.path, i+1, err)
		}
		text, _ := r.Spelled(longest)
		samples = append(samples, book.Sample{Text: text, Clock: cmp.Or(s.printed[i].Time, soonAfterTimeIn(text, random))})
		if size += len(text); size >= mostBytes || len(samples) == mostUpdates {
			break
		}
	}
	if len(samples) < leastUpdates {
		return made, fmt.Errorf("a book needs %d updates or more, and %s has %d", leastUpdates, s.path, len(samples))
	}
	tried := samples[:len(samples)/3]
	inAPacket := func(c *book.Coder) float64 {
		total := 0
		for _, one := range tried {
			total += min(len(c.Encode(one.Text, one.Clock)), len(one.Text))
		}
		return float64(packet.Capacity*len(tried)) / float64(total+len(tried))
	}
	// Updates wait when links are full, which is when a book matters most.
	for i := len(tried); i < len(samples); i += 3 {
		samples[i].Clock = samples[i].Clock.Add(time.Duration(random.Int64N(int64(time.Second) << random.IntN(8))))
	}
	made.Stored, made.Words = book.Learn(samples[len(tried):])
	own, err := book.Parse(made.Stored)
	made.Without, made.With = inAPacket(new(book.Coder)), inAPacket(&book.Coder{Own: own})
	return made, err
}

// printedUpdate is a line of `tidecast subscribe --json`.
type printedUpdate struct {
	Seq             uint64
	Cursor          string
	Subject, Sender string
	Expires         float64 `json:"expires_s"`
	Stamp           packet.Stamp
	Time, Sent      time.Time
}

func (u printedUpdate) label(body []byte) packet.Label {
	l := packet.Label{Subject: u.Subject, Sender: u.Sender, Expires: time.Duration(u.Expires * float64(time.Second)), Stamp: u.Stamp, Sent: u.Sent}
	if l.Subject != "" && l.Sender == "" && bytes.HasSuffix(body, []byte("--></event>")) { // readers are not told of cot-in's trailer
		l.Trailer = cot.StampBytes
	}
	return l
}

var timeInText = regexp.MustCompile(`(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)(\.\d+)?|\b([12]\d{9})(\d{3})?`)

// soonAfterTimeIn guesses the post's clock for a bare update. A wrong guess costs only some of the gain.
func soonAfterTimeIn(text []byte, random *rand.Rand) time.Time {
	found := timeInText.FindStringSubmatch(string(text))
	if found == nil {
		return time.Time{}
	}
	at, err := time.Parse(time.DateTime, found[1]+" "+found[2]+found[3])
	if err != nil {
		milliseconds, _ := strconv.ParseInt(found[4]+cmp.Or(found[5], "000"), 10, 64) // or it is no time
		at = time.UnixMilli(milliseconds)
	}
	return at.Add(time.Duration(random.Int64N(int64(2 * time.Second))))
}
