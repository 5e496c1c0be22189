package authority

import (
	"cmp"
	"crypto/ed25519"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// MostMinRate is more packets a second than any post can make.
const MostMinRate = 1e6

// MinRatesSigned is how many one key may sign. They are facts, and must leave it most of its quota for terms.
// It may sign LiftsSigned more that lift the rate, or give it back to the post's flag.
const MinRatesSigned, LiftsSigned = factsSigned / 3, 64

type minRate struct {
	message.RepeatedMinRate
	signer ed25519.PublicKey
}

// addMinRate does not need the term's ballot, which may come later.
func (k *Keys) addMinRate(heard message.RepeatedMinRate, appointment, raw []byte) bool {
	if sound := heard.Rate >= 0 && heard.Rate <= MostMinRate && !heard.GivenIn.After(heard.Term); !sound {
		return false
	}
	by, ok := k.signer(appointment, raw)
	if ok {
		k.minRates = append(k.minRates, minRate{heard, by.Key})
	}
	return ok
}

// MinRate is the word that stands, or zero. A thief can sign one at any time, so none of a revoked key does.
func (k *Keys) MinRate() message.MinRate { return k.lastMinRate(false).MinRate }

// MinRateIsRepeated reports that the word which stands was given before its term.
func (k *Keys) MinRateIsRepeated() bool {
	word := k.lastMinRate(false)
	return word.GivenIn != word.Term
}

// RevokedMinRate is the word that would stand in its place but for that, or zero.
func (k *Keys) RevokedMinRate() message.MinRate {
	if last := k.lastMinRate(true).MinRate; last != k.MinRate() {
		return last
	}
	return message.MinRate{}
}

func (k *Keys) lastMinRate(evenIfRevoked bool) (last message.RepeatedMinRate) {
	for _, word := range k.minRates {
		later := cmp.Or(word.GivenIn.Compare(last.GivenIn), cmp.Compare(word.Serial, last.Serial), word.Term.Compare(last.Term)) > 0
		if later && word.signer.Equal(k.PostKey(word.Term)) && !k.Void(word.Term) && (evenIfRevoked || !k.IsRevoked(word.signer)) {
			last = word.RepeatedMinRate
		}
	}
	return last
}

// MinRatesBy counts those that the post of that term has signed.
func (k *Keys) MinRatesBy(term packet.Term) (count int) {
	key := k.PostKey(term)
	for _, word := range k.minRates {
		if word.signer.Equal(key) {
			count++
		}
	}
	return count
}

// SignMinRate is for the post of that term.
func (k *Keys) SignMinRate(term packet.Term, rate float64, set bool) []byte {
	return k.signMinRate(term, message.MinRate{Term: term, Serial: uint32(len(k.minRates)), Rate: rate, Set: set})
}

// RepeatMinRate has the post of that term sign the word that stands.
func (k *Keys) RepeatMinRate(term packet.Term) []byte {
	word := k.lastMinRate(false)
	word.Term = term
	return k.signMinRate(term, word)
}

func (k *Keys) signMinRate(term packet.Term, word message.Fields) []byte {
	appointment := k.Appointment
	if k.PostKey(term).Equal(k.me.SharedKey) {
		appointment = nil
	}
	return k.SignAsPost(term, word, appointment)
}
