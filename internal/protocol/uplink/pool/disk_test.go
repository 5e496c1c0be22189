package pool

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

func words(text string) Report { return Report{Body: []byte(text)} }

func sos(words string) Report { return Report{Body: []byte(words), Urgent: true} }

func position(words string) Report { return Report{Body: []byte(words), Subject: "at"} }

func photo(words string) Report {
	return Report{Body: []byte(words + strings.Repeat(".", packet.MaxUpdate-len(words)))}
}

func TestAReportIsRefusedOnlyIfNoRestartCanFindIt(t *testing.T) {
	outcomes := map[error]int{}
	for _, lasts := range []int{1, 1000} {
		for first := range 8 {
			n := newTablet(t)
			calls := 0
			n.files.SetFault(func(op vfs.Op, _ string) error {
				if calls++; calls > first && calls <= first+lasts {
					return syscall.EIO
				}
				return nil
			})
			err := n.try(words("note"))
			n.files.SetFault(nil)
			waiting, _ := n.restart().Waiting()
			switch {
			case err == nil && len(waiting) == 1:
				outcomes[nil]++
			case errors.Is(err, ErrUnsaved) && len(waiting) == 0:
				outcomes[ErrUnsaved]++
			case errors.Is(err, ErrInDoubt):
				outcomes[ErrInDoubt]++
			default:
				t.Errorf("with %d calls failing after %d: %v, and %d wait", lasts, first, err, len(waiting))
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("only these occur: %v", outcomes)
	}
}

func TestAReportThatTheDiskMayHaveKeptKeepsItsTurn(t *testing.T) {
	n := newTablet(t)
	n.send(words("first"))
	n.files.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	for range 2 {
		answer := n.offer(Report{Body: []byte("doubted"), Key: "k"})
		n.wait(2 * retryGap)
		if _, err := answer(); !errors.Is(err, ErrInDoubt) {
			t.Fatal(err)
		}
	}
	n.files.SetFault(nil)
	n.send(words("last"))
	n.wantSending("first", "doubted", "last")
	n.wait(2 * retryGap)
	n.restart().wait(0)
	n.wantSending("first", "doubted", "last")
}

func TestAnSOSThatCannotBeSavedLeavesFromMemoryIfThereIsAWay(t *testing.T) {
	n := newTablet(t)
	n.files.SetFault(failing(vfs.OpWrite, syscall.EROFS))
	if err := n.try(sos("no way")); !errors.Is(err, ErrUnsaved) {
		t.Error(err)
	}
	n.hasWay = true
	if err := n.try(words("routine")); !errors.Is(err, ErrUnsaved) {
		t.Error(err)
	}
	accepted := n.offer(sos("accepted"))
	n.wantSending("accepted")
	n.accept()
	if e, err := accepted(); err != nil || e.Fate != Accepted {
		t.Error(e, err)
	}
	keyed := Report{Body: []byte("unanswered"), Urgent: true, Key: "k"}
	for range 2 {
		unanswered := n.offer(keyed)
		n.wait(loosePatience)
		if _, err := unanswered(); !errors.Is(err, ErrInDoubt) {
			t.Error(err)
		}
	}
	n.files.SetFault(nil)
	n.wait(retryGap)
	n.restart().wait(0)
	n.wantSending("unanswered")
}

func TestADiskThatHangsHoldsUpNoSavedReportAndAnSOSOnlyBriefly(t *testing.T) {
	n := newTablet(t)
	n.restart().send(words("draft"))
	n.hangs = true
	n.greet()
	call, routine := n.offer(sos("sos")), n.offer(words("unsaved"))
	n.wantSending()
	n.wait(diskPatience + loosePatience)
	n.wantSending("sos", "draft")
	if _, err := call(); !errors.Is(err, ErrInDoubt) {
		t.Error(err)
	}
	if _, err := routine(); !errors.Is(err, errNoAnswer) {
		t.Error(err)
	}
}

func TestFilesThatCannotBeReadRefuseNoSOSAndAreSentWheneverTheyCanBe(t *testing.T) {
	n := newTablet(t)
	n.send(words("first"))
	n.wait(time.Second)
	n.files.SetFault(failing(vfs.OpRead, syscall.EIO))
	n.restart().greet()
	n.send(words("second"))
	n.send(sos("sos"))
	n.wantSending("sos")
	n.wait(time.Hour)
	n.wantSending("sos", "second")
	if _, damaged := n.Waiting(); len(damaged) != 1 {
		t.Errorf("%q are called damaged", damaged)
	}
	n.files.SetFault(nil)
	n.wait(lateRetryGap)
	n.wantSending("sos", "first", "second")
}

func TestTheFirstReportAfterFilesThatCannotBeReadMayPassOne(t *testing.T) {
	n := newTablet(t)
	n.send(sos("first"))
	n.wait(time.Second)
	n.files.SetFault(failing(vfs.OpRead, syscall.EIO))
	n.restart().greet()
	n.send(sos("second"))
	n.send(sos("third"))
	if tries := n.sending(); len(tries) != 2 || !tries[0].MayPass || tries[1].MayPass {
		t.Errorf("it sends %+v", tries)
	}
}

// destroy spoils those words in every file that has them.
func (n *tablet) destroy(words string) {
	for _, name := range n.journalFiles() {
		data, _ := vfs.ReadFile(n.files, name, 1<<30)
		if at := bytes.Index(data, []byte(words)); at >= 0 {
			file, _ := n.files.Open(name, false)
			_, _ = file.WriteAt([]byte{0}, int64(at))
		}
	}
}

func TestAReportThatTheDiskDestroysIsCalledLostUntilItIsSentAgain(t *testing.T) {
	n := newTablet(t)
	report := Report{Body: []byte("destroyed"), Key: "k", New: true}
	lost := n.send(report)
	n.send(words("sound"))
	n.destroy("destroyed")
	for range 2 {
		n.restart().greet().wait(time.Minute)
		if n.wantSending("sound"); len(n.Lost()) != 1 || n.Lost()[0].ID != lost.ID || n.Lost()[0].Bytes != lost.Bytes || n.fate(lost) != Lost {
			t.Errorf("%+v are lost", n.Lost())
		}
	}
	if n.send(report); n.sending()[1].First {
		t.Error("its retry claims to be new")
	}
	if len(n.Lost()) > 0 || len(n.restart().Lost()) > 0 || n.fate(lost) != Queued {
		t.Errorf("%+v are still lost", n.Lost())
	}
}

func TestAWaitingReportThatTheDiskDestroysWhileTheNodeRunsIsSavedAgain(t *testing.T) {
	n := newTablet(t)
	n.send(words("destroyed"))
	n.destroy("destroyed")
	for range 200 { // until the journal empties that file
		n.send(position(strings.Repeat(".", 500)))
	}
	if waiting, _ := n.restart().Waiting(); len(waiting) != 2 || len(n.Lost()) > 0 {
		t.Errorf("%d wait, and %v are lost", len(waiting), n.Lost())
	}
}

func TestAcceptedReportsGiveTheirRoomOnAFullDiskToAnSOS(t *testing.T) {
	n := newTablet(t)
	first := n.send(photo("first"))
	n.send(photo("second"))
	n.accept()
	n.wait(time.Minute)
	n.files.SetCapacity(n.files.Used())
	long := Report{Body: make([]byte, 30_000)}
	if err := n.try(long); !errors.Is(err, ErrUnsaved) {
		t.Error(err)
	}
	long.Urgent = true
	if n.send(long); n.fate(first) != Accepted {
		t.Error("it has forgotten a fate")
	}
}

func TestAnotherMemberSendsAFoldersReportsOnlyUnderTheirAuthorsName(t *testing.T) {
	n := newTablet(t)
	accepted := n.send(words("accepted"))
	n.accept()
	n.send(words("waiting"))
	n.wait(time.Minute)
	n.identity, n.hasWay = n.members[2], true
	n.restart().greet().wait(time.Minute)
	if waiting, _ := n.Waiting(); len(waiting)+len(n.Lost()) > 0 || n.fate(accepted) != "" {
		t.Errorf("it takes %+v for its own", waiting)
	}
	if n.wantSending("waiting"); n.sending()[0].Author.Name != "a/b" {
		t.Error("it has signed for another")
	}
}
