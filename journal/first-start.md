# A relay that sets itself up

A trial as a volunteer with a NAS, by a model, showed that a container needed a wrapper script: `relay run` failed before `relay init`, and a second `init` failed too.
`relay run --invite` now does both. The danger is that an empty folder may also be a disk that is not mounted, and nobody watches a restart.

## Telling a first start from a missing disk

| Sign | Catches | Misses |
|---|---|---|
| The store has a marker or lots, and there is no key | a missing disk under the folder, if the store is on another | one disk for both |
| `/etc/fstab` has a drive above the folder, and none is mounted | most servers | containers, and drives that a desktop mounts |
| The folder is a link to nothing, or the folder above it is missing | `/media/USER/DISK/relay` | an empty mount point |
| The record nodes say that the invite is spent | all of those, for an invite of one place | a shared invite with places left |
| The invite's file is missing | all of those, if that file lies on the relay's disk | an invite that is kept elsewhere |

All five are used. The container's recipe keeps the invite on the relay's disk for that reason, and its image has no volume and no writable folder.
What is left is a shared invite that is kept elsewhere, with an empty mount point that no table lists. That makes a new relay, and takes one more place.

I first meant to ask the record nodes whether the invite is free before writing anything. They answer that only for shared invites.
Spending the invite before the key is on disk would lose it whenever the folder can't be written. So the first start writes the key, joins, and removes what it made if it is refused.
If it is stopped while it waits for an answer, the key stays, since some record nodes may have taken it.

## Flags on later starts

| Option | Why not |
|---|---|
| Ignore them | a volunteer who adds `--monthly-limit` to the container's command would still get the bill |
| Refuse those that differ | the container would restart for ever, until someone finds out how to run `relay set` in it |
| **Save them, as `set` does** | chosen. The cost is that a `relay set` of a setting which the command line also gives lasts only until the next start, which then warns |

Nothing is written if nothing differs, so a relay still starts on a full disk.

A model that tested this from the manual agreed with the choice: the command is what a container's owner reads, and a stale `--store` is refused, not followed.
It found that the wait for the record nodes ignored `--timeout`, since it had a loop of its own. It now waits as every other command does.
It also found a gap that stays. A first start that is stopped while it waits keeps its key, so the next start is no first one, and runs unlisted if the invite is spent.
Removing the folder then would need proof that the key has never joined, which a folder restored from a backup can't give.

## Process 1

A `watch` that was a container's first process kept a zombie for each hook that started a background job.
Reaping in the same process would take exit codes from the code that waits for hooks. Telling people to use `--init` leaves the default wrong.
So process 1 starts the command again as its child, passes signals on, and only reaps. That costs one idle process.
The child has its own process group, since a Ctrl-C would otherwise reach it twice, and a second signal kills.

## What ran

No container engine was at hand, so the image was never built. A Go test takes the command line and the user from the recipe, and runs them as process 1 in a root that holds only the static program.
It covers a first start, a second one, SIGTERM and three kinds of missing disk. The same hook that showed the zombies left none after 20 calls. Input and Ctrl-C at a prompt were tried once on a terminal, as process 1.
