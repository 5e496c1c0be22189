# Clients that read no answers kept their memory for good
- State: fixed
- Kind: hang
- Case: `clients/stuck-streams-shut-out-photos`
- Found by: an independent tester (a model)
- Test: `TestNoAnswerToAStreamIsWrittenWithoutADeadline` in `internal/api/httpapi`
- Now tested by: `TestAClientThatTakesNothingIsGivenUp`, `TestAStreamWhoseAnswersAreNotReadIsEnded`

**How it showed.** Five stuck streams made every photo get 503 on an idle mesh.

**Cause.** A stream's answers were written with no deadline.

**Fix.** Each write has 30 s. Streams also [no longer share a budget](backlogs-shut-out-photos.md) with other requests.
