package mix

import "testing"

func TestRowsAddUpAlikeWithoutGFNI(t *testing.T) {
	defer func(had bool) { hasGFNI = had }(hasGFNI)
	hasGFNI = false
	TestEveryProcessorAddsRowsAlike(t)
}
