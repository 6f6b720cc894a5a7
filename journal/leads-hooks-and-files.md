# Leads about hooks, reports and files that led to no change

Each was judged by reading, and none was run again.

| Lead | What was found |
|---|---|
| A hook once got an empty standard input while baton was being killed | The event is written to the pipe just after the program starts, so a kill between the two leaves it empty. The event is not taken then, and the next run tells it again. |
| A part's hash list replaces that of the whole package | It is the file that `--mhl` names, and a list of the same delivery, which the guide says is replaced. |
| A team's row in the CSV pairs a waiting member's id with `key_collected` | The row is the team's, and says whether any member has the key. The member who has it gets a row too. |
