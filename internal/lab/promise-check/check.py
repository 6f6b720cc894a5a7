#!/usr/bin/env python3
"""Checks histories against the promises. Each rule's name starts with its promise's id. Exits 1 if one is broken."""
import collections, csv, io, json, os, re, sys

from members import MemberRules
from moved import MovedRules
from newer import EDITS, NEVER, RECEIPT_LIFE, SLACK, NewerRules, fewest, result, when
from outside import BrowserRules
from strained import StrainRules
from unattended import UnattendedRules
from volunteers import SHORTAGE, VolunteerRules

VIEWS, KEEPERS_LAG = ("status", "delivery", "proof", "report"), 120


class View:
    """One answer about one delivery, which was true at some moment between t0 and t1."""

    def __init__(self, op, status, users):
        self.op, self.s, self.t0, self.t1, self.user = op, status, op["t0"], op["t1"], op["user"]
        self.whole = not status.get("partial")
        self.ended = status["released"] or bool(status.get("kept_for_later_version"))
        self.lines = {m["name"] if m.get("link") and "name" in m else users.get(m["id"], line["name"] if line.get("name", "")[:1] == "L" and len(line.get("team", [])) == 1 else m["id"]): m  # a link's owner is a team of one in the next version
                      for line in status["recipients"] for m in line.get("team", [line])}
        if op["cmd"] == "proof":  # it has no names for links
            self.lines = {who: m for who, m in self.lines.items() if not m.get("link") or "name" in m}


class Delivery:
    def __init__(self):
        self.story, self.ops, self.views, self.disk, self.events, self.ruin, self.resent = None, [], [], [], [], None, None
        self.lots, self.carried, self.earlier, self.later = 0, [], None, []

    def held(self, t0, t1, leave_out=()):
        """Returns all that each relay had at some sample from t0 to t1."""
        start = max([i for i, (t, _) in enumerate(self.disk) if t <= t0], default=0)
        union = {}
        for t, held in self.disk[start:]:
            if t > t1:
                break
            for relay, mask in held.items():
                if relay not in leave_out:
                    union[relay] = union.get(relay, 0) | mask
        return union

    def edits(self, cmd):
        return [op for op in self.ops if op["cmd"] == cmd]


