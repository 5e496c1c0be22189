# An empty search counted no tablets, and a wrong token showed raw JSON
- State: fixed
- Kind: promise
- Case: P10
- Found by: an independent tester (a model)
- Test: `TestAWrongTokenForThePageGetsAHint` in `internal/api/httpapi`, `TestNoFilterHidesWhatASearchShouldFind` in `internal/api/httpapi`

**How it showed.** A search with no match said "0 of 0 tablets". A browser with a wrong token showed the API's error.

**Cause.** The count was of the matches, and the page shared the API's refusal.

**Fix.** The count is then of the site, and the page's refusal says that the token is the password. The row of a revoked tablet is kept by the roster.

**Cost.** None that was measured.
