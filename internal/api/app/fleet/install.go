package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
)

const (
	// atOnce is as many as a USB hub serves well.
	atOnce = 8
	// namesShown keeps a table of hundreds from burying the results.
	namesShown = 10
)

// Installer sets up those of a table's tablets that are plugged in.
type Installer struct {
	ADB, APK string
	Office   enrol.Office
}

// Run prints a line for each device. It fails if any could not be set up, though only after it has tried them all.
func (i Installer) Run(ctx context.Context, tablets []Tablet, out io.Writer) error {
	if _, err := os.Stat(i.APK); err != nil {
		return err
	}
	authority, err := i.Office.Authority()
	if err != nil {
		return err
	}
	devices, err := i.devices(ctx)
	if err != nil {
		return err
	} else if len(devices) == 0 {
		return errors.New("adb sees no tablet: plug them in, with USB debugging on")
	}
	listed, plugged := map[string]Tablet{}, map[string]int{}
	for _, d := range devices {
		plugged[serialKey(d.serial)]++
	}
	var absent, unnumbered []string
	for _, tablet := range tablets {
		if key := serialKey(tablet.Serial); tablet.Serial == "" {
			unnumbered = append(unnumbered, tablet.Name)
		} else if listed[key] = tablet; plugged[key] == 0 {
			absent = append(absent, tablet.Name)
		}
	}
	var (
		work  errgroup.Group
		mu    sync.Mutex
		ready int
	)
	work.SetLimit(atOnce)
	for _, d := range devices {
		work.Go(func() error {
			tablet := listed[serialKey(d.serial)]
			err := i.serve(ctx, authority, d, tablet, plugged[serialKey(d.serial)])
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				fmt.Fprintf(out, "FAILED\t%s\t%s\t%v\n", d.serial, tablet.Name, err)
				return err
			}
			ready++
			fmt.Fprintf(out, "ready\t%s\t%s\n", d.serial, tablet.Name)
			return nil
		})
	}
	err = work.Wait()
	fmt.Fprintf(out, "Ready: %d of the %d plugged in.\n", ready, len(devices))
	printNames(out, "Not plugged in", absent)
	printNames(out, "With no serial in the table", unnumbered)
	if err != nil {
		return fmt.Errorf("%d failed; it is safe to run this again", len(devices)-ready)
	}
	return nil
}

func (i Installer) serve(ctx context.Context, authority *site.Authority, d device, tablet Tablet, withThatSerial int) error {
	switch {
	case withThatSerial > 1:
		return errors.New("several devices have this serial, and no two may share a key")
	case d.state != "device":
		return explain(d.state)
	case tablet.Name == "":
		return errors.New("no row has this serial, so it was left alone")
	}
	form, name, err := tablet.form(i.Office, authority)
	if err != nil {
		return err
	}
	return i.setUp(ctx, d.serial, name, form)
}

func printNames(out io.Writer, what string, names []string) {
	if len(names) > namesShown {
		fmt.Fprintf(out, "%s: %s and %d more.\n", what, strings.Join(names[:namesShown], ", "), len(names)-namesShown)
	} else if len(names) > 0 {
		fmt.Fprintf(out, "%s: %s.\n", what, strings.Join(names, ", "))
	}
}
