# Two watches, or two deliveries, met in one folder
- Rows: none
- Scripts: watch-on-server-and-client
- Tests: TestDeliveriesWhoseShortIDsAreAlikeShareNoFolder
- State: mended
- Cost: none

Both were leads of a model that read the code.

**A server and its client.** On a local disk a watch locked the folder, so as to leave no file, and on a share it locked a file. A watch on the share's server therefore did not see one on a client.
I first made the file everywhere, but a local folder is to hold nothing but deliveries. A watch there now locks the file if it is there, and looks for it before each delivery. It takes both kinds of lock, since an NFS or SMB server turns a client's into one of `fcntl`'s. That was tried with bindfs and a local `fcntl`, and with no real server.

**Short ids.** A delivery's folder was found by twelve digits of its id, which a sender can make alike for two of its own. The second then failed for good on the first one's files, or lay beside them.
A delivery now gets its whole id if one that begins alike has arrived. The first of such a pair begins anew if it was unfinished and is interrupted.
