# How baton knows an object again

## The problem

A receipt and an update both rest on "this is the object that I wrote or read". That was its ETag. A model showed that SeaweedFS, one of the two tested servers, keeps the ETag through any edit by its file system. The time and the size change. But the answer to a write has no time.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Read everything again before a receipt or an update | 6 TB more for each receive of the master | rejected |
| Ask for each object's time after its write | twice the requests for small objects, whose rate the requests bound (reasoned) | taken only for objects of parts, and for servers that send no date |
| Note the time only at the last listing | nothing, but a stopped receive has no times, so each rerun reads all that has arrived | rejected |
| Bound the time by the answer's `Date` and the request's duration, and narrow it at the last listing | a second line of notes for each object | taken |

A server's listing and its `Date` may come from different clocks. So a time outside the bounds is no failure: the object is read and compared. Both kinds of error then cost only time. For the same reason a header's time that differs from the listing's is checked against a listing of that key.

The prototype for sources, which added the time to the fingerprint and to the second listing, was taken as it was.

## Wrong guesses

- That a condition on the write protects what is replaced. It knows only the ETag, and an update may write hours after its listing. Each replaced object now gets a look just before.
- That a copy of the right size is a copy: see [that bug](bugs/seaweedfs-copies-the-former-bytes.md).
- That old notes could be trusted once more. They can't show an edit, so their objects are read. Where the home has no checksum either, the old ETag lets an update go on, and the object is kept.

## What stays

Listings have whole seconds. An edit that keeps the ETag and the size is missed in the second of the last write, or within two seconds of it if the receive was stopped. Only a second read of everything would see it.
