package table

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"tidecast/internal/base/packet"
)

func valueOf(t *testing.T, subject, text string, number uint64) Entry {
	body, err := packet.Label{Subject: subject}.Prefix([]byte(text))
	e, ok := FromPage(packet.Entry{Seq: number, Record: packet.Record{Labelled: true, Body: body}})
	if err != nil || !ok {
		t.Fatal(subject, err)
	}
	return e
}

// Watchers stop at random in their walks, while the table changes and takes loans back.
func TestAWatcherHasItsWholeViewOrKnowsThatItIsGone(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), New()
	type watcher struct {
		loan      *Loan
		has, want map[string]Entry
		next      func() (string, Entry, bool)
	}
	watchers, whole, gone := make([]watcher, 8), 0, 0
	for range 20000 {
		for range random.IntN(2) + mostChanges*(random.IntN(1000)/999) {
			if subject := fmt.Sprint("abc"[random.IntN(3):][:1], random.IntN(12)); random.IntN(3) == 0 {
				table.Delete(subject)
			} else {
				table.Put(valueOf(t, subject, "x", table.Changes+1))
			}
		}
		if random.IntN(100) == 0 {
			table.audit(random.IntN(30000))
		}
		at := random.IntN(len(watchers))
		w, prefix := &watchers[at], []string{"", "b"}[at%2]
		if w.next == nil {
			if w.loan == nil || w.loan.IsGone() {
				w.loan, w.has = nil, map[string]Entry{}
			}
			var news iter.Seq2[string, Entry]
			w.loan, news = table.Since(w.loan, prefix)
			w.next, _ = iter.Pull2(news)
			w.want = map[string]Entry{}
			for e := range table.Under(prefix) {
				w.want[e.Subject()] = e
			}
		}
		switch subject, e, more := w.next(); {
		case more && e == "":
			delete(w.has, subject)
		case more:
			w.has[subject] = e
		case w.loan.IsGone():
			w.next, gone = nil, gone+1
		case !maps.Equal(w.has, w.want):
			t.Fatalf("a watcher has %d subjects, and its view %d", len(w.has), len(w.want))
		default:
			w.next, whole = nil, whole+1
		}
	}
	if whole < 100 || gone < 20 {
		t.Errorf("%d walks were whole, and %d were not", whole, gone)
	}
}

func TestNoNumberOfStalledWatchersKeepsMoreThanIsLent(t *testing.T) {
	random, table := rand.New(rand.NewPCG(3, 4)), New()
	var loans []*Loan
	for range 50 {
		for subject := range auditGap {
			text := make([]byte, 30000)
			text[random.IntN(len(text))] = 1
			table.Put(valueOf(t, fmt.Sprint(subject), string(text), table.Changes+1))
		}
		loan, _ := table.Since(nil, "")
		loans = append(loans, loan)
	}
	var memory runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&memory); memory.HeapAlloc > lentBytes*3/2 {
		t.Errorf("the heap has %d MB", memory.HeapAlloc>>20)
	}
	if loans[0].IsGone() || loans[len(loans)-2].IsGone() {
		t.Error("the slowest watcher cannot finish, or one that keeps up must start again")
	}
}
