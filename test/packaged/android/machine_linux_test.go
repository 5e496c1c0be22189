package android

import (
	"context"
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var qemu = flag.Bool("qemu", false, "run the arm64 programs in qemu-system-aarch64, on a kernel that is downloaded from Debian")

// newestKernel is apt's pattern for Debian's current one with pages of 16 KB.
const newestKernel = "?and(?name(^linux-image-[0-9].*-arm64-16k$),?reverse-depends(?exact-name(linux-image-arm64-16k)))"

// This test's own program is the machine's init. There it runs TestAShiftWithinAndroidsLimits.
func TestTheArmProgramsInAMachine(t *testing.T) {
	if !*qemu {
		t.Skip("pass -qemu")
	}
	debian := strings.TrimSpace(run(t, "", "../../../packaging/android/unpack", "trixie", "arm64", "musl", newestKernel))
	root, image := t.TempDir(), filepath.Join(t.TempDir(), "initrd")
	build := func(system, file string, what ...string) {
		run(t, "", append(append([]string{"env", "CGO_ENABLED=0", "GOARCH=arm64", "GOOS=" + system, "go"}, what[1:]...),
			"-trimpath", "-ldflags=-s -w", "-o", filepath.Join(root, file), what[0])...)
	}
	build("android", libraries+"/libtidecast.so", "tidecast/cmd/tidecast", "build")
	build("android", libraries+"/libtidecastmap.so", "tidecast/cmd/tidecast-map", "build")
	build("linux", linuxBuild, "tidecast/cmd/tidecast", "build")
	build("linux", "init", ".", "test", "-c")
	// musl's loader stands in for Android's, which the programs name and need nothing of.
	kernel := run(t, "", "bash", "-ec", `cd "$1"; mkdir -p proc dev tmp system/bin
		cp "$2/usr/lib/aarch64-linux-musl/libc.so" system/bin/linker64
		xz -dc "$2"/usr/lib/modules/*/kernel/drivers/net/dummy.ko.xz >dummy.ko
		chmod -R a+rX .; find . | cpio -o -H newc >"$3"; printf %s "$2"/boot/vmlinuz-*`, "bash", root, debian, image)

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	console, err := exec.CommandContext(ctx, "qemu-system-aarch64", "-machine", "virt", "-cpu", "cortex-a76", "-smp", "2", "-m", "2G",
		"-nic", "none", "-nographic", "-no-reboot", "-kernel", kernel, "-initrd", image,
		"-append", "quiet panic=-1 "+machineVariable+"=1 -- -test.v -test.run WithinAndroidsLimits").CombinedOutput()
	if t.Logf("%s", console); err != nil || !strings.Contains(string(console), "--- PASS: TestAShiftWithinAndroidsLimits") {
		t.Fatal("the shift failed:", err)
	} else if strings.Contains(string(console), "SIGSYS") {
		t.Fatal("a program made a forbidden call, and was started again")
	}
}
