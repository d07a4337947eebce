// The calendars of CF. A time is in ms since 1970 of its own calendar, which a Date is not.

const DAY = 86_400_000;
const STRETCH = 120_000_000 * 86_400; // seconds from one calendar's times in a listing to the next one's
const REFORM = Date.UTC(1582, 9, 15);
const padded = (number, width = 2) => String(number).padStart(width, "0");

/** These return the day on which a month starts. Both count from January 1970. */
const gregorian = (month) => Date.UTC(1970, month) / DAY;
const likeYear = (first, years) => (month) => {
  const cycles = Math.floor(month / (12 * years));
  const since = (months) => (Date.UTC(first, months) - Date.UTC(first, 0)) / DAY;
  return cycles * since(12 * years) + since(month - 12 * years * cycles);
};
const julian = likeYear(1970, 4);

function calendar(name, firstDay) {
  const start = (month) => firstDay(month) * DAY;
  const monthOf = (time) => {
    let month = Math.floor((4800 * time) / start(4800));
    while (start(month) > time) month--;
    while (start(month + 1) <= time) month++;
    return month;
  };
  const isReformMonth = (month) => name === "standard" && month === monthOf(REFORM);
  return {
    name,
    start,
    monthOf,
    monthStart: (time, later) => start(monthOf(time) + later),
    iso(time) {
      const month = monthOf(time);
      const day = Math.floor((time - start(month)) / DAY) + 1 + 10 * (isReformMonth(month) && time >= REFORM);
      const years = Math.floor(month / 12);
      return `${padded(1970 + years, 4)}-${padded(month - 12 * years + 1)}-${padded(day)}T${new Date(time).toISOString().slice(-13, -5)}Z`;
    },
    /** The start of a date, or of the one so many days `later`. One that it lacks starts as the next that it has. */
    day(text, later = 0) {
      const [year, inYear, inMonth] = text.slice(0, 10).split("-").map(Number);
      const [month, day] = [12 * (year - 1970) + inYear - 1, inMonth - 1 + later];
      return Math.min(start(month) + DAY * (isReformMonth(month) && day > 4 ? Math.max(4, day - 10) : day), start(month + 1));
    },
    parse(text) {
      return firstDay === gregorian ? Date.parse(text) : this.day(text) + Date.parse(`1970-01-01${text.slice(10)}`);
    },
    /** The time that is as far through the same month of another calendar. */
    toward(other, time) {
      if (other === this) return time;
      const month = monthOf(time);
      return other.start(month) + ((time - start(month)) / (start(month + 1) - start(month))) * (other.start(month + 1) - other.start(month));
    },
  };
}

const CALENDARS = [
  calendar("proleptic_gregorian", gregorian),
  calendar("noleap", likeYear(1970, 1)),
  calendar("all_leap", likeYear(1972, 1)),
  calendar("360_day", (month) => 30 * month),
  calendar("julian", julian),
  calendar("standard", (month) => (gregorian(month) * DAY < REFORM ? julian(month) + 13 : gregorian(month))),
];

export const [GREGORIAN] = CALENDARS;
export const named = (name) => CALENDARS.find((each) => each.name === name) ?? GREGORIAN;

/** These take a time as the listing gives it. */
export const calendarOf = (seconds) => CALENDARS[Math.round(seconds / STRETCH)];
export const timeOf = (seconds) => 1000 * (seconds - STRETCH * Math.round(seconds / STRETCH));
export const isoOf = (seconds) => calendarOf(seconds).iso(timeOf(seconds));
