# A team's message sounded once for each member
- State: fixed
- Kind: wrong
- Case: `public/team-message-sounds-once-for-each-member`
- Found by: a tester
- Test: `TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel` in `internal/api/livemap`

ATAK sends a copy for each member, and `cot-in` publishes each. The map now keeps one alert for copies with one sender, uid and text, and chat cannot take an order's place.
