"""Progress of long work: a caller's function, or a bar on standard error."""

import contextlib
from collections.abc import Callable, Iterator

Progress = Callable[[int, int], object]  # called with the fields done and their total


@contextlib.contextmanager
def reporting(progress: Progress | bool | None, label: str) -> Iterator[Progress | None]:
    if progress is not True:
        yield progress or None
        return
    from rich import console
    from rich import progress as bars

    columns = [*bars.Progress.get_default_columns(), bars.MofNCompleteColumn()]
    with bars.Progress(*columns, console=console.Console(stderr=True), transient=True) as bar:
        task = bar.add_task(label, total=None)
        yield lambda done, total: bar.update(task, completed=done, total=total)
