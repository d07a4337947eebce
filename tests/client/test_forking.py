"""A forked child inherits no lock that another thread of its parent holds."""

import multiprocessing
import threading

import pytest

from cubelake.client.results.extraction import Extraction


class Slow:
    """Stands in for a result whose request is being parsed."""

    def __init__(self, began, may_end):
        self.began, self.may_end = began, may_end

    def compute(self):
        self.began.set()
        return self.may_end.wait(60)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_works_out_a_property_that_a_thread_of_its_parent_is_working_out():
    (kind,) = {type(one) for one in vars(Extraction).values() if hasattr(one, "attrname")}
    Cached = type("Cached", (Slow,), {"value": kind(Slow.compute)})
    began, may_end = threading.Event(), threading.Event()
    (thread := threading.Thread(target=lambda: Cached(began, may_end).value)).start()
    began.wait()

    def in_child():
        (done := threading.Event()).set()
        assert Cached(done, done).value

    (child := multiprocessing.get_context("fork").Process(target=in_child)).start()
    child.join(20)
    status = child.exitcode
    child.kill(), may_end.set(), thread.join()
    assert status == 0
