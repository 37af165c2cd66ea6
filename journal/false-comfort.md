# False comfort in the report and the commands

A model that used 0.3.0 as an owner would found that it reassured where it should not. Each case had one of two causes: a rule
smoothed a fact away, or it guessed a fact that nobody had recorded.

## A site that cannot alarm

`import-toa5` writes no threshold, so a new site could never alarm, and its report said "There was no alarm".

| option | outcome |
|---|---|
| The import writes a threshold from `tune` | Not built. A short file gives one that floods, and a file with damage gives one above the damage. Both look like a choice that someone made |
| Refuse such a site | Not built. A ranking without alarms is a documented use |
| **One predicate, shown by every command and page** | Chosen. `site/alarming.py` takes plain figures, so the report can apply it to a run's folder, which has no site |

The warning has its own field in the status. `warning` there means trouble at one station, and the dashboard words it so.

## Blind rounds

A loss counted against availability only once each of its sensors had been out for three rounds or 90 s.
[The reason](bugs/report-hid-a-blind-part.md) was that poor links should not make 0% of a site whose sensors are all heard within a minute.

| half of the sensors are out | with that rule | each round by itself |
|---|---|---|
| in two rounds of every three | 100%, no gap | 33.33% |
| in the last two of a period's ten rounds | 100%, no gap | 80% |

A blind round is blind however soon it ends, so the rule went, with its timers. A site that lacks over 5% of a channel in every
round now reads 0%, beside its coverage. That is the dashboard's measure too.

## The intervals of 0.2.0

That version saved no intervals, and the report took a step that repeats for one. Two equal outages in a row then read
"monitored all the time". Four complete rounds 150 s apart are the same bytes whether records came every 150 s or the gateway died
after each, so no rule can be right.

| option | outcome |
|---|---|
| Give all such rounds the present file's interval | An hourly file hides a gap of 40 minutes among earlier records of 10 |
| Ask for the interval at the upgrade | Not built. A log may have had several, and a backup is read with nobody to ask |
| **Say that it is not known** | Chosen. Such time counts as a gap, and availability is "at least". A step of exactly the site's own interval is taken as stated |

The cost is that an old log of slow records, read without its site, shows a low availability with that explanation.
A `run` never stands still, so in its folder each step is an interval.

## Dead batteries

Seven dead sensors "went missing at times" and "will soon need" a battery. An empty battery cannot say that it is empty.

| option | outcome |
|---|---|
| A last message before the charge ends | Not built. Nobody confirms a report, and a real cell gives no notice |
| Ask the hosts' meters | They know, but they are not saved, and real sensors have none. The dashboard shows their count beside the projected life |
| **A low report, and no word since** | Chosen. Both are saved facts, and the page gives both with their times |

This calls a low battery dead while its sensor is only cut off. That errs on the safe side, as it needs changing anyway.
A sensor that dies before its turn to report is not called dead. It is counted among those that are still missing.

## The gravest alarm

It went by severity, which is set when an alarm rises and moves only by doublings. So a steady 8.25 d outranked one that had grown
from 7.5 d to 8.9 d. The report reads every round anyway, and now keeps each outlier's last distance.

## Parameters

`/api/sensor/values` passed over `since`. One check on the application now refuses whatever a route does not declare, so a new
route cannot forget it. The test takes its routes from the OpenAPI description.

## `tune` and early damage

A gauge that has always read a little apart is either healthy or damaged, and the file is the same. The rule of thumb stays as the
default and now says so. A user who knows of a sound period names it, and then no rule of thumb is used.
