package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"
)

func keyFrom(seed ...byte) (ed25519.PublicKey, ed25519.PrivateKey) {
	sum := sha256.Sum256(seed)
	secret := ed25519.NewKeyFromSeed(sum[:])
	return secret.Public().(ed25519.PublicKey), secret
}

func agree(t *testing.T, table *table, key, message, signature []byte) (good bool) {
	t.Helper()
	good = ed25519.Verify(key, message, signature)
	if got := table != nil && verifyWith(table, key, message, signature); got != good {
		t.Fatalf("got %v for key %x, message %x and signature %x", got, key, message, signature)
	}
	return good
}

func TestATableMultipliesAsTheLibraryDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// These bytes make runs of the digits at which a carry starts.
		raw := rapid.SliceOfN(rapid.OneOf(rapid.Byte(), rapid.SampledFrom([]byte{0, 0xff, 0x20, 0x08, 0x82})), 32, 32).Draw(t, "scalar")
		s, _ := edwards25519.NewScalar().SetUniformBytes(append(raw, make([]byte, 32)...))
		if rapid.Bool().Draw(t, "negative") {
			s.Negate(s)
		}
		got := edwards25519.NewIdentityPoint()
		if generator().addMultiple(got, s); got.Equal(new(edwards25519.Point).ScalarBaseMult(s)) != 1 {
			t.Fatalf("wrong for %x", s.Bytes())
		}
	})
}

func TestNoChangeToASignatureOrItsMessagePasses(t *testing.T) {
	key, secret := keyFrom(1)
	table, message := tableFor(key), []byte("bridge 4 is out")
	both := append(ed25519.Sign(secret, message), message...)
	passes := func() bool { return agree(t, table, key, both[ed25519.SignatureSize:], both[:ed25519.SignatureSize]) }
	for bit := range 8 * len(both) {
		if both[bit/8] ^= 1 << (bit % 8); passes() {
			t.Fatal("it passes with a change to bit", bit)
		}
		both[bit/8] ^= 1 << (bit % 8)
	}
	if !passes() {
		t.Fatal("the true one fails")
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := both[ed25519.SignatureSize/2 : ed25519.SignatureSize]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	if slices.Reverse(s); passes() {
		t.Error("it passes with the group's order added")
	}
}

func TestOddPointsAreJudgedAsTheStandardLibraryDoes(t *testing.T) {
	var points [][]byte
	for _, text := range []string{ // of small order, and two of them not reduced
		"0100000000000000000000000000000000000000000000000000000000000000",
		"0000000000000000000000000000000000000000000000000000000000000000",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		point, _ := hex.DecodeString(text)
		points = append(points, point, append(bytes.Clone(point[:31]), point[31]|0x80))
	}
	verdicts := map[bool]int{}
	for _, key := range points {
		table := tableFor(key)
		for _, r := range points {
			for message := range byte(4) {
				verdicts[agree(t, table, key, []byte{message}, slices.Concat(r, make([]byte, 32)))]++
			}
		}
	}
	if len(verdicts) != 2 {
		t.Errorf("the cases are one-sided: %v", verdicts)
	}
}

func TestTheTableFollowsTheKeyInSteadyUse(t *testing.T) {
	var v Verifier
	stranger, strangersSecret := keyFrom(0)
	for post := range byte(2) {
		key, secret := keyFrom(1, post)
		for i := range 4 * usualLead {
			message := []byte{byte(i)}
			signature := ed25519.Sign(secret, message)
			if !v.Verify(key, message, signature) || v.Verify(stranger, message, signature) || v.Verify(key, nil, signature) ||
				i%3 == 0 && !v.Verify(stranger, message, ed25519.Sign(strangersSecret, message)) {
				t.Fatal("a wrong answer for message", i)
			}
		}
		if v.tableOf(key) == nil || v.tableOf(stranger) != nil {
			t.Error("the table is not that of post", post)
		}
	}
}

func FuzzVerify(f *testing.F) {
	f.Add([]byte("order"), []byte{}, uint8(0))
	f.Add([]byte{}, []byte{63: 0x10}, uint8(1))
	f.Fuzz(func(t *testing.T, message, damage []byte, cut uint8) {
		key, secret := keyFrom(message...)
		both := append(ed25519.Sign(secret, message), key...)
		for i, b := range damage {
			both[i%len(both)] ^= b
		}
		key = both[ed25519.SignatureSize:]
		agree(t, tableFor(key), key, message, both[:ed25519.SignatureSize-cut%2])
	})
}

func BenchmarkVerify(b *testing.B) {
	key, secret := keyFrom(1)
	signature := ed25519.Sign(secret, nil)
	for name, verify := range map[string]func(ed25519.PublicKey, []byte, []byte) bool{"standard": ed25519.Verify, "table": new(Verifier).Verify} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verify(key, nil, signature)
			}
		})
	}
}
