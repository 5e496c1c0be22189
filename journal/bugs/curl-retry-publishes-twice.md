# A slow request with no key outlasted its proxy, and was sent twice
- State: fixed
- Kind: wrong
- Case: `clients/curl-retry-publishes-twice`
- Found by: an independent tester (a model)
- Test: `TestAKeylessRequestThatIsTakenIsAnsweredInTimeAndAtAStop` in `internal/api/httpapi`

**How it showed.** Behind nginx, `curl --retry 1` put over 200 lines of one batch in the stream twice.

**Cause.** The limit of 30 s was looked at only between attempts, and one attempt lasts as long as it makes progress. The proxy answered 504 after its minute.

**Fix.** The 30 s are a deadline on all attempts together. The answer is then 424, with the key.

**Cost.** A batch with no key that needs over 30 s now gets 424, where it might have ended with 200.