class Checker(NewerRules, MemberRules, BrowserRules, UnattendedRules, StrainRules, MovedRules, VolunteerRules):
    def __init__(self, entries):
        self.broken, self.checked, self.places = [], collections.Counter(), collections.defaultdict(list)
        self.by, self.entries = collections.defaultdict(list), entries
        for entry in entries:
            self.by[entry["kind"]].append(entry)
        self.setup, self.ops = self.by["setup"][0], sorted(self.by["op"], key=lambda op: op["t0"])
        self.users, self.scale = self.setup["users"], self.setup["options"]["scale"]
        self.users = self.users | {new["id"]: new["user"] for new in self.by["invited"]}
        self.setup["regions"].update({new["node"]: new["region"] for new in self.by["joined"]})
        self.stories = {s["story"]: s for s in self.by["story"]}
        self.settled = self.by["settled"][0]["t"] if self.by["settled"] else NEVER
        self.sends, self.all = collections.defaultdict(list), collections.defaultdict(Delivery)
        for op in self.ops:
            if op["cmd"] == "send":
                self.sends[op["story"]].append(op)
                if result(op):
                    op["delivery"] = result(op)["delivery"]
                    self.all[op["delivery"]].story = self.stories[op["story"]]
            if op.get("delivery"):
                self.all[op["delivery"]].ops.append(op)
            for line in op["out"]:
                if line.get("type") in VIEWS and op["cmd"] != "verify":
                    self.all[line["delivery"]].views.append(View(op, line, self.users))
                elif line.get("type") == "event" and line.get("delivery"):
                    self.all[line["delivery"]].events.append((op["user"], line, op["t1"], op))
        for op in self.ops:  # a version or an upload by link whose send never succeeded
            if op["cmd"] == "send" and self.stories[op["story"]]["plot"] in ("series", "request"):
                for id in re.findall("^delivery ([0-9a-f]{64})$", op["err"], re.M):
                    self.all[id].story = self.stories[op["story"]]
        for entry in self.by["offered"]:
            self.all[entry["delivery"]].story = self.stories[entry["story"]]
        for sample in self.by["disk"]:
            for id, held in sample["changed"].items():
                d = self.all[id]
                d.disk.append((sample["t"], held))
                d.lots = max([d.lots] + [mask.bit_length() for mask in held.values()])
        for hook in self.by["hook"]:
            if hook["event"].get("delivery"):
                self.all[hook["event"]["delivery"]].events.append((hook["user"], hook["event"], hook["at"], None))
        for kind in "ruin", "resent":
            for entry in self.by[kind]:
                setattr(self.all[entry["delivery"]], kind, entry)

    def need(self, rule, holds, op, text=""):
        self.checked[rule] += 1
        if holds and len(self.places[rule]) < 200:  # for selftest.py
            self.places[rule].append((op, text))
        if not holds:
            where = f"op {op['n']}{' OLD' * op.get('old', False)} {op['user']} {op['cmd']} {(op.get('delivery') or '')[:12]} rc={op['rc']}" if op else ""
            self.broken.append((rule, f"{where}: {text}"))

    def run(self):
        for entry in self.by["died"]:
            self.need("U5 no node dies by itself", False, None, f"{entry['node']} rc={entry['rc']} {entry['log'][-300:]}")
        for entry in self.by["stuck"]:
            self.need("O11 a change of epoch ends", False, None, f"{entry['args']} {entry['err']}")
        for entry in self.by["end"]:
            self.need("BR5/A1 no plaintext on nodes' disks", not entry["leaks"], None, entry["leaks"])
            if self.short_since == NEVER:
                self.need("C3 no relay says that a copy made way", not entry.get("ways"), None, entry.get("ways"))
        known = {id: d for id, d in self.all.items() if d.story and self.sends[d.story["story"]]}
        for id, d in known.items():
            d.id, d.first = id, self.sends[d.story["story"]][0]
            d.sent = min((op for op in d.ops if op["cmd"] == "send"), key=lambda op: op["t1"], default={**d.first, "t1": NEVER, "out": []})  # its send may have gone on to another delivery
        for d in sorted(known.values(), key=lambda d: d.first["t0"]):
            self.relate(d)
        for op in self.ops:
            self.command(op)
        for d in known.values():
            for rule in (self.states, self.order, self.registers, self.releases, self.terms, self.copies, self.receipts, self.listings, self.told,
                         self.due_release, self.leases, self.versions, self.inheritance, self.loans, self.room, self.regions, self.removals, self.deputies, self.links, self.browsers, self.logs):
                rule(d)
        self.deputations()
        self.withdrawals()
        self.retirements()
        self.requests()
        self.reruns()
        self.proofs()
        self.watches()
        self.chores()
        self.strains()
        self.moves()
        self.limits()
        return self

    def command(self, op):
        rc, cmd, signalled = op["rc"], op["cmd"], op.get("signal")
        self.need("U5 a command ends", not op.get("hung"), op, op["err"][-300:])
        self.need("U6 typed objects", "garbage" not in op and all("type" in line for line in op["out"]) or signalled == 9, op)
        results = [line for line in op["out"] if line.get("type") in ("handoff", "receipt", "status", "proof", "report", "custody", "package", "link")]
        self.need("U6 a result only on success", not results or rc == 0 or rc < 0, op)
        self.need("U6 a result on success", results or rc != 0 or cmd in ("inbox", "sent", "watch", "deputy", "requests") or cmd in ("log", "request") and op["out"], op)
        if (rc == 4 or rc == 75 and "denies a record" in op["err"]) and "--node" in op["args"] and self.setup["options"].get("liars"):  # a liar was asked, and caught
            return
        usual = {"send": [1], "receive": [1, 3], "verify": [4], "revoke": [1, 2], "watch": [1, 3], "proof": [1, 3]}.get(cmd, [1] if cmd in EDITS else [self.setup["options"].get("ended", 3)] if "--wait" in op["args"] and op.get("old") else [3])
        story = self.stories.get(op.get("story"), {})
        if cmd == "send" and "request" in story:  # the newer rules ask for the cause of each of these
            usual = [1, 3, 5]
        elif cmd == "send" and "replaces" in story or cmd in ("deputy", "request") or cmd == "add" and story.get("changes_only"):
            usual = [1, 2]
        elif cmd == "peek":
            usual = [2, 3]
        elif cmd == "receive" and story.get("changes_only"):
            usual = [1, 3, 5]
        if cmd in EDITS and op["user"] != story["sender"]:
            usual = usual + [3]
        fine = rc in (0, 75, *usual) or signalled and rc in (130, -signalled) or op.get("hung") or rc == 4 and op.get("ruined") is not None or re.search("already receiving|has no record node at", op["err"])
        self.need("U1 exit code", fine, op, op["err"][-300:])
        if rc == 2 and cmd == "send" and "replaces" in story:
            self.need("U1 a correction is refused only with cause", self.may_refuse(story, op), op, op["err"][-300:])
        if story.get("changes_only") and (cmd, rc) in (("add", 2), ("receive", 5)):
            self.need("U1 --changes-only refuses only for lack of the earlier version", re.search("--changes-only|already receiving", op["err"]), op, op["err"][-300:])
        if rc == 1:
            expected = "is released|can't be changed|record is final|at the same time|you have revoked|recipients had signed|already running|is running|may yet take effect|has expired|was cancelled|was not handed off|is past its expiry|may yet be ended by a cancel"
            expected += "|is spent already|in use by a send by this upload link" * (cmd == "request" or cmd == "send" and "request" in story)
            expected += "|stays only for a later version" * (op.get("delivery") is not None and op["delivery"] in self.borrowers)
            self.need("U5 faults give no error", re.search(expected, op["err"]) or cmd == "watch", op, op["err"][-300:])
        if rc == 75 and "--timeout" not in op["args"] and cmd in ("send", "receive") + EDITS:
            self.need("U3 commands that change something wait", cmd in EDITS and re.search("is not changed|may yet take effect", op["err"]), op, op["err"][-300:])
        no_room = cmd == "send" and story.get("plot") == "rush" and self.may_lack_room(op)
        if cmd == "send" and rc == 0 and self.stories[op["story"]]["bytes"] < 10**7 and not no_room:
            quiet = max([op["t0"]] + [end for _, end in op["pauses"]] + [f["t1"] for f in self.by["fault"] if f["t0"] < op["t1"] and f["fault"] != "blink"])
            self.need("U5 a small send ends soon after the last fault", op["t1"] < quiet + 45, op, f"{op['t1'] - quiet:.0f} s")
        if cmd == "send" and rc == 75 and not no_room:
            self.need("U5 a send waits only for a fault", self.away(op["t1"] - 1, op["t1"] - 0.5, None) or op["pauses"], op, op["err"][-300:])
        if cmd in ("status", "sent", "inbox", "proof", "custody", "log") and not op["pauses"] and not {"--wait", "--timeout"} & set(op["args"]):
            self.need("U4 queries end in 15 s", op["t1"] - op["t0"] < 17, op, f"{op['t1'] - op['t0']:.0f} s")
        if op.get("final") and cmd != "receive":
            self.need("U5 queries work after the faults", rc == 0, op, op["err"][-300:])
        if op["user"] == "stranger" and cmd != "verify":
            self.need("A4 a stranger sees nothing", not op["out"] and (rc != 0 or cmd == "inbox"), op)
        if signalled in (2, 15):
            self.need("U1 a signal ends a command", op["t1"] - op["signalled"] < 15, op, f"{op['t1'] - op['signalled']:.0f} s")

    # What has been asked of a delivery.

    def tries(self, d, who):
        """Returns the start of each command that may have signed for who."""
        if who.startswith("w"):
            return [0]
        return [op["t0"] for op in d.ops if op["cmd"] == "receive" and (op["link"] or op["user"]) == who]

    def may_expire(self, d, t):
        starts = [(d.first["t0"], term) for term in self.first_terms(d, "expires")] + [(op["t0"], op.get("expires")) for op in d.edits("expire") if not self.void(op)]
        return any(term and start + term <= t for start, term in starts)

    def may_be_cancelled(self, d, t):
        if d.sent["t1"] == NEVER and ("replaces" in d.story or "request" in d.story) and not any(v.s.get("handed_off") for v in d.views):  # by its own send, the house's next one, or the link's revocation
            return True
        return any(op["t0"] < t and not self.void(op) for op in d.edits("cancel"))

    def split_by_faults(self, op):
        """Reports whether an edit exited 75, as documented, because a liar refused its vote while another node was away."""
        return op["rc"] == 75 and "may yet take effect" in op["err"] and "withhold" in self.setup["options"]["liars"] and op["t1"] - op["t0"] >= 10 and \
            any(f["node"].startswith("record") and f["fault"] != "blink" and f["t0"] < op["t1"] and op["t1"] - 3 < f["t1"] for f in self.by["fault"])

    @staticmethod
    def void(op):
        return "is not changed" in op["err"]

    def writes(self, d, key):
        """Returns (start, end, value, op) for what sets a term, or whether a recipient is revoked. One that failed never ends."""
        story, found = d.story, []
        if key in ("keep", "expires"):
            found += [(d.first["t0"], d.sent["t1"], term, d.sent) for term in self.first_terms(d, key)]
        elif key in story["people"] + story["links"] + sum(story["teams"].values(), []):
            found.append((d.first["t0"], d.sent["t1"], False, d.sent))
            found += [(max(op["t0"], d.first["t0"]), NEVER, True, {**op, "t1": max(op["t1"], self.sends[story["story"]][-1]["t1"])}) for op in d.carried if key in op["who"]]
        for op in d.ops:
            end = op["t1"] if op["rc"] == 0 else NEVER
            if op["cmd"] == "expire" and key in op:
                found.append((op["t0"], end, op[key], op))
            elif op["cmd"] in ("add", "revoke") and key in op["who"]:
                found.append((op["t0"], end, op["cmd"] == "revoke", op))
                if op["cmd"] == "add" and op["rc"] != 0:  # it takes back a naming that was refused
                    found.append((op["t0"], NEVER, True, {**op, "err": ""}))
        return found

    def possible(self, d, key, t0, t1, strict=False):
        """Returns the writes whose value a read from t0 to t1 may see. If strict, a command that has ended no longer wins over later ones."""
        writes = self.writes(d, key)
        last = max([start for start, end, _, _ in writes if end < t0], default=0)
        end = lambda w: w[0] if w[3]["cmd"] == "send" else w[3]["t1"] if strict else w[1]  # every edit follows the offer
        return [w for w in writes if w[0] < t1 and end(w) >= last]

    # The rules for one delivery.

    @staticmethod
    def sizeless(v):
        """A send has no size until its recipients are on record."""
        return ("bytes" not in v.s or v.s["bytes"] == 0 and v.op["cmd"] in ("proof", "report")) and not v.s["recipients"] and not v.s.get("handed_off")

    def states(self, d):
        for v in d.views:
            s, op = v.s, v.op
            self.need("V11 one root and size", s["root"] in ("", (result(d.sent) or s)["root"]) and (s.get("bytes") == d.story["bytes"] or self.sizeless(v)), op)
            if op["cmd"] in ("proof", "report"):
                self.need("U6 a proof or report gives no false size", s.get("bytes") != 0, op)
            if d.earlier:
                self.need("U6 a version shows its own size", s.get("bytes") == d.story["bytes"] or self.sizeless(v), op, d.id[:12])
            if "expired" in (s["state"], s["standing"]):
                self.need("C13 expired only after its term", self.may_expire(d, v.t1), op, f"{d.id[:12]} {s['state']}/{s['standing']}")
            if "cancelled" in (s["state"], s["standing"]) or s.get("cancelled"):
                self.need("C14 cancelled only by a cancel", self.may_be_cancelled(d, v.t1), op, d.id[:12])
            if v.t0 > d.sent["t1"]:
                self.need("R2 a handoff stays on record", s["state"] != "uploading" and s.get("handed_off"), op)
            if s.get("handed_off"):
                self.need("R10 true time of the handoff", d.first["t0"] <= when(s["handed_off"]) <= v.t1 + 1, op, s["handed_off"])
                self.need("R10 handoff dated by its end", when(s["handed_off"]) <= d.sent["t1"] + 1, op, f"{when(s['handed_off']) - d.sent['t1']:.1f} s after the send ended")
            live = [line for line in s["recipients"] if line["standing"] != "revoked"]
            signed = bool(live) and all(line["standing"] == "complete" for line in live)
            if v.whole and s.get("handed_off"):
                self.need("R6 delivered means all have signed", (s["standing"] == "delivered") == signed, op, f"{d.id[:12]} {s['standing']} {[(l.get('name'), l['state'], l['standing']) for l in s['recipients']]}")
            elif s["standing"] == "delivered":
                self.need("R6 a recipient's delivered", signed and not self.owed(d, v.t0, v.t1), op, f"{d.id[:12]} owed to {self.owed(d, v.t0, v.t1)}")
            if not v.whole:
                mates = {v.user} | {m for team in d.story["teams"].values() if v.user in team for m in team}
                self.need("A4 a recipient sees only its own", len(v.lines) <= 1 if v.user.startswith("guest") else set(v.lines) <= mates, op, list(v.lines))
            for who, line in v.lines.items():
                self.need("R7 a revoked signer counts for nothing", line["standing"] == ("revoked" if line.get("revoked") else line["state"]), op)
                if line["state"] == "complete" or line["key_collected"]:
                    self.need("R1/BR7 only the recipient signs", any(t < v.t1 for t in self.tries(d, who)), op, who)
                if line["state"] == "complete":
                    self.need("R10 true time of a receipt", line.get("time") and min(self.tries(d, who), default=0) <= when(line["time"]) <= v.t1 + 1, op, f"{who} {line.get('time')}")
                if line["state"] == "failed":
                    lacked = d.story.get("changes_only") and any((o["link"] or o["user"]) == who and o["t0"] < v.t1 and (o["rc"] == 5 or o.get("signal")) for o in d.edits("receive"))
                    self.need("R15 failed only after a failure", d.ruin or lacked, op, who)
            if op["cmd"] == "report":
                rows = list(csv.DictReader(io.StringIO(op["csv"])))
                houses = [(r["recipient_id"], r["recipient_state"], r["delivery_state"], bool(r["signed_utc"])) for r in rows if r["recipient_kind"] != "team_member"]
                self.need("R14 the CSV agrees", houses == [(l["id"], l["standing"], s["standing"], l["standing"] == "complete") for l in s["recipients"]], op)
            if "--wait" in op["args"]:
                self.need("U9 wait succeeds only if delivered", s["standing"] == "delivered", op)
        for op in d.ops:
            if "is past its expiry" in op["err"]:
                self.need("C13 expired only after its term", self.may_expire(d, op["t1"]), op, op["err"][-200:])
            for before in re.findall("(.*)may yet be ended by a cancel", op["err"]):  # a rerun names the earlier delivery
                named = (re.findall("[0-9a-f]{12}", before) or [d.id])[-1]
                about = [o for id, o in self.all.items() if id.startswith(named) and o.story and o.story["sender"] == d.story["sender"]]
                self.need("C14 cancelled only by a cancel", any(self.may_be_cancelled(o, op["t1"]) for o in about), op, op["err"][-200:])
            if "--wait" in op["args"] and op["rc"] in (1, 3):
                self.need("U9 wait fails only if it ended", self.may_expire(d, op["t1"]) or self.may_be_cancelled(d, op["t1"]), op, op["err"][-200:])
            if "--wait" in op["args"]:
                over = min([v.t1 for v in d.views if v.s["released"]], default=NEVER)
                self.need("U9/U5 wait ends with the delivery", op["t1"] < max(over, op["t0"]) + 55, op, op["err"][-200:])
            named = op["user"] == d.story["sender"] or any(end < op["t0"] and not revoked for _, end, revoked, _ in self.writes(d, op["user"]))
            if op["cmd"] in ("status", "proof", "report") + EDITS * (op["user"] == d.story["sender"]) and named and "--wait" not in op["args"]:
                self.need("R2 a record never vanishes", op["rc"] != 3, op, op["err"][-200:])

    def owed(self, d, t0, t1):
        """Returns those who from t0 to t1 surely were named, and whose house can't have signed."""
        houses = {who: [who] for op in d.edits("add") for who in op["who"]} | {who: [who] for who in d.story["people"] + d.story["links"]}
        houses |= {who: team for team in d.story["teams"].values() for who in team}
        named = [who for who in houses if any(end < t0 for _, end, _, _ in self.writes(d, who)) and not any(w[2] for w in self.possible(d, who, t0, t1))]
        return [who for who in named if not any(t < t1 for m in houses[who] for t in self.tries(d, m))]

    def order(self, d):
        """No view shows less than one that ended before it began."""
        ended, at, facts = sorted(d.views, key=lambda v: v.t1), 0, {}
        for v in sorted(d.views, key=lambda v: v.t0):
            while at < len(ended) and ended[at].t1 < v.t0:
                for key, value in self.facts(ended[at]).items():
                    if key not in facts or value > facts[key][0]:
                        facts[key] = (value, ended[at])
                at += 1
            now = self.facts(v)
            for (who, what), (value, before) in facts.items():
                if what == "delivered at the end" and v.op.get("old") and v.s["standing"] == "revoked":
                    continue
                if who is None or who in v.lines or v.whole and v.op["cmd"] != "proof":
                    self.need(f"R2 no less later: {what}", now.get((who, what), -NEVER) >= value, v.op,
                              f"{d.id[:12]} {who}: {now.get((who, what))} after {value} in op {before.op['n']} ({before.user} {before.op['cmd']})")

    @staticmethod
    def facts(v):
        """Returns numbers that may only grow."""
        s = v.s
        facts = {(None, "released"): s["released"], (None, "sealed"): bool(s["root"]), (None, "regions"): len(s.get("held_only_on", {}).get("regions", [])),
                 (None, "ended"): v.ended or bool(s.get("cancelled")), (None, "replaced"): "replaced_by" in s}
        if s.get("handed_off"):
            facts[None, "time of handoff"] = -when(s["handed_off"])
        if s["released"]:  # the previous release called some delivered on a revoked receipt, as the changelog says
            facts[None, "delivered at the end"] = s["state"] == "delivered" and (not v.op.get("old") or s["standing"] == "delivered")
        for who, line in v.lines.items():
            facts |= {(who, "named"): True, (who, "receipt"): line["state"] == "complete", (who, "collected"): line["key_collected"], (who, "percent"): line["percent"]}
            if line["state"] == "complete" and line.get("time"):
                facts[who, "time of receipt"] = -when(line["time"])
        return facts

    def registers(self, d):
        for v in d.views:
            reads = {who: bool(line.get("revoked")) for who, line in v.lines.items()} | {"keep": v.s["keep_seconds"]}
            for key, value in reads.items():
                self.register(d, v, key, lambda w: w == value or isinstance(w, float) and abs(w - value) < 1e-6, value)
            if v.s.get("handed_off"):
                self.register(d, v, "expires", lambda w: bool(w) == bool(v.s.get("expires")), v.s.get("expires"))
            for op in d.ops:
                done = op["rc"] == 0 and (op["t1"] < v.t0 or op is v.op)
                if done and op["cmd"] == "add" and v.whole and v.op["cmd"] != "proof":
                    self.need("R8 add is in effect", set(op["who"]) <= set(v.lines), v.op, f"after op {op['n']}")
                elif done and op["cmd"] == "cancel":
                    self.need("R8 cancel is in effect", v.ended or v.s.get("cancelled") or v.s["state"] == "expired", v.op, f"after op {op['n']}")
                elif done and op["cmd"] == "widen":
                    self.need("R8 widen is in effect", set(op["regions"]) <= set(v.s["held_only_on"]["regions"]), v.op, f"after op {op['n']}")

    def register(self, d, v, key, fits, value):
        may = [w for w in self.possible(d, key, v.t0, v.t1) if fits(w[2])]
        text = f"{d.id[:12]} {key} is {value}"
        self.need("R8 an edit that exits 0 is in effect", may, v.op, text)
        if may:
            self.need("R9 'is not changed' is true", not all(self.void(w[3]) for w in may), v.op, f"{text} by op {may[0][3]['n']}")
            self.need("R9 a deputy who is refused has changed nothing", not all(w[3]["rc"] == 3 and w[3]["cmd"] in EDITS for w in may), v.op, f"{text} by op {may[0][3]['n']}")
            self.need("R8 a dead command undoes no later edit", any(fits(w[2]) for w in self.possible(d, key, v.t0, v.t1, True)), v.op, f"{text} by op {may[0][3]['n']}")

    def may_release(self, d, t, signing=True):
        """Reports whether the data may be gone at t, by what was asked before."""
        if self.may_be_cancelled(d, t):
            return True
        for start, _, term, op in self.possible(d, "expires", t, t):
            if term and start + term <= t:
                return True
        if not signing:
            return False
        keep = min((w[2] for w in self.possible(d, "keep", t, t)), default=NEVER)
        begun = min([t0 for op in d.ops if op["cmd"] == "receive" for t0 in [op["t0"]]] + [d.first["t0"] for p in d.story["people"] if p.startswith("w")], default=NEVER)
        firsts = [min(self.tries(d, who)) for who in d.story["people"] if self.tries(d, who) and not any(w[2] for w in self.writes(d, who))]
        return not self.owed(d, t, t) and max([begun] + firsts) + keep <= t

    def releases(self, d):
        seen = [v.t1 for v in d.views if v.s["released"]]
        if (ended := self.ended(d)) < NEVER:
            self.need("C12/C15 no early release", self.may_release(d, ended), None, f"{d.id[:12]} owed to {self.owed(d, ended, ended)}")
        gone = [t for t, held in d.disk if not held and t > d.sent["t1"]]
        if gone and not d.ruin:
            self.need("C3/BR6 lots go only on a release", self.may_release(d, gone[0]) and not any(not v.s["released"] and v.t0 > gone[0] + SLACK for v in d.views), None, d.id[:12])
        if seen and min(seen) < self.settled - 10 and self.by["end"] and d.disk:
            self.need("C14 released lots are deleted", not d.disk[-1][1], None, f"{d.id[:12]} {d.disk[-1][1]}")

    def room(self, d):
        """A relay gives up no copy that its lot needs, and after 12 hours of shortage none of its first two."""
        cheats = {f"relay-{i}" for i, _ in enumerate(filter(None, self.setup["options"]["cheats"].split(",")))}
        for (_, was), (t, now) in zip(d.disk, d.disk[1:]):
            if t > d.sent["t1"] and not d.ruin and not self.may_release(d, t):
                wiped = {f["node"] for f in self.by["fault"] if f["fault"] in ("old", "empty", "drain", "retire", "leave", "vanish") and f["t0"] < t < f["t1"] + 2 * SLACK}
                wiped |= {node for cut in self.by["power cut"] if cut["t0"] < t <= cut["sampled"] for node in cut["nodes"]}  # C2 judges the cut itself, and this rule the restart
                lost = [(relay, lot) for relay in was.keys() - wiped - cheats for lot in range(d.lots) if (was[relay] & ~now.get(relay, 0)) >> lot & 1]
                scarce = t > self.short_since + SHORTAGE / self.scale
                short = [(relay, lot) for relay, lot in lost if sum(mask >> lot & 1 for mask in now.values()) < min(d.story["terms"]["copies"], 2 if scarce else NEVER)]
                self.need("C3/SN4 a long shortage takes none of a lot's first two copies" if scarce else "C3 no copy makes way on a network with room", not short, None, f"{d.id[:12]} {short} at {t:.1f}")

    def terms(self, d):
        """The times that a view shows are those that were asked for, and the data stays until then."""
        gone = self.ended(d)
        for v in d.views:
            s = v.s
            if s.get("expires"):
                fits = [w for w in self.possible(d, "expires", v.t0, v.t1) if w[2] and w[0] + w[2] <= when(s["expires"]) + 1 <= v.t1 + w[2] + 3]
                self.need("R10/C13 the expiry shown is one that was asked for", fits, v.op, f"{d.id[:12]} {s['expires']}")
            if v.whole and s["released"] and not self.may_be_cancelled(d, gone) and v.op.get("final") and (s["keep_seconds"] or s["state"] != "delivered"):
                due = min(when(s.get(t)) or NEVER for t in ("expires", "kept_until"))
                self.need("C12/C13 released no earlier than it shows", due <= gone + 1, v.op, f"{d.id[:12]} {due - gone:.1f} s early")
            if v.whole and s.get("kept_until") and s["standing"] == "delivered":
                signed = [when(line["time"]) for line in s["recipients"] if line["standing"] == "complete"]
                self.need("C12 kept_until follows the last receipt", when(s["kept_until"]) + 1 >= min(max(signed, default=0) + s["keep_seconds"], when(s.get("expires")) or NEVER), v.op, d.id[:12])
        for op in d.ops:
            if op["cmd"] in EDITS and op["rc"] in (1, 75) and op["user"] == d.story["sender"]:
                beside = any(o is not op and o["t0"] < op["t1"] and (o["t1"] > op["t0"] or o["rc"]) for o in d.ops if o["cmd"] in EDITS + ("send",))
                due = any(self.may_release(d, min(o["t1"], op["t1"])) for o in d.ops if o["t0"] <= op["t0"])
                self.need("R8/R9 an edit fails only beside another, or once a release was due", beside or due or self.split_by_faults(op), op, op["err"][-200:])
            if op["cmd"] == "revoke" and result(op) and not self.may_expire(d, gone):
                self.need("C16 revoking keeps the data", not any(v.whole and v.s["standing"] == "expired" for v in d.views), op)
            if op["cmd"] in ("send", "add", "expire", "widen") and result(op) and not result(op).get("delivered"):
                over = [v for v in d.views if (v.ended or v.s.get("cancelled")) and v.t1 < (op["t1"] - 2 if op["cmd"] == "send" and not op["pauses"] else op["t0"])]
                self.need("C15 no success for data that is being deleted", not over, op)
            if op["cmd"] == "send" and result(op) and result(op)["delivered"]:
                self.need("U6 a send's delivered", not self.owed(d, op["t0"], op["t1"]), op)
            if op["cmd"] == "receive" and result(op) and op["only"] == "a.bin" and d.story["bytes"] > 1000:
                who = op["link"] or op["user"]
                for v in d.views:
                    if v.t0 > op["t1"] and who in v.lines and "not on record" not in op["err"]:
                        self.need("R15 the share of --only shows", v.lines[who]["percent"] >= 45, v.op, f"{who} after op {op['n']}")
        for v in d.views:
            for who, line in v.lines.items():
                if line["key_collected"] and self.tries(d, who):
                    self.need("A2 no key for one revoked before", any(not w[2] for t in self.tries(d, who) for w in self.possible(d, who, t, NEVER)), v.op, who)
        for entry in self.by["drained"]:
            held = d.held(entry["t"] - 12, entry["t"] + 0.1)
            now = d.held(entry["t"], entry["t"])
            if (mask := now.get(entry["node"])) and d.sent["t1"] < entry["t"] and not d.ruin and not self.may_release(d, entry["t"]):
                others = min(sum(m >> lot & 1 for r, m in held.items() if r != entry["node"]) for lot in range(d.lots) if mask >> lot & 1)
                self.need("O3 a drain ends with k other copies", others >= d.story["terms"]["copies"], None, f"{d.id[:12]} {entry['node']} leaves {others}")

    def away(self, t0, t1, kinds=("kill", "term", "pause", "cut", "absence", "power")):
        return {f["node"] for f in self.by["fault"] if (not kinds or f["fault"] in kinds) and f["t0"] + 0.3 < t0 and t1 < f["t1"] - 0.3}

    def off_the_network(self, d, op):
        """Reports whether so many holders of d, or of its lender, had left the roster that `lost` may be true."""
        return any(self.may_seem_lost(id, op["t0"] - KEEPERS_LAG / self.scale, op["t1"]) for id in (d.id, (result(d.sent) or {}).get("borrows_from")) if id)

    def copies(self, d):
        k, allowed = d.story["terms"]["copies"], d.story["terms"]["regions"]
        widened = min([op["t0"] for op in d.edits("widen")], default=NEVER)
        for t, held in d.disk:
            if allowed and t < widened:
                self.need("C10 only in its regions", all(self.setup["regions"][r] in allowed for r in held), None, f"{d.id[:12]} {held}")
        for op in d.ops:
            r = result(op)
            if not r or self.may_release(d, op["t1"] + SLACK) and not d.held(op["t1"] + SLACK, op["t1"] + SLACK):
                continue
            if op["cmd"] == "send" and not r["delivered"]:
                since = max(op["t0"], op["t1"] - RECEIPT_LIFE - SLACK)
                have = fewest(d.held(since, op["t1"] + SLACK, self.away(since, op["t1"])), d.lots)
                self.need("BR1/S1/S7 copies are there when the send says so", have >= r["copies"] and (not r["safe"] or r["copies"] == k), op, f"has {have}, says {r['copies']}, pauses {op['pauses']}")
                self.need("BR1 a first handoff is safe", r["safe"] or r["repeated"], op)
                self.need("BR1 exit 0 has k copies", r["safe"], op, f"{r['copies']} copies")
            elif op["cmd"] == "custody" and r["verdict"] not in ("released", "uploading"):
                have = fewest(d.held(op["t0"] - 0.5, op["t1"] + SLACK, self.away(op["t0"], op["t1"])), d.lots)
                self.need("C9/C6 custody is no better than the disks", have >= r["min_copies"] and (r["verdict"] != "safe" or have >= k), op, f"has {have}, says {r['min_copies']} {r['verdict']}")
                escaped = any(o["cmd"] == "receive" and result(o) and not any(s["cmd"] == "send" and op["t0"] < s["t0"] < o["t1"] for s in d.ops) for o in d.ops)
                if op.get("ruined") and not escaped:  # a copy that was under way can outlive the ruin
                    self.need("C8 a loss is reported", r["verdict"] in ("lost", "unknown"), op, r["verdict"])
                self.need("C7 lost only if lost", r["verdict"] != "lost" or d.ruin or self.off_the_network(d, op), op, json.dumps({f: r[f] for f in ("lots", "lost_lots", "silent_holders")}))
        for v in d.views:
            if v.s.get("custody") == "safe" and not d.ruin and d.held(v.t1 + SLACK, v.t1 + SLACK):
                self.need("C8 safe is no better than the disks", fewest(d.held(v.t0 - KEEPERS_LAG / self.scale - 5, v.t1 + SLACK), d.lots) >= k, v.op, d.id[:12])
            if v.s.get("custody") and v.op.get("final") and not d.ruin and not self.may_release(d, v.t1 + 5) and self.scale >= 10:
                self.need("C6/C4 safe again after the faults", v.s["custody"] == "safe", v.op, f"{d.id[:12]} {v.s['custody']}")
            if v.s.get("custody"):
                self.need("C7 lost only if lost", v.s["custody"] != "lost" or d.ruin or self.off_the_network(d, v.op), v.op, d.id[:12])
        if self.settled < NEVER and self.scale >= 10 and d.sent["t1"] < NEVER and not d.ruin and (held := d.held(self.settled + 0.1, self.settled + 0.1)) and not self.may_release(d, self.settled):
            self.need("C4 lost copies are remade", fewest(d.held(self.settled, NEVER), d.lots) >= k, None, f"{d.id[:12]} has {fewest(held, d.lots)} of {k}")

    def receipts(self, d):
        want, owners = d.story["tree"], collections.defaultdict(set)
        for op in d.ops:
            if op["cmd"] != "receive":
                continue
            who, r, got = op["link"] or op["user"], result(op), op["tree"]
            partly = any(o["cmd"] == "receive" and o["user"] == op["user"] and o["only"] and o["t0"] < op["t1"] for o in d.ops)
            if op.get("before"):
                got = self.update(d, op)
            elif op.get("bucket"):  # objects appear one by one
                self.need("BU4/BU5 a key has only the sender's bytes", (got or {}).items() <= want.items(), op, got)
            else:
                self.need("V2/BR3 whole or nothing", got in (None, want) or partly and got.items() <= want.items(), op, got)
            revoked = [w[2] for w in self.possible(d, who, op["t0"], op["t1"])]
            if r:
                self.need("V1/BR3 exit 0 has the files", got == want if r["complete"] else op["only"] and got, op, got)
                self.need("A2/V8 a revoked one gets nothing", not all(revoked), op)
                owners[op["link"]].add(op["user"])
                for v in d.views:
                    if r["complete"] and v.t0 > op["t1"] and (who in v.lines or v.whole and v.op["cmd"] != "proof"):
                        line = v.lines.get(who, {})
                        self.need("BR4/R1/R4 a receipt stays on record", line.get("state") == "complete", v.op, f"{who} after op {op['n']}")
                        self.need("R10 receipt dated by its end", line.get("time") and when(line["time"]) <= op["t1"] + 1, v.op, f"{who} after op {op['n']}: {(when(line.get('time')) or 0) - op['t1']:.1f} s")
            elif op["rc"] == 3:
                if op.get("twin") and not any(revoked) and not self.may_release(d, op["t1"], signing=False):
                    self.need("LE3 a second receive with one key is not cut off", not re.search("downloading|receiving", op["err"]), op, op["err"][-200:])
                rival = op["link"] and any(o["cmd"] == "receive" and o["link"] == who and o["user"] != op["user"] and o["t0"] < op["t1"] for o in d.ops)
                named = any(end < op["t0"] for _, end, _, _ in self.writes(d, who))
                self.need("BR6/C15 refused only with cause", any(revoked) or rival or not named or self.lapse(d, who)[0] < op["t1"] and "has lapsed" in op["err"] or self.may_release(d, op["t1"]), op, op["err"][-200:])
            elif op["rc"] in (4, 75) and "--timeout" in op["args"]:
                whole_ruin = d.ruin and d.ruin["whole"] and not (d.resent and d.resent["t"] < op["t0"])
                self.need("BR2/BR6 a delivery can be received", whole_ruin or op["rc"] == 75 and not op.get("final"), op, op["err"][-300:])
                if d.resent and d.resent["t"] < op["t1"] - 30:
                    self.need("U5 a waiting receive finds what is sent again", False, op, op["err"][-300:])
                elif whole_ruin and not any(f["t0"] < op["t1"] and op["t0"] - 2 < f["t1"] for f in self.by["fault"] if f["fault"] != "blink"):  # or it waits, as documented
                    self.need("BR3/V10 a ruined delivery fails", op["rc"] == 4, op, d.ruin["how"])
        for v in d.views:
            for who, line in v.lines.items():
                if line.get("owner"):
                    owners[who, "id"].add(line["owner"])
        for link in {op["link"] for op in d.ops if op["cmd"] == "receive" and op["link"]}:
            homes = collections.defaultdict(list)
            for op in d.ops:
                if op["cmd"] == "receive" and op["link"] == link:
                    homes[op["user"]].append("used by someone else" in op["err"])
            self.need("A5 a link serves one home", not all(any(refusals) for refusals in homes.values()), None, f"{d.id[:12]} {link}")
        for link, homes in owners.items():
            if link:
                self.need("A5 a link has one owner", len(homes) == 1, None, f"{d.id[:12]} {link} {homes}")

    def listings(self, d):
        if d.sent["t1"] == NEVER:  # one that ends before its handoff is not listed
            return
        shown = {v.op["n"] for v in d.views}
        for user in {d.story["sender"]} | set(d.story["people"]) | {who for op in d.edits("add") for who in op["who"]}:
            since = d.sent["t1"] if user == d.story["sender"] else min([end for _, end, value, _ in self.writes(d, user) if not value], default=NEVER)
            for op in self.lists(user):
                if op["t0"] > max(since, d.sent["t1"]) and (op["cmd"] == "sent") == (user == d.story["sender"]):
                    self.need("R2 a list leaves nothing out", op["n"] in shown, op, d.id[:12])

    def lists(self, user):
        if not hasattr(self, "listed"):
            self.listed = collections.defaultdict(list)
            for op in self.ops:
                if op["cmd"] in ("sent", "inbox") and op["rc"] == 0:
                    self.listed[op["user"]].append(op)
        return self.listed[user]

    def told(self, d):
        for user, e, t, op in d.events:
            kind, about, text = e["event"], e.get("recipient"), f"{d.id[:12]} {user} heard {e['event']} {e.get('error', '')}"
            who = about and (about.get("name") if about.get("link") else self.users.get(about["id"]) or next((w for v in d.views for w, m in v.lines.items() if m["id"] == about["id"]), "?"))
            so = {"expired": lambda: self.may_expire(d, t), "cancelled": lambda: self.may_be_cancelled(d, t), "lost": lambda: d.ruin,
                  "signed": lambda: any(s < t for s in self.tries(d, who)), "collected": lambda: any(s < t for s in self.tries(d, who)),
                  "revoked": lambda: any(w[2] and w[0] < t for w in self.writes(d, who)), "recipient_failed": lambda: d.ruin,
                  "delivered": lambda: not self.owed(d, min(d.sent["t1"], t) + 0.001, t), "arrived": lambda: d.story["sender"] != "s2", "untrusted": lambda: d.story["sender"] == "s2",
                  "ended": lambda: self.may_release(d, t) or any(w[2] and w[0] < t for w in self.writes(d, user))}.get(kind)
            if so:
                self.need("U15 a hook hears only what is so", so(), None, text)
            if kind == "ended" and "expired" in e["error"]:
                self.need("U15 a hook hears only what is so", self.may_expire(d, t), None, text)
            if kind == "received":
                self.need("U10 watch receives only from --from", d.story["sender"] != "s2", None, text)
                if op:
                    self.need("U10/V1 watch has the files", op["trees"][d.id] == d.story["tree"], op, text)
                for v in d.views:
                    if v.t0 > t and user in v.lines:
                        self.need("BR4 a watch's receipt stays on record", v.lines[user]["state"] == "complete", v.op, text)
        for op in d.ops:
            if "--wait" in op["args"] and op["rc"] == 0:
                heard = [e["event"] for user, e, _, by in d.events if user == op["user"] and not by]
                self.need("U14 hooks have heard all when wait ends", {"handed_off", "signed", "delivered"} <= set(heard), op, heard)
                self.need("U14 events in order", "delivered" not in heard or "signed" in heard[:heard.index("delivered")] and heard[0] != "signed", op, heard)

    # The rules across deliveries.

    def reruns(self):
        for sends in self.sends.values():
            done = [op for op in sends if result(op)]
            for before, op in zip(done, done[1:]):
                d = self.all[before["delivery"]]
                if op["delivery"] != before["delivery"]:
                    over = self.may_expire(d, op["t1"]) or self.may_be_cancelled(d, op["t1"]) or not self.owed(d, op["t0"], op["t1"])
                    self.need("S8 no second delivery beside a sound one", over, op)
                    out = [who for who in d.story["people"] + d.story["links"] if all(w[2] for w in self.possible(d, who, op["t0"], op["t1"]))]
                    self.need("S10 a rerun leaves a revocation in force", not out, op, out)
                else:
                    self.need("S8 a rerun reports no ended delivery", result(op)["delivered"] or not any(v.t1 < op["t0"] and (v.s["released"] or v.s.get("cancelled")) for v in d.views), op)
        for op in self.ops:
            if op["cmd"] == "sent" and op.get("final"):
                for s in op["out"]:
                    d = self.all[s["delivery"]]
                    if not s["released"] and (not d.story or (d.earlier or d.story["plot"] in ("series", "request")) and d.sent["t1"] == NEVER):
                        failed = [o["rc"] for n, story in self.stories.items() if s.get("replaces", 0) == story.get("replaces") for o in self.sends[n][-1:] if o["rc"]]
                        self.need("S8 a failed correction leaves no upload" if failed else "S8 killed sends leave no second delivery", False, op, f"{s['delivery'][:12]} {s['state']} {failed}")
                self.checked["S8 killed sends leave no second delivery"] += len(op["out"])

    def proofs(self):
        by_number = {op["n"]: op for op in self.ops}
        strip = lambda s: re.sub(r'"(name|from_name|my_state|my_standing|title)": "[^"]*",? ?', "", json.dumps({k: s.get(k) for k in ("delivery", "root", "state", "standing", "released", "handed_off", "recipients", "version", "replaces", "replaced_by", "borrows_from", "changes_only", "kept_for_later_version", "cancelled_by", "terms_by", "request", "from")}))
        for op in self.ops:
            if op.get("of") is not None and not result(by_number[op["of"]]):
                self.need("R11 only a proof that was saved verifies", not result(op), op)
            elif op.get("of") is not None:
                saved = strip(result(by_number[op["of"]])).replace(", }", "}")
                kinds = [kind for kind, mark in (("a version", '"replaces": "'), ("a deputy's edit", '_by": {'), ("an upload by link", '"request": {')) if mark in saved]
                for name in ["R11 a proof verifies, and says the same"] + [f"R11 the proof of {kind} says the same" for kind in kinds]:
                    self.need(name, result(op) and strip(result(op)).replace(", }", "}") == saved, op, op["err"][-200:])
            elif op.get("spoiled"):
                self.need("R12 other files fail" if op["spoiled"] == "files" else "R11 a changed byte fails", op["rc"] == 4, op, op["spoiled"])

    def watches(self):
        if not self.by["end"]:
            return
        for id, d in self.all.items():
            for user in (d.story or {}).get("people", []):
                if user.startswith("w") and d.sent["t1"] < self.settled:
                    heard = [e["event"] for by, e, _, op in d.events if by == user and not op]
                    self.need("U11 files or an event for every delivery", {"received", "ended", "untrusted"} & set(heard), None, f"{id[:12]} {user} {heard}")
                    self.need("U14 events in order", "received" not in heard or "arrived" in heard[:heard.index("received")], None, f"{id[:12]} {heard}")


