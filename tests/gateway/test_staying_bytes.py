"""Versions that one attempt hid go with one event, but not if one's bytes stay."""

from tests.gateway.holders import agree
from tests.gateway.test_merging import Site, Subscriber


def test_new_bytes_are_told_though_a_hidden_rival_had_them_too():
    orca, lynx = sites = [Site("orca"), Site("lynx")]
    subscriber = Subscriber()
    orca.save(1, 1, attempt=2)
    subscriber.catch_up(sites)
    for member in 0, 1:
        lynx.save(1, 2 + member / 2, attempt=3, members=(member,))
    orca.restart(1, 3, attempt=4)
    orca.save(1, 4, attempt=5)
    lynx.find_equal(orca, 1)
    agree(sites)
    subscriber.catch_up(sites)
    _, withdrawal, *new = subscriber.events
    assert (withdrawal.kind, withdrawal.key["number"]) == ("withdrawn", "1/2")
    assert "/".join(event.key["number"] for event in new) == "1/2"
    assert not any(event.expired or event.kind == "withdrawn" for event in new)
