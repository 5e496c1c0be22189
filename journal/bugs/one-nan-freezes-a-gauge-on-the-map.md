# One NaN froze a gauge on the map
- State: fixed
- Kind: wrong
- Case: `public/one-nan-freezes-a-gauge-on-the-map`
- Found by: a tester
- Test: `TestAReadingIsShownHoweverLooseOrItsOldValueIsDoubted` in `internal/api/livemap`

A reading that was not strict JSON was only counted, and the old value passed for the latest. NaN, infinities, numbers in quotes and trailing commas are now read. After any other message with no position, the map marks its topic's point as not the latest reading, and ATAK as "last known".
