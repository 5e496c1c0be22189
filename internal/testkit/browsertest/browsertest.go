// Package browsertest drives a real Chromium, for tests of pages.
package browsertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "save pictures of the pages in this `folder`")

// Tab is one open page. Any error ends the test.
type Tab struct {
	t   testing.TB
	ctx context.Context
}

// Open shows an address in a new browser, or skips the test where there is none.
func Open(t testing.TB, address string) Tab {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("no chromium on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(time.Minute))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	tab := Tab{t, ctx}
	tab.Do(chromedp.EmulateViewport(1280, 900))
	tab.Visit(address)
	return tab
}

// Beside shows an address in another tab of the same browser.
func (tab Tab) Beside(address string) Tab {
	tab.t.Helper()
	ctx, cancel := chromedp.NewContext(tab.ctx)
	tab.t.Cleanup(cancel)
	other := Tab{tab.t, ctx}
	other.Touchscreen(1280, 800)
	other.Visit(address)
	return other
}

// Visit returns once a page has loaded. The library's own wait ends early if the last page changes its address just then.
func (tab Tab) Visit(address string) {
	tab.t.Helper()
	tab.Do(chromedp.Navigate(address))
	tab.Until(`document.readyState === "complete"`)
}

// Do takes steps such as clicks.
func (tab Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	if err := chromedp.Do(tab.ctx, steps...); err != nil {
		tab.t.Fatal(err)
	}
}

// Value is a JavaScript expression's value, as text.
func (tab Tab) Value(expression string) string {
	tab.t.Helper()
	value, err := chromedp.Run(tab.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		tab.t.Fatal(err)
	}
	return value
}

// Await waits until the text that the page shows holds every one of wanted.
func (tab Tab) Await(wanted ...string) {
	tab.t.Helper()
	for deadline := time.Now().Add(time.Minute); len(wanted) > 0; {
		switch shown := tab.Value("document.body.innerText"); {
		case strings.Contains(shown, wanted[0]):
			wanted = wanted[1:]
		case time.Now().After(deadline):
			tab.t.Fatalf("the page never showed %q:\n%.3000s", wanted[0], shown)
		default:
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// Until waits until a JavaScript expression is true.
func (tab Tab) Until(expression string) {
	tab.t.Helper()
	for deadline := time.Now().Add(time.Minute); tab.Value("Boolean("+expression+")") != "true"; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			tab.t.Fatalf("%s never held:\n%.3000s", expression, tab.Value("document.body.innerText"))
		}
	}
}

// Touchscreen makes the browser that of a tablet or a phone.
func (tab Tab) Touchscreen(width, height int64) {
	tab.t.Helper()
	tab.Do(chromedp.EmulateViewport(width, height, chromedp.EmulateMobile, chromedp.EmulateTouch))
}

// Tap touches the middle of the first element that a selector matches.
func (tab Tab) Tap(selector string) {
	tab.t.Helper()
	element := fmt.Sprintf("document.querySelector(%q)", selector)
	tab.Until(element + "?.checkVisibility()")
	tab.Value(element + `.scrollIntoView({block: "nearest"})`)
	tab.TapAt("(r => [r.x + r.width / 2, r.y + r.height / 2])(" + element + ".getBoundingClientRect())")
}

// TapAt touches the place [x, y] that a JavaScript expression gives.
func (tab Tab) TapAt(expression string) {
	tab.t.Helper()
	var x, y float64
	if _, err := fmt.Sscanf(tab.Value(expression), "%g,%g", &x, &y); err != nil {
		tab.t.Fatal(err)
	}
	tab.Do(chromedp.TapXY(x, y))
}

// Type replaces what an input holds.
func (tab Tab) Type(selector, text string) {
	tab.t.Helper()
	tab.Value(fmt.Sprintf("document.querySelector(%q).value = ''", selector))
	tab.Do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// Picture saves a screenshot, if the test was run with -screenshots.
func (tab Tab) Picture(name string) {
	tab.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(tab.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		tab.t.Fatal(err)
	}
}