def load(folder):
    with open(folder + "/history.jsonl") as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def main(folders):
    totals, broken = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    for folder in [f for f in folders if f != "-v"]:
        checker = Checker(load(folder)).run()
        if (peak := max([entry["load"] for entry in checker.by["load"]], default=0)) > 2 * os.cpu_count():
            print(f"{folder}: the machine's load reached {peak:.0f}, so repeat the run if a rule about time is broken")
        totals["requests"].update(f"{op['cmd']} around a withdrawal" for op in checker.by["member"])
        totals["requests"].update(op["step"] for op in checker.by["chore"])
        totals["clients"].update("killed" for op in checker.by["chore"] if "signal" in op)
        totals["rules"] += checker.checked
        for op in checker.ops:
            totals["requests"][op["cmd"] + "".join(" " + a for a in op["args"] if a in ("--node", "--wait", "--only", "--browser"))
                               + " as a browser" * op.get("browser", False) + " with a bucket" * any(a.startswith("s3:") for a in op["args"])] += 1
            totals["clients"].update(["killed"] * ("signal" in op) + ["paused"] * len(op["pauses"]))
        totals["faults"].update(f"{f['node'].split('-')[0]} {f['fault']}" for f in checker.by["fault"])
        totals["faults"].update("user's power cut" for _ in checker.by["user's power cut"])
        totals["deliveries"].update("chore" for _ in {r["delivery"] for op in checker.by["chore"] for r in op["out"] if r.get("type") == "handoff" or r.get("event") == "handed_off" and r["type"] == "event"})
        totals["deliveries"].update(d.story["plot"] for d in checker.all.values() if d.story)
        for rule, text in checker.broken:
            broken[rule].append(f"{folder.rstrip('/').split('/')[-1]} {text}")
    for name, counts in totals.items():
        if name != "rules" or "-v" in folders:
            print(f"{name} ({counts.total()}):", ", ".join(f"{what} {n}" for what, n in sorted(counts.items())))
    for rule, texts in sorted(broken.items()):
        print(f"BROKEN {rule}: {len(texts)} of {totals['rules'][rule]}")
        for text in texts[:4]:
            print("     ", text.replace("\n", " | "))
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
