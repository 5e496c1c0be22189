package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/testkit/anydisk"
	"tidecast/internal/testkit/meshtest"
)

const asProgram = "TIDECAST_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	m.Run()
}

// program is tidecast as a process of its own, for tests of signals and pipes.
func program(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(meshtest.Context(t), os.Args[0], args...)
	cmd.Env = []string{asProgram + "=1", anydisk.Setting}
	return cmd
}

// awaitLine starts cmd, and reads one of its outputs up to a line that holds want.
func awaitLine(t *testing.T, cmd *exec.Cmd, open func() (io.ReadCloser, error), want string) io.Closer {
	t.Helper()
	output, err := open()
	if err != nil || cmd.Start() != nil {
		t.Fatal("it did not start:", err)
	}
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), want); {
		if !lines.Scan() {
			t.Fatalf("it never printed %q", want)
		}
	}
	return output
}

func TestMistypedCommandsNameTheCause(t *testing.T) {
	utf16 := saveFile(t, "\xff\xfe"+strings.Repeat("a\x00", 20))
	for args, want := range map[string]string{
		"export site/post":                               "missing; usage: tidecast export FOLDER DESTINATION",
		"site revoke Boat 5":                             `"5" is one argument too many`,
		"node absent --quota 1,5GB":                      "no comma",
		"import absent stick --quota 20":                 "40MB or more",
		"node absent --max-links 0":                      "1 or more",
		"node absent --token-file " + utf16:              "one line of ASCII",
		"subscribe --node 127.0.0.1:9999999":             "not a host[:port]",
		"publish --key= --node :0 text":                  "--key is empty",
		"site list --dir=":                               "--dir is empty",
		"publish --subject a --subject b --node :0 text": "only once",
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(args))
		if err := root.ExecuteContext(meshtest.Context(t)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
	}
}

func TestNodeAddress(t *testing.T) {
	for typed, want := range map[string]string{
		"localhost": "localhost:7380", ":7400": "127.0.0.1:7400", "http://[::1]:7400/": "[::1]:7400", "127.0.0.2\r": "127.0.0.2:7380",
		"7380": "", "https://localhost:7380": "", "localhost:7380/v1": "", "localhost:http": "",
	} {
		if got, err := nodeAddress(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q, %v", typed, got, err)
		}
	}
}

func TestRepeatedSignalsEndACommandThatIsStuck(t *testing.T) {
	t.Parallel()
	stuck := program(t, "site", "init", "--dir", t.TempDir(), "--roster", "/dev/stdin")
	roster, err := stuck.StdinPipe()
	if err != nil || stuck.Start() != nil {
		t.Fatal("it did not start:", err)
	}
	_, _ = roster.Write(make([]byte, 1<<20)) // returns once the program is reading, and so catches signals
	go func() {
		for stuck.Process.Signal(syscall.SIGTERM) == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	if err := stuck.Wait(); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("it ended with %v", err)
	}
}

func TestASecondNodeIsAddedToTheFirst(t *testing.T) {
	status, _, err := newRootCommand().Find([]string{"status"})
	if noError(t, err, status.ParseFlags([]string{"--node", "post", "--node", "spare"})); status.Flag("node").Value.String() != "spare,post" {
		t.Errorf("the nodes are %v", status.Flag("node").Value)
	}
}
