# After a post is revoked, absent tablets' acknowledgements vanish until they return
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnAcknowledgementOutlivesTheThiefThatConfirmedIt` in `internal/lab/sim`

**Cause.** The sheets of a thief's term are void, and only the tablet itself could send its acknowledgement again.

**Fix.** The [word that its neighbours keep](unheard-acknowledgement-dies-with-its-disk.md) names the term that confirmed it. They hand it over if that term is ended. While any tablet is missing, the list says `gathering`.

**Cost.** A node that keeps words looks through them every 10 s.
