# The public Go package

The command line and the page each built an account, found the delivery and called the roles. They had
drifted: two rules said whether an earlier delivery was still good, three tables worded a verdict, and
only the command line read `..` as the system does or asked for eight characters before a cancel. A third caller
would have had to copy one of them. So the package is now the only way to the roles, and a test of the layers says so.

| Question | Options | Chosen, and why |
|---|---|---|
| Progress | a field in each call's options; a tracker type; the context | The context. Queries wait and warn too, and have no options. The tracker has methods that only the work may call. `Observe` also holds the timeout, since that is measured in progress |
| Errors | `Is` on each internal error; one wrapper at the boundary | The wrapper. Internal errors carry classes at several depths, and only the outermost counts, so an inner `Is` would give one error two classes. It also redacts links, which only the command line did |
| Events | a callback; a hook | A hook in the outbox. A callback before the event is stored repeats it, and one after may lose it. A hook gets order, retries and restarts as a webhook does |
| Types | copies; aliases | Aliases. `Status` is already the documented JSON. The price is that `Listing` shows methods that outsiders don't need |
| An earlier delivery is good | while every lot has a holder; until it is lost | Until it is lost, by the holders' own word. The first rule uploads terabytes again for one lot that parity rebuilds |

The row on types was decided again: see "Later" below.

The examples have no `Output`, since they need a network. A test copies them into another module and runs them on one.

## Files that are already there

With three of four 8 MB files in place, a receive fetched 32.1 MB. So did `--overwrite` for one wrong byte.
Leaving such files in place and staging only the others would save a copy, but a wrong one is found only after
the stage is laid out, and the crash rules of the commit would have two cases. They are copied into the stage
and entered in the ledger instead, where the check of a resume judges them. That costs a local copy and its space,
and the pieces that they share with missing files.

A piece holds many small files, and the delivery has no hash for each: one wrong file of 1,000 bytes had all
that share its piece named. The piece is now fetched and compared. After the release that can't be done.
A first try named a file of the right size as a doubt only if its time differed, and an older test,
which restores the time, rightly refused that.

## A revoked download

Relays check a ticket that the sender signed, and hear of no revocation. Telling them would put each
revocation on hundreds of relays, and still leave the key with the recipient. So the recipient's program
rereads its record. At a fixed 10 s, 300 deliveries to 40 houses would be 1,200 reads a second; slowing to one a minute makes it 200.

## Later: the package owns its types

### The problem
A review of 2609d00 found that `Status`, `Who`, `Listing`, `Progress` and others were aliases of internal
types. `go doc baton Status` printed one line, `Status = account.Status`, with no field and no method. And an
internal change was a public one without anyone's deciding so: since that release `Status.Events` had gained
a parameter.

### The options
| | `go doc baton` shows fields | An internal change stays internal | Cost |
|---|---|---|---|
| `type Status account.Status` | no | no | loses the methods |
| Move the definitions to a small public package that the internals import | only under the second name; `baton.Status` is still an alias | no: there is still one type, so what the internals add is public | the 13 unexported methods of `Status` and `Recipient` become functions; `Listing` would take its codec along |
| Own structs, converted at the edge | yes | yes | each field is declared twice, and about 130 lines copy them |
| Own structs, converted through JSON or reflection | yes | yes | few lines, but JSON drops `Custody.ByLot` and bends names that are no UTF-8, and a mistake shows only at run time |

The second is the least code, and meets neither half of the aim. We took the third.

### How it stays right
- Nothing is worked out in the public package. Each public method converts and calls the internal one.
- A flat type (`Team`, `Holders`, `Label`, `Turn`) is converted with `T(x)`,
  which compiles only while the fields are the same.
- The others are in `convert.go`. `TestEveryFieldIsCarriedOver` fills each internal field with a value of its own,
  one boolean at a time, and looks for it under the same name. A second test compares the JSON, which the
  command line and the page print. Nil and empty slices are kept apart for that.
- `Listing.Path` is called for each of up to millions of entries, so a copy for each call would be quadratic.
  The two forms share their entries through `unsafe.Slice`. The compiler can't check that conversion, since each
  form has its own type for an entry's kind, so `TestBothEntriesHaveOneLayout` does.
- The ids and the enumerations are the package's own types too. As aliases they showed no fields, but their internal
  methods could be reached. `TestNoInternalTypeIsExposed` reads the exported declarations, and fails on any internal name.
- `errors.As` finds the public `InTheWay` through `Error.As`, since the cause in the chain is the internal one.

### What is left
- Methods that only the alias exposed, and no manual or `go doc` named, are gone: `Status.Events`, `Listing`'s
  `Encode`, `Hash`, `Layout`, `Select`, `Validate`, `SameFiles`, `Clashes` and `Leaves`, and some that came after that release.
- A delivery is still named in two ways. Calls that may use the network take text, and `Label`, `HasPartial` and
  `DiscardPartial`, which never do, take a `DeliveryID`. One type for both would break released programs, and second
  names would add to a `Client` that has too many methods. The package's doc states the rule.
