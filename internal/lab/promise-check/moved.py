"""Stories of renamed cards and of updates in a bucket, and their rules. Like those of unattended.py, their commands are logged as "chore"."""
import collections, os, random, time
from random import choice, random as chance, uniform

from cluster import tree
from newer import result
from unattended import KILLED, READER, SENDER, Chore, Dailies


class Renamed(Dailies):
    """Cards are renamed, swap names and gain files once they are handed off, while `autosend` is killed again and again."""

    def state(self, name):
        return next((c["state"] for c in self.run(SENDER, "list", ["autosend", self.dir + "/cards", "--list"])["out"] if c["path"].endswith("/" + name)), None)

    def await_sent(self, name):
        """A rename during an upload is a known issue."""
        time.sleep(1)
        return any(self.state(name) == "sent" or time.sleep(0.5) for _ in range(60))

    def offload(self):
        names, cards, swapped = {card: card for card in "AB"}, self.dir + "/cards", False
        for card in names:
            self.put(f"{cards}/{card}/{card}-0", 200_000)  # a file's name tells its card
        for turn in range(1, 5):
            if swapped or not all(self.await_sent(name) for name in names.values()):
                break
            card = choice("AB")
            if swapped := chance() < 0.15:
                for old, new in (names["A"], "spare"), (names["B"], names["A"]), ("spare", names["B"]):
                    os.rename(f"{cards}/{old}", f"{cards}/{new}")
                names = {"A": names["B"], "B": names["A"]}
            else:
                os.rename(f"{cards}/{names[card]}", f"{cards}/roll-{turn}")
                names[card] = f"roll-{turn}"
            if chance() < 0.6:
                time.sleep(choice([0, uniform(0, 3)]))
                self.put(f"{cards}/{names[card]}/{card}-{turn}", choice([100, 200_000]))
                time.sleep(2)
        self.d.history.log("renamed cards", chore=self.n, swapped=swapped, trees={card: tree(f"{cards}/{name}") for card, name in names.items()})

    def finish(self):
        self.autosend("last autosend", "--once")
        for line in self.run(SENDER, "sent cards", ["sent", "--timeout", "60s"])["out"]:
            if line.get("title") == f"day {self.n}" and line.get("handed_off"):
                self.fetch("fetch card", line["delivery"], status=line)


class BucketUpdate(Chore):
    """A recipient updates a prefix that holds objects of her own, version after version, and is killed on the way. Use it with --buckets."""

    def play(self):
        bucket, files, out, earlier, count = self.d.bucket, self.dir + "/reel", f"s3://rig/update-{self.n}", None, 0
        for version in range(3):
            names = sorted(tree(files) or [])
            for name in random.sample(names, len(names) // 4):
                os.remove(f"{files}/{name}")
            for name in random.sample(names, len(names) // 3) + [f"shot-{(count := count + 1) % 3}/{count}" for _ in range(12)]:
                self.put(f"{files}/{name}", choice([10, 3000, 3000, 150_000]))
            earlier = result(self.insist(SENDER, "version", ["send", files, *(["--replaces", earlier] if earlier else ["--to", READER])], 0))["delivery"]
            facts = {"want": {"reel/" + name: sum for name, sum in tree(files).items()}, "before": bucket.tree(out) or {}}
            self.insist(READER, "bucket update", ["receive", earlier, "--out", out + "/", "--overwrite"], 0.7, after=lambda op: {"tree": bucket.tree(out) or {}}, **facts)
            bucket.call(f"update-{self.n}/reel/shot-0/own-{version}", data=os.urandom(100))

    def finish(self):
        pass


class MovedRules:
    def moves(self):
        stories = collections.defaultdict(lambda: collections.defaultdict(list))
        for op in self.by["chore"]:
            stories[op["chore"]][op["step"]].append(op)
        for entry in self.by["renamed cards"]:
            self.renamed(entry["trees"], entry.get("swapped"), stories[entry["chore"]])
        for steps in stories.values():
            for op in steps["bucket update"]:
                self.bucket_update(op)

    def renamed(self, trees, swapped, steps):
        last, files = steps["last autosend"][0], lambda op: {path.split("/", 1)[1]: sum for path, sum in (op["tree"] or {}).items()}
        for op in steps["fetch card"]:
            self.need("AS1/AS8 no delivery mixes two cards", op["rc"] == 0 and len({name[0] for name in files(op)}) == 1, op, op["err"][-200:])
        for card, want in trees.items():  # under the name of another card it is held
            versions = sorted((op for op in steps["fetch card"] if f"{card}-0" in files(op)), key=lambda op: op["status"]["handed_off"])
            self.need("AS8 a renamed card keeps its delivery", sum(not op["status"].get("replaces") for op in versions) == 1, last, card)
            self.need("AS1/AS8 a renamed card arrives whole", versions and files(versions[-1]) == want or swapped and "another card" in last["err"], last, card)
            ids = {op["delivery"] for op in versions}
            self.need("AS8 a correction replaces its own card", all(op["status"].get("replaces") in ids for op in versions[1:] if op["status"].get("replaces")), last, card)

    def bucket_update(self, op):
        want, before, now = op["want"], op["before"], op["tree"]
        got = {name: sum for name, sum in now.items() if name.startswith("reel/") and ".baton-" not in name}
        own = {name: sum for name, sum in before.items() if "/own-" in name}
        old = {sum for name, sum in now.items() if name.startswith("baton-old-files-")}
        self.need("BU10/U5 a kill costs a bucket's update only time", op["rc"] == 0 or op["rc"] in KILLED, op, op["err"][-300:])
        self.need("BU10 each object is old or new", all(sum in (want.get(name), before.get(name)) for name, sum in got.items()), op)
        self.need("BU10/VE15 an update leaves the user's own objects", own.items() <= got.items(), op)
        lost = [name for name, sum in before.items() if name not in want and ".baton-" not in name and sum != now.get(name) and sum not in old]
        self.need("BU10 no cut or old object is lost", not lost, op, lost)
        if op["rc"] == 0:
            self.need("BU10/V1 a rerun finishes a bucket's update", got == want | own, op, sorted(got.items() ^ (want | own).items())[:5])
