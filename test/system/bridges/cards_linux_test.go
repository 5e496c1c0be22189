package bridges

import (
	"fmt"
	"os/exec"
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestAGroupIsJoinedOnMoreCardsThanOneSocketMayHave(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r, flags := newRow(t), []string{"--listen", "239.2.3.9:6969"}
	r.post = newAddress() // it needs no node for this
	const pairs = 12
	for n := range pairs {
		near, far := fmt.Sprint("near", n), fmt.Sprint("far", n)
		if exec.Command("ip", "link", "add", near, "type", "veth", "peer", "name", far).Run() != nil {
			t.Skip("this kernel makes no virtual cards")
		}
		defer run(t, "ip", "link", "del", near)
		run(t, "ip", "link", "set", near, "up")
		run(t, "ip", "link", "set", far, "up")
		flags = append(flags, "--interface", near, "--interface", far)
	}
	r.bridge("cot-in", flags...).await(fmt.Sprintf(`joined 239.2.3.9 on (\w+, ){%d}\w+\n`, 2*pairs-1))
}
