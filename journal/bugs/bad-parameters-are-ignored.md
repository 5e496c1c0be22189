# Empty, repeated and unknown parameters were ignored
- State: fixed
- Kind: promise
- Case: `clients/bad-parameters-are-ignored`
- Found by: an independent tester (a model)
- Test: `TestEmptyRepeatedAndUnknownParametersAreRefusedEverywhere` in `internal/api/httpapi`

**How it showed.** An empty `after` read everything again, and an empty `publisher` published twice.

**Cause.** Only names were checked, and not on every route.

**Fix.** Every route under `/v1` checks names, and refuses empty and repeated values.

**Cost.** A program that sends `after=` for the start must leave it out.
