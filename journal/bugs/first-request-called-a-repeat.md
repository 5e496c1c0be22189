# A request that was sent once was called a repeat
- State: fixed
- Kind: promise
- Case: `clients/first-request-called-a-repeat`
- Found by: an independent tester (a model)
- Test: `TestARequestWithoutAKeyIsNeverInvitedToRetryWhatIsTaken` in `internal/api/httpapi`

**How it showed.** A request with no key, held up for 13 s, was answered `"repeat":true`.

**Cause.** The outcome of the node's own second attempt was passed on.

**Fix.** A request whose key was drawn is never a repeat.
