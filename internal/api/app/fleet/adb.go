package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

const (
	appID    = "org.tidecast"
	setupURI = "content://" + appID + ".setup"
	// stepPatience allows for a slow tablet on a busy hub.
	stepPatience = 5 * time.Minute
)

// device is a line of `adb devices`.
type device struct{ serial, state string }

// advice is by the words of adb's that call for it.
var advice = map[string]string{
	"unauthorized":                       "unlock the tablet, and allow USB debugging from this computer",
	"offline":                            "plug it in again",
	"INSTALL_FAILED_UPDATE_INCOMPATIBLE": "the app on it was signed with another key; build with that one, since uninstalling deletes the tablet's log and unsent reports",
	"INSTALL_FAILED_VERSION_DOWNGRADE":   "it has a newer release already",
	"INSTALL_FAILED_OLDER_SDK":           "the app needs Android 10 or later",
	"INSTALL_FAILED_NO_MATCHING_ABIS":    "the app needs a 64-bit Arm system",
}

func explain(said string) error {
	said = strings.Join(strings.Fields(said), " ")
	for words, remedy := range advice {
		if strings.Contains(said, words) {
			return fmt.Errorf("%s (%.300s)", remedy, said)
		}
	}
	return fmt.Errorf("adb said %.300q", said)
}

// adb returns what it printed, which must hold sign: several of Android's commands succeed whatever happens.
func (i Installer) adb(ctx context.Context, input, sign string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stepPatience, fmt.Errorf("adb gave no answer in %v", stepPatience))
	defer cancel()
	cmd := exec.CommandContext(ctx, i.ADB, args...)
	cmd.Stdin, cmd.WaitDelay = strings.NewReader(input), 5*time.Second // the server that adb starts may keep its output open
	output, err := cmd.CombinedOutput()
	switch {
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case cmd.ProcessState == nil:
		return "", fmt.Errorf("install adb, or name it with --adb: %w", err)
	case !cmd.ProcessState.Success() || !strings.Contains(string(output), sign):
		return "", explain(string(output))
	}
	return string(output), nil
}

func (i Installer) devices(ctx context.Context) (all []device, err error) {
	listed, err := i.adb(ctx, "", "List of devices", "devices")
	for line := range strings.Lines(listed) {
		if serial, state, found := strings.Cut(strings.TrimSpace(line), "\t"); found {
			all = append(all, device{serial, state})
		}
	}
	return all, err
}

var setupAnswer = regexp.MustCompile(`answer=([^}\s]*)`)

// setUp may be repeated. The keys go by standard input, so they are in no list of processes and no shared folder.
func (i Installer) setUp(ctx context.Context, serial, name string, form url.Values) error {
	run := func(input, sign string, args ...string) (string, error) {
		return i.adb(ctx, input, sign, append([]string{"-s", serial}, args...)...)
	}
	if _, err := run("", "Success", "install", "-r", "-g", i.APK); err != nil {
		return fmt.Errorf("install the app: %w", err)
	}
	complaint, err := run(form.Encode(), "", "shell", "content", "write", "--uri", setupURI)
	if err == nil && strings.Contains(complaint, "Error") {
		err = explain(complaint)
	}
	if err != nil {
		return fmt.Errorf("send the keys: %w", err)
	}
	said, err := run("", "answer=", "shell", "content", "call", "--uri", setupURI, "--method", "configure")
	if err == nil {
		err = checkAnswer(setupAnswer.FindStringSubmatch(said)[1], name)
	}
	if err != nil {
		return fmt.Errorf("enrol: %w", err)
	}
	if _, err := run("", "Added", "shell", "dumpsys", "deviceidle", "whitelist", "+"+appID); err != nil {
		return fmt.Errorf("exempt the app from battery saving: %w", err)
	}
	// Android starts no app at boot until it has been opened once.
	if _, err := run("", "Status:", "shell", "am", "start", "-W", "-n", appID+"/.MapActivity"); err != nil {
		return fmt.Errorf("open the app: %w", err)
	}
	return nil
}

func checkAnswer(encoded, name string) error {
	switch answer, err := url.ParseQuery(encoded); {
	case err != nil:
		return err
	case answer.Get("refusal") != "":
		return errors.New(answer.Get("refusal"))
	case answer.Get("name") != name:
		return fmt.Errorf("the keys did not arrive: the tablet's name is %q", answer.Get("name"))
	}
	return nil
}
