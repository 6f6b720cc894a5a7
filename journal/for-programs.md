# Progress and refs for programs

A model wrote a Python tool around release f6dab36. `send --json` printed nothing until its end, and nothing at all after a failure. A job could carry its own id only in the title, and a retry after the receipt made a second delivery.

## A flag of its own

Release f6dab36 promises that a command which fails writes no result, and scripts pipe all of `--json` into `jq`. More lines under `--json` would break those, so `--progress-json` adds them.

## What a ref promises

| Option | Why, or why not |
|---|---|
| Derive the offer's salt from the ref, so that the network refuses a repeat | No. The package key derives from the salt, and an upload that starts anew needs another |
| Put the ref into the listing | No. It is the sender's own name for a job, and may say more than recipients should know |
| Tie the ref to the delivery in the home, before any node hears of it | Chosen. It is how [autosend](sending-by-itself.md) never sends twice |

A repeat does not look at the files, which a finished job may well have deleted. So a ref that is used again by mistake, for the same paths and people, reports the old delivery with `repeated` and sends nothing.

## What a second model's tests found

It ran real processes, with kills, cancels, versions, upload links, deleted files and dead relays. Two promises failed, and each now has a test.

- With `--mhl`, a repeat read the files for the list, so it failed for good once they were changed or deleted. The home now notes that the list was written. The mere presence of the file would not do: it may be an earlier job's.
- A job that resumed an upload begun without its ref was tied to it only at the end. After a kill and a cancel, its repeat made a second delivery. It is now tied before the upload goes on.

A third model read both fixes and their new tests, and found them sound. The tests also demand that another list still needs the files, and that no second delivery exists. A kill between writing the list and noting it leaves a repeat that needs the files.

## Not done

Errors carry their remedy as text, and the page still rewrites that by matching it. About 200 strings in 109 files name a command or a flag. Until they are typed, the line `error` has `hint` and `code`, and no `remedy`.
