package bridges

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// Readings and events each come at half of 300 a second.
	gap   = time.Second / 150
	count = 1200
	units = 20
)

func numbersIn(text, pattern string) (numbers []int) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		number, _ := strconv.Atoi(match[1])
		numbers = append(numbers, number)
	}
	return numbers
}

// repeatsIn fails unless numbers has each of 1 to last, and first has those of each source in order.
// The sources made them in rotation. A bridge lets its sources take turns, so one may overtake another.
func repeatsIn(t *testing.T, what string, numbers []int, last, sources int) int {
	t.Helper()
	came := map[int]bool{}
	for _, number := range numbers {
		if number < 1 || number > last {
			t.Fatalf("%s %d was never sent", what, number)
		}
		if before := number - sources; before > 0 && !came[before] {
			t.Fatalf("%s %d came before %d", what, number, before)
		}
		came[number] = true
	}
	if len(came) != last {
		t.Fatalf("%d of %d %ss came", len(came), last, what)
	}
	return len(numbers) - last
}

// expectEachEventOnceOrReplaced wants each unit's events in order. A position that waits for a second
// gives way to the next, so exactly as many may be missing as the bridges have said that they replaced.
func expectEachEventOnceOrReplaced(t *testing.T, numbers []int, bridges ...*process) {
	t.Helper()
	latest, replaced := map[int]int{}, 0
	for _, number := range numbers {
		if number > count+1 || number <= latest[number%units] {
			t.Fatalf("event %d came after %d", number, latest[number%units])
		}
		latest[number%units] = number
	}
	for _, bridge := range bridges {
		replaced += slices.Max(append(numbersIn(bridge.printed.String(), `replaced a waiting position.*\((\d+) so far`), 0))
	}
	if t.Logf("%d positions were replaced", replaced); len(numbers)+replaced != count+1 {
		t.Errorf("%d of %d events came", len(numbers), count+1)
	}
}

// sendEvents is a sender that holds its events while its connection is down.
func sendEvents(t *testing.T, address string, events []string) {
	for began, sent := time.Now(), 0; sent < len(events) && time.Since(began) < patience; time.Sleep(gap) {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			continue
		}
		for ; sent < len(events); sent++ {
			if time.Sleep(time.Until(began.Add(time.Duration(sent) * gap))); hasEnded(connection) {
				break
			}
			if _, err := io.WriteString(connection, events[sent]); err != nil {
				t.Error(err)
			}
		}
		_ = connection.Close()
	}
}

// hasEnded asks the system. A goroutine that read the end might not yet have run, in a sender that has been held up.
func hasEnded(connection net.Conn) (ended bool) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			n, _, failure := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_DONTWAIT)
			ended = n <= 0 && !errors.Is(failure, syscall.EAGAIN)
		})
	}
	return ended || err != nil
}

func reading(n int) string {
	return fmt.Sprintf(`{"reading":%d,"lat":51.5,"lon":-2.6,"note":"%900s"}`, n, "")
}

const readingPattern = `(?m)^\{"topic":"gauges/4","json":\{"reading":(\d+),`

func TestReadingsAndEventsCrossThreeHopsToTheMapAndATAKClient(t *testing.T) {
	if _, err := os.Stat("testdata/tak/node_modules"); err != nil {
		t.Skip("node-cot is not installed: see .ci/run")
	}
	begin(t)
	broker := startBroker(t)
	brokerPort := portOf(broker.address)
	made, err := exec.Command("node", "testdata/tak/events.js", fmt.Sprint(count+1), fmt.Sprint(units)).Output()
	if err != nil {
		t.Fatal(err)
	}
	events, mapProgram := slices.Collect(strings.Lines(string(made))), filepath.Join(t.TempDir(), "map")
	if printed, err := exec.Command("go", "build", "-o", mapProgram, "tidecast/cmd/tidecast-map").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	r, inAddress, outPort := startRow(t), newAddress(), portOf(newAddress())
	mqtt := r.bridge("mqtt", "--broker", broker.address, "--topic", "gauges/#")
	cotIn := r.bridge("cot-in", "--listen", inAddress)
	firstCotIn := cotIn
	cotOut := start(t, r.program, "bridge", "cot-out", "--state", r.state, "--node", r.far, "--port", outPort)
	mapAddress := start(t, mapProgram, "--node", r.far, "--port", "0", "--state", filepath.Join(t.TempDir(), "map.json")).await(`http://\S+`)
	tak, stream := start(t, "node", "testdata/tak/client.js", outPort), r.follow()
	mqtt.await("subscribed")
	cotIn.await("taking events")
	tak.await(`"type":"t-x-c-t-r"`)

	sensor := exec.Command("mosquitto_pub", "-h", "127.0.0.1", "-p", brokerPort, "-q", "1", "-t", "gauges/4", "-l")
	readings, err := sensor.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	launch(t, sensor)
	var senders sync.WaitGroup
	defer senders.Wait()
	began := time.Now()
	senders.Go(func() { sendEvents(t, inAddress, events[:count]) })
	senders.Go(func() {
		for n := 1; n <= count; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * gap)))
			fmt.Fprintln(readings, reading(n))
		}
	})
	for _, restart := range []struct {
		bridge **process
		signal syscall.Signal
	}{{&mqtt, syscall.SIGKILL}, {&cotIn, syscall.SIGTERM}, {&cotOut, syscall.SIGKILL}} {
		time.Sleep(count * gap / 5)
		(*restart.bridge).stop(restart.signal)
		time.Sleep(count * gap / 20)
		*restart.bridge = (*restart.bridge).again()
	}
	senders.Wait()
	tak.await(fmt.Sprintf(`"number":%d\}`, count))
	eventually(t, "the last reading", func() bool { return strings.Contains(stream.String(), reading(count)) })
	t.Logf("%d updates were offered in %v, and had all come after %v", 2*count, count*gap, time.Since(began))

	datagram, err := net.Dial("udp", inAddress)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(datagram, events[count])
	_ = datagram.Close()
	last := fmt.Sprintf(`{"id":"boat-%d","type":"a-f-G","callsign":"Łódź S&R <%[1]d>","number":%d}`, (count+1)%units, count+1)
	tak.await(regexp.QuoteMeta(last))
	eventually(t, "the last event", func() bool { return strings.Contains(stream.String(), fmt.Sprintf(">%d x", count+1)) })

	t.Logf("killing the MQTT bridge repeated %d readings", repeatsIn(t, "reading", numbersIn(stream.String(), readingPattern), count, 1))
	for latest := count + 2 - units; latest <= count+1; latest++ {
		eventually(t, "each boat's latest", func() bool { return strings.Contains(stream.String(), fmt.Sprintf(">%d x", latest)) })
		tak.await(fmt.Sprintf(`"number":%d\}`, latest))
		if numbers := numbersIn(tak.printed.String(), fmt.Sprintf(`"boat-%d",.*"number":(\d+)`, latest%units)); !slices.IsSorted(numbers) {
			t.Errorf("the TAK client saw boat %d go back: %v", latest%units, numbers)
		}
	}
	cotIn.stop(syscall.SIGTERM) // so that it gives its totals
	expectEachEventOnceOrReplaced(t, numbersIn(stream.String(), `>(\d+) x`), firstCotIn, cotIn)
	eventually(t, "both on the map", func() bool {
		answer, err := http.Get(mapAddress + "changes")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = answer.Body.Close() }()
		shown, _ := io.ReadAll(answer.Body)
		return strings.Contains(string(shown), fmt.Sprintf(`"reading":%d`, count)) && strings.Contains(string(shown), fmt.Sprintf(`"remarks":"%d x`, count+1))
	})
}
