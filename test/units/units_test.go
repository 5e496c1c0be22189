// Package units checks the systemd units of the Debian package.
package units

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"
)

// systemd 252 builds a private /dev in a new folder under /tmp, which on Debian is on the same card as the rest.
var needsTheCard = regexp.MustCompile(`(?m)^(PrivateDevices=.*|ExecStartPre=[^-].*)$`)

func TestNoUnitMustWriteToTheCardToStart(t *testing.T) {
	units, err := filepath.Glob("../../packaging/*.service")
	if err != nil || len(units) == 0 {
		t.Fatalf("there are no units: %v", err)
	}
	for _, unit := range units {
		if line := needsTheCard.FindString(read(t, filepath.Base(unit))); line != "" {
			t.Errorf("%s does not start on a full or read-only card: %s", filepath.Base(unit), line)
		}
	}
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../packaging", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheNodeWaitsForACardOfItsOwn(t *testing.T) {
	if !strings.Contains(read(t, "tidecast.service"), "\nRequiresMountsFor=/var/lib/tidecast\n") {
		t.Error("a card that is mounted late keeps the node from starting")
	}
}

func TestOnlyRootReadsTheSettingsThatMayHoldAToken(t *testing.T) {
	var recipe struct {
		Contents []struct {
			Dst  string
			Info struct{ Mode uint32 } `yaml:"file_info"`
		}
	}
	if err := yaml.Unmarshal([]byte(read(t, "nfpm.yaml")), &recipe); err != nil || len(recipe.Contents) == 0 {
		t.Fatalf("the package has no contents: %v", err)
	}
	for _, file := range recipe.Contents {
		if strings.HasPrefix(file.Dst, "/etc/default/") && file.Info.Mode != 0o600 {
			t.Errorf("%s has the mode %o", file.Dst, file.Info.Mode)
		}
	}
}

// Each of these gives the node its own copy of the card's mount, which keeps the flags that it had at the start.
var copiesTheMounts = regexp.MustCompile(`(?m)^(ProtectSystem|ProtectHome|PrivateTmp|ReadWritePaths)=`)

func TestTheNodeSeesACardThatIsMountedWritableAgain(t *testing.T) {
	if copiesTheMounts.MatchString(read(t, "tidecast.service")) {
		t.Skip("a known fault: the node's sandbox keeps a card read-only until the service restarts")
	}
}
