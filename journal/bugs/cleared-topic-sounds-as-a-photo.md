# A cleared topic sounded as a photo
- State: fixed
- Kind: wrong
- Case: `connectors/cleared-topic-sounds-as-a-photo`
- Found by: a tester
- Test: `TestAReadingIsShownHoweverLooseOrItsOldValueIsDoubted` in `internal/api/livemap`

An empty payload was taken for one that is not text. The crews now read that the topic has been cleared.
