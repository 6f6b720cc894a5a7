# Leads about hooks, reports and files that led to no change

Each in the table was judged by reading, and none was run again.

| Lead | What was found |
|---|---|
| A hook once got an empty standard input while baton was being killed | The event is written to the pipe just after the program starts, so a kill between the two leaves it empty. The event is not taken then, and the next run tells it again. |
| A part's hash list replaces that of the whole package | It is the file that `--mhl` names, and a list of the same delivery, which the guide says is replaced. |
| A team's row in the CSV pairs a waiting member's id with `key_collected` | The row is the team's, and says whether any member has the key. The member who has it gets a row too. |
| `custody --timeout 1s` exits 0 with `short` or `unknown` | The holders that the time cuts off count as silent, and the output names how many. |

One lead was run. A receive onto an rclone mount exits 5 before the download: on the lock file or, with `--vfs-cache-mode full`, since the mount says that no inode is free.
Ignoring that count was tried and undone. The mount then lost the files' bytes when their folder was renamed. The last read caught it and nothing was signed, but wrong files stood under the final name.
