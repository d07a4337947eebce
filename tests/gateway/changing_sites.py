"""Two sites' real catalogs, to which every kind of change is made at random."""

from random import Random

from cubelake.catalog import records
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.model.field import Variable
from cubelake.model.moments import DAY, Moments
from cubelake.query import Schedule
from cubelake.query.parse.schedules import declarations_for, read_schedule
from cubelake.runs.record import RunName, RunRecord
from cubelake.sealed.head import WHOLE_GRID
from tests.gateway.holders import Holder
from tests.simulations.paper import NAME

DISKS, PROJECT, PRIVATE, BRIEF = "abcde", "ocean", "0002", "0003"
KINDS = [(NAME, "167"), (NAME, "151"), (PRIVATE, "167"), (BRIEF, "228"), ("0004", "130")]
VARIABLES = [
    Variable({"expver": name, "number": member, "param": param, "gridspec": "g"}, ("date",))
    for name, param in KINDS
    for member in "12"
]


class ChangingSite(Holder):
    """Its run begins on day `first`. It may also get a project's run, and one that is forgotten."""

    def __init__(self, name, dice: Random, first):
        super().__init__(name, variables=VARIABLES)
        self.dice, self.first, self.now = dice, first, 10.0
        self.next_day = dict.fromkeys((NAME, PRIVATE, BRIEF), first)
        self._written = [0, 1] + [2, 3] * dice.randrange(2)
        self._volume, self._position = 0, 0
        self.roll()

    def roll(self):
        self.apply(records.Close([self._volume]))
        self._volume = self.apply(records.Open(self.dice.sample(DISKS, 3), "g", 0))
        self._position = 0

    def write(self, name, variables, days, expires=1e9, owner=""):
        fields = [
            UploadedField(n, name, (day * DAY, 0), (self._volume, n, position), 100, None)
            for position, day in enumerate(days, self._position)
            for n in variables
            if not self.view.locate(n, (day * DAY, 0))
        ]
        self._position += len(days)
        appends = appends_for(number_steps(self.view, fields, Terms(), set()), expires)
        commit = records.Commit(appends, [], {self._volume: 100 * len(fields)}, at=self.now)
        owners = Owners({name: records.Owner(owner)}, {name: owner}) if owner else Owners()
        if owner and (known := self.view.owner_by_name(name)):
            owners = Owners({name: known}, {name: owner})
        commit.ownership = owners.for_commit({(one.stream, 0): fields for one in appends}, {})
        self.apply(commit)

    def _go_on(self, name, variables, count=None, **terms):
        first = self.next_day[name]
        self.next_day[name] += count or self.dice.randint(1, 3)
        self.write(name, variables, range(first, self.next_day[name]), **terms)

    def ingest(self, count=None):
        self._backup = self.state.index, self.state.pack()
        self._go_on(NAME, self._written, count, expires=self.now + self.dice.choice([90, 1e8]))

    def ingest_in_part(self):
        self._go_on(NAME, self.dice.choice([[0], [1, 2], [2, 3]]))

    def skip_a_step(self):
        self.next_day[NAME] += 1
        self.ingest()

    def backfill(self):
        self.write(NAME, self._written, [self._day()])

    def ingest_privately(self):
        self._go_on(PRIVATE, [4, 5], owner=PROJECT)
        self.write("0004", [8], [self.first], owner=PROJECT)  # This one is never published.

    def ingest_briefly(self):
        self.apply(records.Define(VARIABLES[6:8], []))
        numbers = [self.view.numbers[variable.identity] for variable in VARIABLES[6:8]]
        self._go_on(BRIEF, numbers, expires=self.now)

    def publish(self):
        facts = RunRecord(RunName(PRIVATE, PROJECT), published=frozenset([PRIVATE]))
        self.apply(records.AddFacts(facts, self.name, self.now))

    def expire(self):
        self.now += self.dice.choice([1, 100])
        self.apply(records.Expire(self.now))

    def forget(self):
        self.apply(records.Expire(self.now))
        self.roll()
        self.free()
        self.apply(records.Forget(list(self.state.tables.streams)))

    def free(self):
        for number in list(self.view.volumes):
            self.apply(records.Drop(number))

    def restart_the_run(self):
        self.now += 1
        self.save(self._day(), self.now, restart=True)

    def withdraw_a_step(self):
        self.now += 1
        self.withdraw([self._day()], self.now, number=self.dice.choice(["1", "all"]))

    def reinstate_all(self):
        self.now += 1
        self.reinstate(range(self.first, self.next_day[NAME]), self.now)

    def release_a_step(self):
        if self.holds(day := self._day(), 0) and self.holds(day, 1):
            self.release(day, self.now)

    def declare(self):
        schedule = read_schedule(self.dice.choice(["1d", "2d", "every=1d, number=1/2/3"]))
        declared = declarations_for(schedule, VARIABLES[0], self.state.index)
        self.apply(records.Declare(self._written, declared.pack()))

    def copy_a_spacing(self):
        original = Schedule.of(Moments.of([(0, 0), (DAY // 2, 0)]))
        self.apply(records.CopySpacing(self._written, original.pack()))

    def backfill_briefly(self):
        """Its side stream can be forgotten while the run goes on."""
        self.roll()
        self.write(NAME, self._written, [self.first - 1], expires=self.now)
        self.roll()
        self.apply(records.Expire(self.now))
        self.ingest()

    def seal(self):
        """Some volumes may have been in another stripe."""
        self.roll()
        closed = [n for n, one in self.view.volumes.items() if not (one.writer or one.stripe)]
        stripe = self.apply(records.BeginStripe(self.dice.sample(DISKS, 4), 2, 1))
        cut = self.dice.randrange(WHOLE_GRID)
        self.apply(records.Seal(stripe, closed[-self.dice.randint(1, 3) :], [cut], 1, 0, 1, 1))

    def repair(self):
        placed = [pair for pair in self.view.volumes.items() if pair[1].disks]
        number, volume = self.dice.choice(placed)
        self.apply(records.Place(number, volume.placed, self.dice.sample(DISKS, len(volume.disks))))

    def reload(self):
        """As from a checkpoint. Just after an ingest, another entry has taken its place."""
        index, packed = self._backup
        packed = packed if self.state.index == index + 1 > 5 else self.state.pack()
        self.state = State(0, self.state.index, packed)
        self.view = View(self.state)

    def _day(self):
        return self.dice.randrange(self.first, self.next_day[NAME])


HARMLESS = ["ingest"] * 4 + ["roll", "seal", "repair", "publish", "ingest_privately"]
HARMLESS += ["ingest_briefly", "forget"]
HARMFUL = ["ingest_in_part", "skip_a_step", "backfill", "expire", "free", "restart_the_run"]
HARMFUL += ["declare", "withdraw_a_step", "reinstate_all", "release_a_step"]
HARMFUL += ["copy_a_spacing", "backfill_briefly", "reload"]
