# Two releases accepted each other, and then disagreed

## Found by

A model testing the operator's tools.

## How it showed

One station was upgraded before the others, and joined without a word. A confirmed shelving was `acknowledged` at the
old ones, and once the new one led, they stored rounds that they could not read.

## Cause

The greeting held a number that had to be raised by hand, and had not been.

## Fix and cost

The greeting holds a digest of the package's sources. Any edit to an installed copy parts its processes from the others,
even one that changes no message.

## Test

`tests/net/test_release.py`.

## Attempts that failed

None.
