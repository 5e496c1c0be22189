package main

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"
)

// The pages are made here so that the program need not carry a Markdown converter.
var manualFolder = flag.String("manual", "", "keep the man pages in this `folder`, as packaging/build does")

// asMarkdown keeps a command's help as it is typed when the converter reads it.
func asMarkdown(cmd *cobra.Command) {
	cmd.Long = strings.NewReplacer("*", `\*`, "_", `\_`, "<", `\<`).Replace(cmd.Long)
	for _, child := range cmd.Commands() {
		asMarkdown(child)
	}
}

func TestEveryCommandHasAManPage(t *testing.T) {
	root, folder := newRootCommand(), cmp.Or(*manualFolder, t.TempDir())
	root.DisableAutoGenTag = true
	asMarkdown(root)
	if err := doc.GenManTree(root, &doc.GenManHeader{Section: "1", Source: "tidecast", Manual: "tidecast manual"}, folder); err != nil {
		t.Fatal(err)
	}
	for _, cmd := range root.Commands() {
		page, err := os.ReadFile(filepath.Join(folder, "tidecast-"+cmd.Name()+".1"))
		if cmd.IsAvailableCommand() && (cmd.Short == "" || !strings.Contains(string(page), cmd.Short[:10])) {
			t.Errorf("the page for %s does not say what it does: %v", cmd.Name(), err)
		}
	}
}
