// Command disks serves the audit's disks to the recorded check, on the folder that it is given. It answers each of these lines with the disk's path:
//
//	load NAME FOLDER   makes a disk with a copy of the folder
//	off NAME           cuts its power
//	on NAME            makes a disk of what the cut left
package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"tidecast/test/audit/disk"
)

const syncTime = 2 * time.Millisecond

func main() {
	if err := serve(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "disks:", err)
		os.Exit(1)
	}
}

func serve(folder string) error {
	mount, err := disk.NewMount(folder)
	if err != nil {
		return err
	}
	disks, random := map[string]*disk.Disk{}, rand.New(rand.NewPCG(1, 1))
	powerOn := func(image disk.Image) *disk.Disk { return mount.PowerOn(image, syncTime, func(disk.Sector) {}) }
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.SplitN(lines.Text(), " ", 3)
		name := words[1]
		switch words[0] {
		case "load":
			image, err := disk.Load(words[2])
			if err != nil {
				return err
			}
			disks[name] = powerOn(image)
		case "off":
			disks[name].PowerOff()
		case "on":
			disks[name] = powerOn(disks[name].Snapshot(random))
		default:
			return fmt.Errorf("there is no command %q", words[0])
		}
		fmt.Println(disks[name].Path)
	}
	return mount.Close()
}
