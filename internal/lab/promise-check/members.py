"""The story `withdrawal`, and its rules. Its users are new members, and its commands are logged apart from the others, each with the name of its step."""
import json, os, shutil, time
from random import choice, random as chance, uniform

from cluster import together, tree
from newer import NEVER, result


class Withdrawal:
    """A sender, its deputy or a recipient is withdrawn, while a version borrows from a cancelled one and an upload is under way."""

    def __init__(self, driver, plot):
        self.d, self.n = driver, next(driver.numbers)
        self.dir, self.ids = f"{driver.root}/story-{self.n}", {}
        self.victim, self.void = choice([("sender", False), ("sender", True), ("deputy", False), ("first", False)])

    def run(self, role, step, *args, **more):
        return self.d.run(f"m{self.n}-{role}", list(args), kind="member", case=self.n, role=role, step=step, victim=self.victim, void=self.void, direct=True, **more)

    def must(self, role, *args):
        for _ in range(5):
            if (op := self.run(role, "setup", *args))["rc"] != 75:  # a split vote
                break
        if op["rc"] != 0:
            raise InterruptedError
        return op["out"][-1]

    def write(self, path, length):
        os.makedirs(os.path.dirname(path := f"{self.dir}/{path}"), exist_ok=True)
        with open(path, "wb") as file:
            file.write(os.urandom(length))

    def receive(self, role, step, what):
        out = f"{self.dir}/in-{next(self.d.numbers)}"
        self.run(role, step, "receive", what, "--out", out, after=lambda op: {"tree": tree(out + "/pkg"), "want": tree(self.dir + "/pkg")})

    def play(self):
        try:
            self.act()
        except InterruptedError:
            pass
        shutil.rmtree(self.dir, ignore_errors=True)

    def act(self):
        net, ids, pkg = self.d.c.dir, self.ids, self.dir + "/pkg"
        for role in "sender", "deputy", "first", "second", "pick":
            ids[role] = self.must(role, "join", self.must("operator", "network", "invite", "--dir", net, "--user", f"m{self.n}-{role}")["invite"])["id"]
        self.must("sender", "deputy", "add", ids["deputy"])
        self.write("pkg/a.bin", 3_500_000)
        id = self.must("sender", "send", pkg, "--to", f"{ids['first']},{ids['second']}")["delivery"]
        earlier = None
        if chance() < 0.7:
            self.write("pkg/z.bin", 100)
            earlier, id = id, self.must("sender", "send", pkg, "--replaces", id)["delivery"]
            self.must(choice(["sender", "deputy"]), "cancel", earlier)
        self.must("deputy", "add", id, "--to", ids["pick"])
        links = {name: self.must(by, "add", id, "--to-link", name)["links"][-1]["link"] for by in ("sender", "deputy") for name in (f"{by}s-used", f"{by}s-unused")}
        together(*[lambda name=name: self.receive(name, "receive", links[name]) for name in ("senders-used", "deputys-used")])
        self.write("late/a.bin", 1_000_000)
        withdraw = lambda: (time.sleep(uniform(0, 2.5)), self.run("operator", "withdraw", "network", "withdraw", "--dir", net, f"m{self.n}-{self.victim}", *["--void-deputies"] * self.void))
        together(withdraw, lambda: self.run("sender", "racing send", "send", self.dir + "/late", "--to", ids["second"], "--limit", "500kB"),
                 lambda: (time.sleep(uniform(0, 2.5)), self.run("deputy", "racing edit", "expire", id, "--keep", "1001s")))
        self.run("sender", "edit", "expire", id, "--keep", "1002s")
        self.run("deputy", "edit", "expire", id, "--keep", "1003s")
        for role in "sender", "deputy", "first", "second":
            self.run(role, "read", "status", id, "--timeout", "60s")
        together(*[lambda role=role: self.receive(role, "receive", links.get(role, id)) for role in ["first", "second", "pick", *links]])
        if earlier:
            self.receive("second", "receive the cancelled", earlier)
        self.run("deputy", "cancel", "cancel", id)
        self.run("second", "last read", "status", id, "--timeout", "60s")


class MemberRules:
    def withdrawals(self):
        cases = {}
        for op in self.by["member"]:
            cases.setdefault(op["case"], []).append(op)
        for ops in cases.values():
            victim, void = ops[0]["victim"], ops[0]["void"]
            began = min([op["t0"] for op in ops if op["step"] == "withdraw"], default=NEVER)
            out = {victim, victim + "s-unused"} | ({"deputys-unused"} if victim == "sender" else set()) | ({"deputy"} if void else set())
            for op in ops:
                step, role, note = op["step"], op["role"], f"{op['step']}, {victim} withdrawn{' and voided' * void}: {op['err'][-300:]}"
                barred = role in out or role == "deputy" and victim == "sender" and "edit" in step
                self.need("U5 a command ends", not op.get("hung"), op, note)
                if self.split_by_faults(op):
                    continue
                if step.startswith("racing"):
                    self.need("A9 a command beside a withdrawal fails only for that", op["rc"] == 0 or barred and op["rc"] in (1, 3) and began < op["t1"], op, note)
                elif step == "receive the cancelled":
                    self.need("VE10 a cancelled lender serves nobody of its own", op["rc"] == 3 and not op["tree"], op, note)
                elif barred and op["t0"] > began:
                    self.need("A9/DE7 the withdrawn and their unused links do nothing", op["rc"] in (1, 3) and not op["out"] and not op.get("tree"), op, note)
                else:
                    self.need("A9/DE7 all others go on", op["rc"] == 0 and op.get("tree") == op.get("want"), op, note)
                if step == "last read" and result(op):
                    edits = [o for o in ops if "edit" in o["step"] and (o["rc"] == 0 or o["step"] == "racing edit" or self.split_by_faults(o))]
                    last = max([i for i, o in enumerate(edits) if o["rc"] == 0], default=-1)
                    keeps = [int(o["args"][-1][:-1]) for o in edits[max(last, 0):]] + [86400] * (last < 0)
                    self.need("A9/R8 just the edits that were allowed are in effect", result(op)["keep_seconds"] in keeps, op, json.dumps(keeps))
                    cancel = next(o for o in ops if o["step"] == "cancel")
                    self.need("DE7 a cancel holds just if it succeeded", cancel["rc"] == 75 or bool(result(op).get("cancelled")) == (cancel["rc"] == 0), op, note)
                    self.need("A9 status tells of the sender's withdrawal", bool(result(op).get("from_withdrawn")) == (victim == "sender"), op, note)

    def retirements(self):
        for step in self.by["operator"]:
            rule = {"undrained": "O3 withdraw refuses a relay that has not drained", "drained": "O3 withdraw takes a relay that has drained"}.get(step["step"], "U5 faults give no error")
            self.need(rule, step["rc"] == 2 * (step["step"] == "undrained"), None, f"{step['node']} rc={step['rc']} {step['err'][-300:]}")
        for drain in self.by["drained"] + self.by["undrained"]:
            quiet = max([drain["t0"]] + [f["t1"] for f in self.by["fault"] if f["t0"] < drain["t"] and f["fault"] != "blink" and f["node"] != drain["node"]])
            self.need("O3/U5 a drain ends soon after the last fault", drain["kind"] == "drained" or drain["t"] < quiet + 60, None, drain["node"])
