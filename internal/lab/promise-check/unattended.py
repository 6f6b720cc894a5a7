"""Stories of `autosend` and of `heal`, and their rules. They have users of their own, and their commands are logged as "chore", which the other rules never read."""
import collections, os, random, shutil, time
from random import choice, random as chance, uniform

from cluster import together, tree
from newer import fewest, result, when

USERS = SENDER, READER, DONOR = ["a0", "r0", "r1"]
KILLED = (-9, -2, -15, 130)


class Chore:
    id = None  # so that the driver asks nothing about it

    def __init__(self, driver, plot):
        self.d, self.n = driver, next(driver.numbers)
        self.dir = f"{driver.root}/story-{self.n}"
        os.makedirs(self.dir)
        driver.stories.append(self)

    def run(self, user, step, args, **more):
        return self.d.run(user, args, kind="chore", chore=self.n, step=step, **more)

    def insist(self, user, step, args, harm, **more):
        for left in reversed(range(6)):  # the last run is never killed
            if (op := self.run(user, step, args, harm=harm * bool(left), span=0.6, **more))["rc"] not in KILLED:
                return op

    def put(self, path, size):
        """Makes a file appear whole."""
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(self.dir + "/part", "wb") as file:
            file.write(self.d.mark + os.urandom(size))
        os.rename(self.dir + "/part", path)

    def fetch(self, step, id, **facts):
        out = f"{self.dir}/in-{id}"
        self.run(READER, step, ["receive", id, "--out", out], delivery=id, after=lambda op: {"tree": tree(out)}, **facts)


class Dailies(Chore):
    """Cards appear and gain files while `autosend` is killed again and again. A person corrects one by hand, without a secret."""

    def autosend(self, step, *flags, **more):
        args = ["autosend", self.dir + "/cards", "--to", READER, "--title", f"day {self.n}", "--quiet", "500ms", "--every", "250ms", "--exec", self.d.hook, *flags]
        return self.run(SENDER, step, args, env={"HOOK_LOG": self.dir + "/hooks"}, **more)

    def change(self, card, name, size):
        self.put(f"{self.dir}/cards/{card}/{name}", size)
        self.d.history.log("card", chore=self.n, card=card, tree={f"{card}/{path}": sum for path, sum in tree(f"{self.dir}/cards/{card}").items()})

    def offload(self):
        for i in range(7):
            self.change(choice("AB") if i else "A", f"clip-{i}", choice([100, 200_000, 600_000]))
            time.sleep(uniform(0, 3))
        for _ in range(60 * (chance() < 0.7)):
            sent = [c["delivery"] for c in self.run(SENDER, "list", ["autosend", self.dir + "/cards", "--list"])["out"] if c["path"].endswith("/A") and c["state"] == "sent"]
            if sent:
                self.change("A", "secret", 900_000)
                time.sleep(uniform(0, 2))
                args = ["send", self.dir + "/cards/A", "--replaces", sent[0], "--exclude", "secret", "--to", READER] + ["--limit", "200kB"] * (chance() < 0.5)
                self.insist(SENDER, "by hand", args, 0.3)
                self.change("A", "late", 100)
                return time.sleep(3)
            time.sleep(0.5)

    def play(self):
        os.mkdir(self.dir + "/cards")
        over = []
        def keep_running():
            while not over:
                end = time.time() + uniform(0.7, 7)
                self.autosend("autosend", *["--limit", "400kB"] * (chance() < 0.6), until=lambda: time.time() > end)
        def offload():
            try:
                self.offload()
            finally:
                over.append(True)
        together(offload, keep_running)

    def finish(self):
        self.autosend("last autosend", "--once")
        self.d.log_hooks(self.dir + "/hooks", kind="card hook", chore=self.n)
        for line in self.run(SENDER, "sent", ["sent", "--timeout", "60s"])["out"]:
            if line.get("title") == f"day {self.n}" and line.get("handed_off"):
                self.fetch("fetch version", line["delivery"], status=line)


