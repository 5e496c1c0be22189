"""Small records, for the judgements that few trials reach: python3 -m unittest"""
import unittest

import checks
from checks import Fields


def cursor(seq: int, term: int) -> str:
    return f"{seq}@site.{term}.0"


def update(seq: int, term: int, subject: str, name: str, second: int, **marks: object) -> Fields:
    return dict(seq=seq, cursor=cursor(seq, term), subject=subject, name=name, sha=name, time=f"2027-01-01T00:00:{second:02}Z", **marks)


def put(at: int, version: str, answer: str) -> Fields:
    return dict(kind="put", began=at, at=at + 0.5, code=200, key=f"key-{version}", path="/v1/files/plan", file="plan", sha=version,
                answer={"cursor": answer, "sha256": version})


def broken(entries: list[Fields]) -> set[str]:
    record = checks.Record(entries)
    return {promise for check in (checks.state, checks.last_values, checks.files) for promise, kept, _ in check(record) if not kept}


class FileThatComesAgain(unittest.TestCase):
    """The loser accepts the old version. The winner accepts the new one, and then a retry of the old."""
    first_try, retry = put(1, "old", cursor(1, 1)), put(3, "old", cursor(2, 2))
    stream = [update(1, 2, "files/plan", "new", 2), update(2, 2, "files/plan", "old", 3)]
    copy = update(3, 2, "files/plan", "new", 2, recovered=True, origin=cursor(1, 2))
    again = dict(copy, again=True)

    def judge(self, tries: list[Fields], *copies: Fields) -> set[str]:
        versions = [dict(kind="version", file="plan", sha=version) for version in ("old", "new")]
        final = [dict(kind="final", update=u) for u in [*self.stream, *copies]]
        split: list[Fields] = [dict(kind="promoted"), dict(kind="branch", at=4, who="stream-1", resume="0")]
        return broken([*split, *versions, put(2, "new", cursor(1, 2)), *tries, *final])

    def test_it_may_come_over_an_older_retry(self) -> None:
        self.assertEqual(self.judge([self.first_try, self.retry], self.again), set())

    def test_it_must_come(self) -> None:
        self.assertEqual(self.judge([self.first_try, self.retry]), {"state/latest"})

    def test_it_must_be_marked(self) -> None:
        self.assertIn("files/once", self.judge([self.first_try, self.retry], self.copy))

    def test_it_must_not_come_over_a_first_try(self) -> None:
        self.assertEqual(self.judge([self.retry], self.again), {"state/again", "state/latest"})

    def test_it_must_not_come_over_itself(self) -> None:
        tries = [self.first_try, self.retry, put(4, "new", cursor(1, 2))]
        self.assertEqual(self.judge(tries, self.again, dict(self.again, seq=4, cursor=cursor(4, 2))), {"state/again"})


class StateOfABranch(unittest.TestCase):
    def judge(self, value: str) -> set[str]:
        shared, stranded, kept = update(1, 1, "road", "unknown", 1), update(2, 1, "road", "open", 2), update(2, 2, "road", "closed", 3)
        state = dict(kind="state", at=5, wall=0, node=1, values={"road": value}, cursor=cursor(2, 1), partial=False, end=False, term=1, delivered=2)
        return broken([state, *(dict(kind="made", name=u["name"], subject="road") for u in (shared, stranded, kept)),
                       *(dict(kind="read", at=u["seq"], who="stream-1", update=u) for u in (shared, stranded)),
                       *(dict(kind="final", update=u) for u in (shared, kept))])

    def test_it_is_what_that_branch_gives(self) -> None:
        self.assertEqual([self.judge(value) for value in ("open", "unknown", "closed")], [set(), {"state/exact"}, {"state/exact"}])
