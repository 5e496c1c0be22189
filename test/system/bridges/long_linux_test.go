package bridges

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
)

func TestAnEventThatIsTooLongForATAKReachesTheStream(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	_, address := r.cotIn()
	long := strings.Repeat("x", cot.LongestEvent-1000)
	write(t, dial(t, "tcp", address), event("road", "b-m-r", time.Hour, "<remarks>"+long+"</remarks>")+event("sos", "b-a-o-tbl", time.Hour, "<remarks>"+long+"</remarks>"))
	eventually(t, "both events", func() bool { return strings.Count(stream.String(), long) == 2 })
}
