package main

import (
	"encoding/binary"
	"encoding/csv"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/testkit/meshtest"
)

func TestAnInquiryFindsWhoAcknowledgedEachOrder(t *testing.T) {
	t.Parallel()
	mesh, export := meshtest.Start(t, 4), filepath.Join(t.TempDir(), "stick")
	post := mesh.Nodes[0]
	use(t, post, newPublishCommand(), "", "1\n", "--urgent", "=Evacuate")
	use(t, post, newPublishCommand(), "", "2\n", "no order")
	use(t, post, newPublishCommand(), "", "3\n", "--urgent", "--to", "Even", "Go")
	for _, node := range mesh.Nodes {
		node.Await("the orders", func(s tidecast.Status) bool { return s.Delivered == 3 })
	}
	for node, seq := range map[int]uint64{1: 3, 3: 1} {
		tablet, order := mesh.Nodes[node], tidecast.Cursor{Seq: seq}
		noError(t, tablet.Acknowledge(meshtest.Context(t), order))
		tablet.Await("the post's confirmation", func(tidecast.Status) bool { return tablet.AcknowledgementConfirmed(order) })
	}
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	list := func(want []string, args ...string) error {
		t.Helper()
		out, _, err := run(t, append([]string{"read", "--acknowledgements"}, args...)...)
		rows, _ := csv.NewReader(strings.NewReader(out)).ReadAll()
		var got []string
		for _, row := range rows[1:] {
			if want != nil && (row[4] == "yes") != (strings.HasSuffix(row[5], ".000Z") && row[3] == "yes") {
				t.Errorf("a row is %q", row)
			}
			got = append(got, strings.Join([]string{row[0], row[2], row[4], row[6], row[7], row[8]}, "|"))
		}
		if want != nil && !slices.Equal(got, want) {
			t.Errorf("%q gave %q", args, got)
		}
		return err
	}
	all := []string{"1|tablet-1|not known|||'=Evacuate", "1|tablet-2|not known|||'=Evacuate", "1|tablet-3|yes|||'=Evacuate",
		"3|tablet-1|yes|for_others|Even|Go", "3|tablet-2|not known||Even|Go"}
	exportOf := func(node int) {
		_, _, err := run(t, "export", mesh.Nodes[node].Config.Dir, export)
		noError(t, err)
	}
	exportOf(2)
	refusedWith(t, list(nil, export), "only a post or a spare has the roster")
	exportOf(0)
	exportOf(1)
	noError(t, list(all, export))
	noError(t, list(all, post.Config.Dir))
	noError(t, list(all[3:], export, "--text=go", "--since=1969-12-01"))
	alterSheets(t, filepath.Join(post.Config.Dir, "log", rollcall.ShelfName))
	exportOf(0)
	noError(t, list(all, export))

	receipts := filepath.Join(export, "receipts.state")
	noError(t, os.Truncate(receipts, 10))
	_, _, err := run(t, "export", mesh.Nodes[2].Config.Dir, export)
	refusedWith(t, err, "the stick's receipts for orders were damaged")
	noError(t, os.Remove(receipts))
	refusedWith(t, list([]string{"1|not known|not known|||'=Evacuate", "3|not known|not known||Even|Go"}, export), "this export has no receipts")
}

// alterSheets has each sheet of a shelf list more members, and keeps its checksum right.
func alterSheets(t *testing.T, path string) {
	const slotSize, membersAt = 512, 14 + 55
	shelf, err := os.ReadFile(path)
	noError(t, err)
	for slot := range slices.Chunk(shelf, slotSize) {
		slot[membersAt] |= 0x80
		binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
	}
	noError(t, os.WriteFile(path, shelf, 0o600))
}
