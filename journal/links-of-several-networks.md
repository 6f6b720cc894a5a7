# Links of several networks

## The problem

A home was on one network, and refused any other's link with the advice to set `BATON_HOME`. A house that works for two studios, and starts baton by a double click, could not follow it.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| One home on many networks | Every role and every stored file assumes one network. A stranger's network would also see its senders under the user's contact names |
| A temporary home for each link | A correction goes to the key that has used the link, so the home must last, and needs an inbox |
| A second home with a key of its own | That key would have no passphrase, and be in no backup |
| A second home that shares the key | Chosen |

## The design

An **annex** is a home in `networks/HASH` inside the first. It has its own deliveries, contacts and transfers, and reads the key two folders up. A marker file says so, since a symbolic link needs rights on Windows. Signatures name their network, so one key is safe on several.

A link makes its annex by itself. The page turns to that network, and offers a choice of networks once there are two. Commands take `--on`. Anyone can give a network any name, so baton's hints give the id.

A send from an annex treats the first home as its own. Otherwise an upload link of the second network could have sent a folder that holds the key.

## Costs

- Two studios can see that their houses have the same id. A user who minds can still set `BATON_HOME`.
- Looking at a link shows the user's id to that link's network.
- The page runs up to three transfers on each network, and shows one network's at a time.
- An earlier release can't restore a backup that has an annex.

## What a second model found

A model that had written none of this used two networks of the same name from one home, through the commands: links, upload links, corrections, `watch`, a passphrase, backup and restore. No delivery, contact or key of one network showed on the other. It tried the page only through its API.

`join` refused an invite of the annex's network with the advice to make a second identity, which would have lost the corrections to its links. It now names `--on`. With `--on` it said that the key is in the annex, and now names the right folder.
