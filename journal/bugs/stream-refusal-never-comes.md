# A refusal did not reach a client that was still sending
- State: fixed
- Kind: hang
- Case: `clients/stream-refusal-never-comes`, `clients/large-photo-gets-no-answer`
- Found by: an independent tester (a model)
- Test: `TestARefusalReachesAClientThatIsStillSending` in `internal/api/httpapi`

**How it showed.** A stream with a misspelt parameter got no answer in 15 s. A photo of 8 MB got a broken pipe, and never its 413.

**Cause.** net/http reads 256 KB of an unread body before it answers, and closes on a longer one.

**Fix.** Every refusal that comes before the body is read goes through `answerUnread`. It answers at once, with a length, and reads on while a body of known length keeps coming, for up to 30 s.