class Healing(Chore):
    """Every copy of some lots is deleted. The sender or a recipient heals, in some first with a changed file."""
    sent = None

    def play(self):
        files, other = self.dir + "/reel", self.dir + "/other/reel"
        for name in "ab":
            self.put(f"{files}/{name}", choice([10**5, 10**6, 3 * 10**6]))
        sent = result(self.insist(SENDER, "send", ["send", files, "--to", f"{READER},{DONOR}"], 0))
        if not sent:
            return
        self.sent, self.tree, id = sent["delivery"], {f"reel/{path}": sum for path, sum in tree(files).items()}, sent["delivery"]
        lot_of = lambda path: int(os.path.basename(path).split("-")[1])
        lots = {lot_of(path) for path in self.d.c.lot_files(id)}
        healer = choice([SENDER, DONOR]) if len(lots) > 1 else SENDER
        if healer == DONOR:  # she needs the key
            self.insist(DONOR, "fetch to heal", ["receive", id, "--out", self.dir + "/hers"], 0)
            files = self.dir + "/hers/reel"
        spared = random.sample(sorted(lots), max(choice([0, 1, len(lots) // 2]), healer == DONOR) % len(lots))
        for path in self.d.c.lot_files(id):
            if lot_of(path) not in spared:
                try:
                    os.remove(path)
                except FileNotFoundError:  # its relay has just lost its disk
                    pass
        facts = {"delivery": id, "lots": max(lots) + 1, "before": self.d.c.sample().get(id, {}), "after": lambda op: {"held": self.d.c.sample().get(id, {})}}
        if chance() < 0.5:
            shutil.copytree(files, other)
            for name in "ab":
                self.put(f"{other}/{name}", os.path.getsize(f"{files}/{name}") - len(self.d.mark))
            self.run(healer, "heal from other files", ["heal", id, other], **facts)
        self.insist(healer, "heal", ["heal", id, files], 0.5, **facts)
        time.sleep(uniform(0, 5))

    def finish(self):
        if self.sent:
            self.fetch("fetch healed", self.sent, wanted=self.tree)


class UnattendedRules:
    def chores(self):
        stories = collections.defaultdict(lambda: collections.defaultdict(list))
        for op in self.by["chore"]:
            stories[op["chore"]][op["step"]].append(op)
            self.need("U5 a command ends", not op.get("hung"), op, op["err"][-300:])
        for n, steps in stories.items():
            self.healing(steps)
            if steps["sent"]:
                self.dailies(n, steps)

    def healing(self, steps):
        for op in steps["heal from other files"]:
            self.need("HE1 other files heal nothing", op["rc"] == 4 or result(op) and not result(op)["lots"], op, op["err"][-200:])
        for op in steps["heal"]:
            self.need("HE2 faults cost a heal only time", op["rc"] == 0 or "signal" in op, op, op["err"][-200:])
            if result(op):
                self.need("HE3 after a heal every lot is on a disk", fewest(op["held"], op["lots"]) > 0, op, result(op))
        for op in steps["fetch healed"]:
            self.need("HE4 a healed delivery has the files", op["rc"] == 0 and op["tree"] == op["wanted"], op, op["err"][-200:])

    def dailies(self, n, steps):
        states, last = [e for e in self.by["card"] if e["chore"] == n], steps["last autosend"][0]
        by_hand = {result(op)["delivery"]: op["t1"] for op in steps["by hand"] if result(op)}
        heard = {h["event"].get("delivery") for h in self.by["card hook"] if h["chore"] == n and h["event"]["event"] == "handed_off"}
        held = {h["event"]["name"] for h in self.by["card hook"] if h["chore"] == n and h["event"]["event"] == "held"}
        for op in steps["autosend"]:
            self.need("AS1 no fault ends autosend", "signal" in op, op, op["err"][-200:])
        for op in steps["fetch version"]:
            self.need("AS2 each version can be received", op["rc"] == 0, op, op["err"][-200:])
        for card in {e["card"] for e in states}:
            trees, corrected = [e["tree"] for e in states if e["card"] == card], card == "A" and bool(by_hand)
            versions = sorted((op for op in steps["fetch version"] if any(path.startswith(card + "/") for path in op["tree"] or ())), key=lambda op: op["status"]["handed_off"])
            own = [op for op in versions if op["delivery"] not in by_hand]
            self.need("AS3 a card is one delivery and its corrections", sum(not op["status"].get("replaces") for op in versions) == 1, last, card)
            self.need("AS3 no files go twice", all(a["tree"] != b["tree"] for a, b in zip(own, own[1:])), last, card)
            self.need("AS4 a card arrives whole, or is held for a person's correction", card in held and corrected or versions and versions[-1]["tree"] == trees[-1], last, card)
            for op in own:
                self.need("AS2 each version is the card as it once was", op["tree"] in trees, op, card)
                self.need("AS5 the hook hears of each handoff that is still true of its card", op["delivery"] in heard or op["tree"] != trees[-1], op, card)
                if corrected:
                    self.need("AS6 what a person has excluded goes out no more", "A/secret" not in op["tree"] or when(op["status"]["handed_off"]) < min(by_hand.values()), op)
        self.need("AS4 --once exits with 0 unless a card is held", last["rc"] == (5 if by_hand else 0), last, last["err"][-300:])
        left = [line["delivery"][:12] for line in steps["sent"][0]["out"] if line.get("title") == f"day {n}" and line["state"] == "uploading"]
        self.need("AS7 no upload is left behind", not left, steps["sent"][0], left)
