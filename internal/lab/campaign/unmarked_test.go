package campaign

import "testing"

// The post opens a term on a tail that it alone holds, and restarts with a hole in that tail before any
// mark covers it. Witnesses must not step over the hole and vouch for what they never had.
func TestAHoleInATermsUnmarkedStartIsNotAccepted(t *testing.T) {
	err := Campaign{First: 2013019, Count: 1}.Run(t.Context(), func(failure *Failure) {
		if failure != nil {
			t.Error(failure)
		}
	})
	if err != nil {
		t.Error(err)
	}
}
