# Chance failures in the page's tests, and in their neighbours

CI failed in `TestARecipientIsToldWhereThingsStand/a_download_that_a_command_runs`: the inbox said "Not signed yet".
Repeats find only frequent failures, so a model read every test of `internal/web`, `internal/browser` and of
`internal/e2e/{page,browser,doors,dailies,hooks,houses,studio,views,windows,outside,endpoints}`, and the page's scripts.
A cause that has no rate below is from that reading, and was not reproduced.

## Cases that shared a network

The cases of 25 tests of the page ran in a map's order, on one network and in one browser. The words came from the row of
another case, which receives only a part. Go walks a small map from a random start, and that case follows this one in the
source, so it should come first in about one run of eight.

| Option | Verdict |
|---|---|
| A fixed order | One order is tested, but an earlier row can still satisfy a later case's wait, and `-run` changes the state |
| Look only at the case's own row | Mends one call, and each new one must remember it |
| **A network and a browser for each case** | Chosen. It also deletes the copied homes and their linked journals |

The guess was that this would cost much CPU. One test of seven cases took 37.5 s of it before and 38.1 s after, in one run each.
Sixteen other loops over a map have cases that share a network or a home. They now use `InOrder`.

## One fault of the page

A delivery's view polls its record. An edit drew its own answer, but a poll that was already under way could arrive later,
and showed a revoked recipient as waiting for up to 4 s. The edit now starts a new poll, which drops the older one.
A new case holds a poll's answer back until after the revocation. It fails without the fix.

## Steps that did not wait

| Where | Cause | Now |
|---|---|---|
| `sendFromPage` | A second send was taken for done on the first one's row. It failed in 1 of 6 runs with slow writes | It waits for the row with its title |
| Any click | The next step could meet a row from before the click, or a list of contacts that was still on its way | A click ends with `catchUp` |
| Click, type, paste | The element could go between the wait for it and its use | One script does both |
| The form of a new version | " file" is also in "Counting files…", so Send could come before the warnings | It waits for a number |
| Two revocations during an upload | Bytes move before the offer and the recipients are on record | They wait for the record |
| Two uses of the list of transfers on disk | The page does not wait for the disk | They do |
| A closed dialog | The record node woke before the browser had closed the connection | A later request comes first |
| A deadline that was compared as a date | A timestamp that is seen late can move it by a second | The term is compared |

`catchUp` waits only for requests about this computer. Waiting for all would hang the tests that pause a node.

## Thin margins in real time

| Test | Had | Has |
|---|---|---|
| A folder is deleted, or a record node killed, during a download | 12 and 10 s | The home's queue holds the download back until then |
| An upload is stopped midway on the page | 40 s | 100 s |
| A command's upload is killed midway | 6 to 10 s | 60 to 100 s |
| A write through a memory map | 3 s, with a command in them | 3 s, with no command |
| An error comes during a click | 2 s from press to release | No limit |
| A link of 1 s must be printed before it lapses | 1 s | Fake time |
| A webhook fails before `--timeout` | 4 s | 30 s |
| A share hangs before `--timeout` | 2 s | 2 s again. It was raised to 15 s and put back, since this is a fault test that never failed |
| Five receives of a symlink, which sync the whole disk | 2 minutes | They go into memory |

## Methods

Each disturbance was a throwaway overlay of the build, or a wrapper, and ran once over the changed tests.

| Disturbance | Over | Found |
|---|---|---|
| Each request of the page and its answer wait up to 0.3 s, one in ten up to 1.5 s; the list's save three times that | `page` | Only a wait that had just been added: at 2 kB/s a send names no recipient within two minutes |
| The same, five times | The earlier tests of links for browsers and of changed contacts | Nothing. Late answers hide the fault of `sendFromPage` |
| Each synced write waits up to 0.2 s, one in forty up to 2.5 s, and processes are stopped for up to 2.5 s at random | `views`, `studio`, `hooks`, `doors`, `houses`, and `page` with Chromium stopped too; without seven long tests | Nothing |

Reading found nothing in `dailies`, `endpoints`, `outside` and `windows`, in the real browsers' steps, or in ports, dates and seeds.
What stays is that a query gives up after 11 s, so any test in real time fails on a machine that stalls for that long.
