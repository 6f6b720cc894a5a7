# A sender can see what it sent

## The problem

A studio that was asked "was the mix in that delivery?" could not tell. `show` refused the sender, the page listed files only for recipients, and the report said only how many bytes had gone.

## The choice

| Option | Verdict |
|---|---|
| Fetch the listing from the relays, as a recipient does | Rejected. The question comes after the data is deleted |
| Put the listing on record | Rejected. That is up to 336 MiB on every record node, for good |
| Read the listing that the home already keeps for proofs with files | Chosen. Nothing new is stored or signed |

The price is that only the home that sent a delivery can list it. Another home with the same key exits 5, and says so.

The report lists the files from the same place, so a recipient's has them once it has received the package. It says that the list is not part of the proof: `proof --with-files` is the evidence.
A list of more than 1,000 files is folded, so that printing a report does not take hundreds of sheets.
