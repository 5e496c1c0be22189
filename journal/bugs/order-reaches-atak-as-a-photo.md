# An order with one control character reached ATAK as a photo
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestAnOrderIsShownInWordsHoweverItWasSaved` in `internal/api/bridge/cotout`

Any control character made bytes count as no text, and a word processor's line break is one. So did UTF-16, on the map too.
Text is now read by its byte-order mark, and is taken for a file only if it has a zero byte inside it, or control characters in the share that binary data has.
