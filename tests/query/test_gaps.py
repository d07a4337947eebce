import numpy as np

from cubelake.model.answer import Series, Share
from cubelake.model.delivery import deliveries
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.query import Verdict
from cubelake.query.gaps import Gap, with_gaps


def test_an_unreachable_field_takes_its_step_and_a_lost_one_only_itself():
    days = Moments(np.arange(3) * 86400, np.zeros(3, np.int64)).pack()
    series = [
        Series(Variable({"param": param, "gridspec": "g"}, ("date",)), stream, 1, 0, 0, 3 * at)
        for at, (param, stream) in enumerate([("1", "a"), ("2", "a"), ("3", "b")])
    ]
    share = Share("orca", series, [b"", days], rows={"g": 9})
    gaps = [
        Gap("g", np.array([0, 1]).tobytes(), "lost"),
        Gap("g", np.array([2, 1]).tobytes(), "unreachable"),
    ]
    verdict = with_gaps(Verdict([], [], []), [share], {"orca": gaps})
    assert [(one.reason, one.key, one.count) for one in verdict.missing] == [
        ("lost", {"param": "1", "date": "19700101"}, 1),
        ("unreachable", {"param": "1/2", "date": "19700103"}, 2),
    ]
    rows = [own.rows.tolist() for own in deliveries([share], verdict.omitted)]
    assert rows == [[1], [3, 4], [6, 7, 8]]
