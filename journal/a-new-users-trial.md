# A new user's trial of the manual

The manual had been cut to 20,000 words while browsers, buckets and `autosend` were added. Could someone still run a network by it, and had the cut lost a promise?

A model did the trial, at commit 31173ad3. No person has done it. Until its last step, the model read only the README, `docs/*.md`, the commands' help, and the two scripts that it ran.

## The setup

One Linux machine, in namespaces with only loopback, and with names in a hosts file:

- the program from the archive of `scripts/release`, whose loop was cut to linux/amd64 in a copy, since it has no flag for that;
- five record nodes, four relays, and a gateway on port 443, set up by hand from the operators' and volunteers' pages;
- certificates from a test authority, which headless Chromium 156 trusted by policy, and the static page on a plain https server;
- MinIO, with static keys.

## What worked

| Step | Result |
|---|---|
| `go install`, `baton demo` | passed |
| 42 MB from a bucket to a browser, over https and wss | same bytes. After a closed browser the link worked again there, and a second profile was refused. A wrong file was named, and nothing was signed for it |
| A folder of 7 files to a browser | signed. The browser's private file system stood in for the folder picker, which no protocol drives |
| `status`, `proof --with-files`, `verify --files` | `status` and `verify` named the page and said that a browser signed. Another network's file exited with 4 |
| Bucket to bucket, and `check` | same bytes by rclone's comparison |
| `autosend --quiet 3s` to `watch` | a card, a late file as version 2, and holds for a lost file and a reused name. The page showed the first hold under **Sent** |
| A wrong secret, no keys, no such bucket or prefix, a dead or malformed endpoint, a certificate with the wrong key or an unknown authority, `--browser` with no gateway, no page or a short `--keep` | each message named the cause |
| A practice network of f6dab36, upgraded and turned to format 3 | its link, delivery and received folder all worked with the new program |

No bug of the product turned up. The machine was overloaded, so the trial gives no figure for speed. It did not try the service units, the container, ACME, a reverse proxy, Firefox, or the README's `go test ./...`.

## Where the manual failed

| The manual | What happened |
|---|---|
| added a gateway with `--volunteer`, and again without it for browsers | the second command dropped the volunteer, so the gateway would no longer carry deliveries sent with `--volunteers` |
| gave `network page --out` with no conditions | a program from `go install` compiles the page, and failed without Go's modules. The release's program has it built in |
| had Bob run `watch --from alice` | it exited with 2, since no step had made Alice his contact |
| said that a late file follows as a new version | at Bob's that is a second folder with the whole card |
| said in "New versions" that a house which has used its link needs no new one | a house that used a browser got a new link, and everything was uploaded |
| named `send`, `inbox` and `watch` as what format 3 stops for an old program | `sent` stops too, and so do `receive` and `status` of an earlier delivery once a version of format 3 replaces it. Other earlier deliveries still arrive by their id |

The guide did not mention browsers, the README the release's archives, or the security page the receiving page's host. All of these are mended, and sentences that the design pages repeat made room.

Two messages were left. With no keys for a bucket, the error quotes the SDK's words about a metadata service, though its hint is right. `autosend s3://...` advises another tool, and does not say that `send` takes a bucket.

## The comparison with f6dab36

The model then read the last release's README and pages for users, volunteers, operators and reviewers beside the present ones, and beside an earlier list of promises. It did not compare the old pages on performance or for developers. It also compared the two programs' flags, metrics' names, JSON keys and Go declarations. No flag or metric is gone: `request --expires` is hidden, and still works.

Every upgrade step of earlier releases is still in the changelog. One limit had lost its place, that recipients of a delivery of format 1 see each other. These were in the manual but not in the changelog:

- Lists rest on summaries, which four lying keepers can falsify. The threat model still said that keepers can't hide a loss.
- An update replaces, and keeps, a file whose checksum the home lacks.
- A deputy who is named again can't cancel her earlier deliveries.
- Five known issues had become limits.

Five changes had no row among the upgrade steps: less admission among over 64 volunteers, a low `--uplink` that no longer caps repair beside recipients, `--keep 0` without its last half hour, the watches' shared limit, and the CSV's new rows and columns.

The threat model's "whole package or nothing" lacked its exceptions for buckets and browsers. The exact rules still said that a rerun can't heal borrowed data.
