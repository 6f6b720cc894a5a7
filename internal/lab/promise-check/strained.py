"""The rules for overload, power cuts, verdicts, `--ref`, the queue and cached records. They are a part of check.py's Checker."""
import collections, functools, json, re

from newer import HELD, LEASE, NEVER, SLACK, fewest, result, when

NO_ROOM = "over quota|the network is (full|busy|too small)|short of room"
PARITY = {59: 9, 70: 6, 96: 16}  # by a stripe's lots, for packages of 32 MB or more
VERDICTS = ("safe", "short", "endangered", "lost", "unknown")
LAG, OPERATORS_LAG, ROSTERS_LAG = 120, 300, 60  # C8, KS8 and O7, which the time scale divides
LOCAL = ("custody", "checked", "title", "name", "bytes", "from_withdrawn")  # fields that don't come from the record alone


def waits(op):
    """Returns all that a command said it waited for."""
    return " ".join([line.get("waiting", "") for line in op["out"]] + [op["err"]])


def any_copy(held):
    return functools.reduce(int.__or__, held.values(), 0).bit_count()


def least_parity(lots):
    """Returns the parity that a stripe of so many lots surely has: see formats.md."""
    return 0 if lots < 4 else 3 if lots <= 6 else 4 if lots <= 13 else 5 if lots <= 21 else 6


class StrainRules:
    def strains(self):
        stories = collections.defaultdict(lambda: collections.defaultdict(list))
        for op in self.by["chore"]:
            stories[op["chore"]][op["step"]].append(op)
        for n, steps in stories.items():
            packages = [e for e in self.by["package"] if e["chore"] == n]
            if steps["job"]:
                self.job(steps, packages)
            if steps["queue's end"]:
                self.queue(n, steps, packages)
            self.updates(steps)
            if steps["fresh after"]:
                self.cache(*[steps[step][0] for step in ("fresh before", "cached", "fresh after")])
            for op in steps["heal a version first"]:
                self.need("HE3 a version's heal ends, or names the version to heal", op["rc"] == 0 or op["rc"] == 1 and op["lender"][:12] in op["err"], op, op["err"][-300:])
            for version in filter(None, map(result, steps["doomed version"])):
                for op in steps["verdicts"]:
                    for line in (line for line in op["out"] if line["delivery"] == version["delivery"] and version.get("borrows_from")):
                        if self.beyond_parity(version["borrows_from"], self.all[version["borrows_from"]].held(op["t0"] - self.lag(op), op["t1"] + SLACK)):
                            self.need("VE1/C8 a version is lost with its lender", line.get("custody", line.get("verdict")) in ["lost"] + ["unknown"] * self.may_meet_silence(op), op, f"{version['delivery'][:12]} {line.get('custody', line.get('verdict'))}")
            for op in steps["healed custody"]:
                heard = [(h["at"], h["event"]["event"]) for h in self.by["custody hook"] if h["event"].get("delivery") == op["delivery"] and h["event"]["event"] in VERDICTS]
                if steps["follow"] and op["delivery"] in self.package_bytes:
                    asked = steps["heal a version first"][0]["t0"]
                    if self.beyond_parity(op["delivery"], self.all[op["delivery"]].held(asked - LAG / self.scale - 15, asked)):
                        self.need("U15/ML1 a hook hears of a loss, and of its end", "lost" in [event for _, event in heard] and heard[-1][1] == "safe", op, heard)
                    self.need("U15/ML1 a hook hears of no false loss", all(self.may_seem_lost(op["delivery"], at - LAG / self.scale - 15, at) for at, event in heard if event == "lost"), op, heard)
                self.need("HE6 the relays make a healed delivery safe", (result(op) or {}).get("verdict") == "safe", op, json.dumps(result(op))[:400])
        for op in self.ops + self.by["chore"]:
            if "--progress-json" in op["args"]:
                self.progress(op)
            self.verdicts(op)
        for entry in self.by["fullest"]:
            self.need("O1 a relay keeps to its capacity", entry["bytes"] <= self.setup["options"]["capacity"] * 10**6, None, f"{entry['node']} {entry['bytes']}")
        self.overload()
        self.power_cuts()
        self.volunteers()
        self.restarts()

    def calm(self, t0, t1, role=""):
        return not any(f["t0"] < t1 and t0 < f["t1"] and f["node"].startswith(role) and f["fault"] != "blink" for f in self.by["fault"])

    # Overload and quotas.

    @functools.cached_property
    def made(self):
        made = collections.defaultdict(list)
        for d in self.all.values():
            if d.story:
                made[d.story["story"]].append(d)
        return made

    def may_hold(self, story, t0, t1):
        """Whether a story may have had room, or a place in line, at some time from t0 to t1."""
        over = [min([v.t1 for v in d.views if v.s["released"]] + [t for t, held in d.disk if not held and t > d.sent["t1"]], default=NEVER) for d in self.made[story["story"]] if hasattr(d, "sent")]
        sends = self.sends[story["story"]]
        return sends and sends[0]["t0"] < t1 and (not over or max(over + [sends[-1]["t1"]]) > t0)

    def reasons(self, op):
        """Returns, for each lack of room that a send gave as its reason to wait, whether it may be true."""
        options, story, said = self.setup["options"], self.stories[op["story"]], waits(op)
        live = [story] + [s for s in self.stories.values() if s is not story and self.may_hold(s, op["t0"] - 5, op["t1"])]
        relays = options["relays"] - 1 - sum(f["fault"] in ("leave", "vanish") and f["t0"] < op["t1"] for f in self.by["fault"]) + sum(new.get("t", 0) < op["t0"] - 5 and new["node"].startswith("relay") for new in self.by["joined"])
        half_full = 4.6 * sum(s["bytes"] for s in live) > 0.5 * 0.9 * relays * options["capacity"] * 10**6 > 0
        true = {"over quota": story["sender"].startswith("q") and 1.15 * sum(s["bytes"] for s in live if s["sender"] == story["sender"]) > options["quota"] * 10**6,
                "the network is full": half_full, "the network is busy": half_full, "short of room": half_full,
                "the network is too small": 4.6 * story["bytes"] > 0.5 * 0.9 * relays * options["capacity"] * 10**6 > 0}
        return {reason: holds for reason, holds in true.items() if reason in said}

    def may_lack_room(self, op):
        return any(self.reasons(op).values())

    def overload(self):
        options, made = self.setup["options"], self.made
        rushes = [story for story in self.stories.values() if story["plot"] == "rush"]
        for story in rushes:
            limited = story["sender"].startswith("q")
            for op in self.sends[story["story"]]:
                if op["rc"] == 75 and not op["pauses"] and self.calm(op["t0"] - 3, op["t1"]):
                    self.need("C17 a waiting sender is told why", re.search(NO_ROOM, waits(op)), op, op["err"][-300:])
                for reason, holds in self.reasons(op).items():
                    if reason == "over quota" and self.calm(op["t0"] - 5, op["t1"], "record"):
                        self.need("L4/SH5 over quota only if it is", holds, op, op["err"][-300:])
                    elif reason != "over quota" and self.calm(op["t0"] - 5, op["t1"]):
                        self.need("C18 the network is full only if it is", holds, op, f"{reason}: {op['err'][-300:]}")
                if op.get("last"):
                    self.need("U5/C17 a refused send goes through once there is room", op["rc"] == 0, op, op["err"][-300:])
            for d in made[story["story"]]:
                if limited and (t := d.sent["t1"]) < NEVER:
                    live = [o for s in rushes if s["sender"] == story["sender"] for o in made[s["story"]] if o.sent["t1"] <= t and any(v.t0 > t and not v.s["released"] for v in o.views)]
                    self.need("L4 a quota holds", sum(o.story["bytes"] for o in live) <= 1.25 * options["quota"] * 10**6, d.sent, [o.id[:12] for o in live])

    def volunteers(self):
        """With --twins, two volunteers have several relays each, whose copies of a lot count as one."""
        owners = {new["node"]: new["beside"] for new in self.by["joined"] if new.get("beside")}
        def copies(d, t0, t1):
            merged = collections.defaultdict(int)
            for relay, mask in d.held(t0, t1).items():
                merged[owners.get(relay, relay)] |= mask
            return fewest(merged, d.lots)
        for d in self.all.values() if owners else []:
            if d.story and hasattr(d, "sent") and result(d.sent) and not d.ruin:
                if not self.may_release(d, d.sent["t1"] + SLACK):
                    self.need("C1 a handoff has k different volunteers", copies(d, d.sent["t0"], d.sent["t1"] + SLACK) >= d.story["terms"]["copies"], d.sent, d.id[:12])
                if self.settled < NEVER and not self.may_release(d, self.settled):
                    self.need("C1/C4 repair ends with k different volunteers", copies(d, self.settled, NEVER) >= d.story["terms"]["copies"], None, d.id[:12])

    def restarts(self):
        """While relays only restart, no lot gets a further copy after the send."""
        for d in self.all.values() if {f["fault"] for f in self.by["fault"]} == {"restart"} else []:
            if d.story and hasattr(d, "sent") and result(d.sent) and len(self.sends[d.story["story"]]) == 1 and not d.later:
                sent, ever = d.held(d.sent["t0"], d.sent["t1"] + 5), d.held(d.sent["t0"], NEVER)
                self.need("KS4 a restart draws no repair", ever == sent, None, f"{d.id[:12]} {sum((mask & ~sent.get(relay, 0)).bit_count() for relay, mask in ever.items())} further copies")

    # Power cuts of nodes.

    def power_cuts(self):
        for cut in self.by["power cut"]:
            for id, d in self.all.items():
                if d.story and d.disk and not d.ruin and hasattr(d, "sent") and d.sent["t1"] < cut["t0"] and not self.may_release(d, cut["t"] + SLACK):
                    old, before, after = (d.held(t, t) for t in (cut["t0"] - 3, cut["t0"], cut["sampled"]))
                    for relay in before.keys() & set(cut["nodes"]):
                        lost = before[relay] & ~after.get(relay, 0)
                        short = any(lost >> lot & 1 and sum(mask >> lot & 1 for mask in after.values()) < d.story["terms"]["copies"] for lot in range(d.lots))
                        self.need("C2 a power cut takes no signed lot", not (lost & (old.get(relay, 0) | d.held(d.sent["t1"], d.sent["t1"]).get(relay, 0)) and short), None, f"{id[:12]} {relay} {lost:b} at {cut['t0']:.1f}")

    # Verdicts, against the disks.

    @functools.cached_property
    def lot_bytes(self):
        return {id: size for sample in self.by["disk"] for id, size in sample.get("sizes", {}).items()}

    def beyond_parity(self, id, held):
        """Returns True if these copies surely can't give the package, False if they surely can, and else None."""
        d, size = self.all[id], self.package_bytes.get(id, 0)
        missing = d.lots - any_copy(held)
        if size >= 32 * 10**6 and d.lots in PARITY:
            return missing > PARITY[d.lots]
        if missing <= least_parity(d.lots):
            return False
        return True if any_copy(held) * self.lot_bytes.get(id, NEVER) < size or missing > 5 and size < 32 * 10**6 else None

    @functools.cached_property
    def package_bytes(self):
        """Returns the size of each delivery that borrows nothing."""
        return {r["delivery"]: r["bytes"] for op in self.ops + self.by["chore"] if op["cmd"] == "send" and (r := result(op)) and not r.get("replaces")}

    def may_seem_lost(self, id, t0, t1):
        """Whether the relays that were on the network may have lacked too much at some time from t0 to t1."""
        d, off = self.all[id], ROSTERS_LAG / self.scale / 2
        absent = {f["node"] for f in self.by["fault"] if f["fault"] != "blink" and f["t1"] - f["t0"] > off and f["t0"] + off < t1 + 1 and t0 < f["t1"] + 2 * off + SLACK}
        handed = min([op["t1"] for op in self.ops + self.by["chore"] if op["cmd"] == "send" and (result(op) or {}).get("delivery") == id], default=t1)
        gone = lambda t: {f["node"] for f in self.by["fault"] if f["fault"] in ("vanish", "leave", "old", "empty") and f["t0"] < t + SLACK}
        moments = [max(t0, handed), t1] + [t for t, _ in d.disk if max(t0, handed) < t < t1]  # a copy that was deleted on a release still counts
        return any(self.beyond_parity(id, d.held(handed, max(t, handed), absent | gone(t))) is not False for t in moments)

    def lag(self, op):
        """Returns how old the facts behind a verdict may be (C8). `custody` asks every holder itself."""
        if op["cmd"] == "custody":
            return SLACK
        down = not self.calm(op["t0"] - 4 * LAG / self.scale - 5, op["t1"], "record")
        return (4 if down else 1) * LAG / self.scale + 5

    def may_meet_silence(self, op):
        """Whether a listed relay or a keeper may have been silent to op, which alone excuses `unknown` (C7, KS6).
        A relay stays listed for a minute, and for three more if many went at once. Keepers change with the roster."""
        minute = max(ROSTERS_LAG / self.scale, 4)
        since = op["t0"] - self.lag(op) - 2 * minute - max(LAG / self.scale, minute / 2)
        own_line = op["pauses"] or any(op.get(way) for way in ("lagged", "frail", "walled"))
        newcomers = any(since < new.get("t", 0) < op["t1"] for new in self.by["joined"])
        return bool(own_line or newcomers or self.setup["options"]["cheats"] or not self.calm(since, op["t1"]))

    def verdicts(self, op):
        lag, listed = self.lag(op), op["cmd"] in ("sent", "inbox")
        may_be_fooled = listed and self.setup["options"]["relays"] > 24 and self.setup["options"]["cheats"].count(",") >= 3  # KS6: three keepers and a standby
        for line in op["out"] if op["rc"] == 0 else []:
            id, verdict = line.get("delivery"), line.get("custody") or line["type"] == "custody" and line["verdict"]
            if id in self.package_bytes and verdict in VERDICTS and self.all[id].disk and not self.all[id].ruin and not self.tampered(id):
                d, copies = self.all[id], line.get("copies", 3)
                best, note = d.held(op["t0"] - lag, op["t1"] + SLACK), f"{id[:12]} is {verdict}"
                if not d.held(op["t1"] + SLACK, op["t1"] + SLACK) and not self.by["disaster"]:
                    continue  # it is being deleted
                if verdict in ("safe", "short"):
                    self.need("C6/C8 safe has all copies, and short two", fewest(best, d.lots) >= (copies if verdict == "safe" else min(2, copies)), op, f"{note}, and has {fewest(best, d.lots)}")
                if verdict == "lost":
                    self.need("C6/C7 lost only beyond parity", self.may_seem_lost(id, op["t0"] - lag, op["t1"]), op, note)
                if self.beyond_parity(id, best) and not may_be_fooled:
                    way, note = " by a list" * listed, f"{note}, and has {any_copy(best)} of {d.lots} lots"
                    self.need("C8/KS6 no loss is called receivable" + way, verdict in ("lost", "unknown"), op, note)
                    if not self.may_meet_silence(op):
                        self.need("C8/KS6 a loss is reported" + way, verdict == "lost", op, note)
            if line["type"] == "network" and op.get("step") == "operator":
                since = op["t0"] - OPERATORS_LAG / self.scale - 10
                live = [r["delivery"] for o in self.by["chore"] if o["chore"] == op["chore"] and o["step"] == "doomed send" and (r := result(o))]
                live = [id for id in live if not any(o["args"] == ["cancel", id] and o["t0"] < op["t1"] for o in self.by["chore"])]
                surely = [id for id in live if self.beyond_parity(id, self.all[id].held(since, op["t1"] + SLACK))]
                named = [e["delivery"] for e in line.get("in_danger", []) if e["custody"] == "lost"]
                if surely:
                    self.need("KS8 the operator sees each loss within five minutes", line["lost_deliveries"] >= len(surely) and set(surely) <= set(named), op, f"{line['lost_deliveries']} lost; {[id[:12] for id in surely]}")
                self.need("O22 the operator sees no false loss", all(self.may_seem_lost(id, since, op["t1"]) for id in named if id in live), op, named)

    def tampered(self, id):
        """Whether the story `heal` has deleted lot files under running relays, which a sample may miss until the scrub."""
        return any(op["step"] == "send" and (result(op) or {}).get("delivery") == id for op in self.by["chore"])

    # --ref and --progress-json.

    def progress(self, op):
        lines = collections.defaultdict(list)
        for line in op["out"]:
            lines[line["type"]].append(line)
        if result(op) and lines["started"]:
            self.need("RF4 started has the result's id", lines["started"][-1]["delivery"] == result(op)["delivery"], op)
        if op["rc"] > 0 and not op.get("hung"):
            self.need("RF4 a failure ends with its code", op["out"] and op["out"][-1]["type"] == "error" and op["out"][-1]["code"] == op["rc"], op, op["err"][-200:])
        if lines["progress"]:
            self.need("RF4 progress stays within its total", all(0 <= p["done_bytes"] <= (p["total_bytes"] or NEVER) for p in lines["progress"]), op)

    def job(self, steps, packages):
        sends = steps["job"] + steps["job again"] + steps["job for others"]
        first = min((op for op in sends if result(op)), key=lambda op: op["t1"], default=None)
        for op in steps["job"]:
            beside = any(o is not op and o["t0"] < op["t1"] and op["t0"] < o["t1"] for o in sends)
            self.need("RF2/U5 a job fails only beside its twin", op["rc"] == 0 or "signal" in op or op["rc"] == 75 and beside, op, op["err"][-300:])
        if not first:
            return
        id, looks = result(first)["delivery"], [op for op in steps["job's status"] if result(op)]
        for op in sends:
            if result(op):
                self.need("RF1 a ref has one delivery", result(op)["delivery"] == id and result(op).get("ref") == op["args"][op["args"].index("--ref") + 1], op)
        for op in steps["job again"]:
            states = {result(o)["state"] for o in [max((o for o in looks if o["t1"] < op["t0"]), key=lambda o: o["t1"], default=None), next((o for o in looks if o["t0"] > op["t1"]), None)] if o}
            ending = any(o["t0"] < op["t1"] for o in steps["end"])
            if states and states <= {"cancelled", "expired"}:
                self.need("RF2 a repeat exits 3 after the end", op["rc"] == 3, op, op["err"][-300:])
            elif states and not states & {"cancelled", "expired"} and (not ending or states == {"delivered"}):
                self.need("RF1 a repeat reports the delivery, whatever became of the files", result(op) and result(op)["repeated"], op, f"{states} {op['err'][-300:]}")
        for op in steps["job for others"]:
            self.need("RF2 other recipients are refused", op["rc"] == 2 or op["rc"] in (3, 5) and (steps["end"] or op["rc"] == 5), op, op["err"][-300:])
        again = any("--again" in op["args"] for op in steps["job"])  # which leaves an earlier upload
        for op in steps["job's list"]:
            self.need("RF1 one delivery is handed off, and no upload is left", [s["delivery"] for s in op["out"] if s.get("handed_off") or s["state"] == "uploading" and not again] == [id], op, [(s["delivery"][:12], s["state"]) for s in op["out"]])
        for op in steps["reader's list"] + steps["job's receive"]:
            self.need("RF3 a recipient sees no ref", "-job-" not in json.dumps(op["out"]) + op["err"], op)
        for op in steps["job's receive"]:
            self.need("U5 a power cut costs a receive only time", op["rc"] == 0 or "signal" in op or op["rc"] == 3 and (steps["end"] or "--keep" in first["args"] and any(result(o) and result(o)["released"] for o in steps["after a cut"])), op, op["err"][-300:])
        for op in steps["after a cut"]:
            whole = op["tree"] in [p["tree"] for p in packages if p["t"] < first["t1"]]
            self.need("V2 a power cut leaves the whole package or nothing", whole or op["tree"] is None, op, op["tree"])
            if op["receive"] == 0 or result(op) and result(op)["recipients"][0]["state"] == "complete":
                self.need("V1/V14 files that are signed for outlast a power cut", whole and result(op) and result(op)["recipients"][0]["state"] == "complete", op, op["tree"])

    def updates(self, steps):
        for op in steps["update"]:
            self.need("OF6/U5 a power cut costs an update only time", op["rc"] == 0 or "signal" in op, op, op["err"][-400:])
        for op in steps["after an update"]:
            want, before, away = op["want"], op["before"], op["elsewhere"]
            got = {name: sum for name, sum in op["tree"].items() if ".baton-" not in name}
            own = {name: sum for name, sum in before.items() if "/own-" in name}
            self.need("VE14/OF6 a power cut leaves each file old or new", all(sum in (want.get(name), before.get(name)) for name, sum in got.items()), op)
            self.need("VE15 an update leaves the user's own files", own.items() <= got.items(), op)
            lost = [name for name, sum in before.items() if name not in want and sum not in [*got.values(), *away["old"], *away["hidden"]]]
            self.need("OF1/OF2 a power cut loses no cut or old file", not lost and set(op["kept"]["old"]) <= set(away["old"]), op, lost)
            if op["receive"] == 0 or result(op) and result(op)["recipients"][0]["state"] == "complete":
                self.need("V1/OF6 an update that is signed for outlasts a power cut", got == want | own, op, sorted(got.items() ^ (want | own).items())[:5])

    # The queue.

    def queue(self, n, steps, packages):
        sent = {op["name"]: op for op in steps["queued send"] if result(op)}
        ids, hooks = {name: result(op)["delivery"] for name, op in sent.items()}, [h for h in self.by["queue hook"] if h["chore"] == n]
        heard = lambda name, event: min([h["at"] for h in hooks if h["event"].get("delivery") == ids[name] and h["event"]["event"] == event], default=NEVER)
        ends = {op["delivery"]: op for op in steps["queue's end"]}
        seen = lambda name: [(op, result(op)["recipients"][0]) for op in steps["queue's status"] if result(op) and result(op)["delivery"] == ids[name]]
        undisturbed = lambda t0, t1: self.calm(t0 - 2, t1) and any(op["t0"] < t0 and t1 < op.get("signalled", op["t1"]) and not op.get("lagged") for op in steps["queue"])
        for op in steps["queue"]:
            self.need("U5 no fault ends a watch", "signal" in op, op, op["err"][-300:])
        for name, id in ids.items():
            op, want = ends[id], next(p["tree"] for p in packages if p["name"] == name)
            signed, expire = result(op) and result(op)["recipients"][0]["state"] == "complete", next((o for o in steps["queue's expire"] if o["delivery"] == id), None)
            if signed:
                self.need("U10/V14 a watch has the files once, also after a power cut", op["trees"] == [want], op, f"{name} {op['trees']}")
            self.need("U11/U14 the hook hears how each delivery ended", heard(name, "received" if signed else "ended") < NEVER, op, f"{name} signed={signed}")
            self.need("U15 a hook hears of no receipt that is not on record", signed or heard(name, "received") == NEVER, op, name)
            if not expire:
                self.need("U11 a watch receives every live delivery", signed, op, name)
            elif any(line["state"] == "receiving" and o["t1"] < expire["t0"] for o, line in seen(name)) and HELD * LEASE / self.scale >= 30:
                self.need("LE1/QU4 a running or paused download outlasts its expiry", signed, op, name)
            elif heard(name, "arrived") < expire["t0"] - 3 and undisturbed(heard(name, "arrived"), expire["t1"]) and HELD * LEASE / self.scale >= 30:
                self.need("LE1/LE7 a queued download outlasts its expiry", signed, op, name)
        if "fix" in ids and "master" in ids and (done := heard("fix", "received")) < NEVER:
            began = sent["fix"]["t1"]
            if result(sent["fix"])["bytes"] < 10**5 and undisturbed(began, min(done, began + 15)):
                self.need("QU3 a small urgent delivery is signed within 15 s", done < began + 15, sent["fix"], f"{done - began:.1f} s")
            if heard("master", "received") > heard("fix", "arrived") + 3 and undisturbed(began, done):
                self.need("QU3/U10 an urgent delivery goes first", all(heard(name, "received") >= done for name in ids), sent["fix"])
                for op, line in seen("master"):
                    if heard("fix", "arrived") + 7.5 < op["t0"] and op["t1"] < done - 1 and heard("master", "received") < NEVER:
                        self.need("QU4/R15 a paused download shows as paused", line.get("paused"), op)
            for op, line in seen("master"):
                if line.get("paused"):
                    self.need("QU4/R15 only a paused download shows as paused", op["t1"] > sent["fix"]["t0"], op)
        if "next-1" in ids and max(heard("next-0", "received"), heard("next-1", "received")) < NEVER and len(steps["queue"]) == 1 and not any(h["event"]["event"] == "failed" for h in hooks):
            self.need("U10 the oldest goes first", heard("next-0", "received") < heard("next-1", "received"), ends[ids["next-1"]])

    # Cached records.

    def cache(self, before, cached, after):
        def shown(op):
            found = collections.defaultdict(list)
            for line in op["out"]:
                if line["type"] != "log":
                    found[line["delivery"]].append(json.dumps({field: value for field, value in line.items() if field not in LOCAL}, sort_keys=True))
                elif line["source"] == "record":
                    found[line.get("delivery")].append(json.dumps([line.get(field) for field in ("event", "by", "recipient")] + [line["time"]] * (line["clock"] == "record_nodes")))
            return {id: sorted(lines) for id, lines in found.items()}
        if before["rc"] == cached["rc"] == after["rc"] == 0:
            a, own, b = shown(before), shown(cached), shown(after)
            for id in a:
                if id and a[id] == b.get(id):
                    self.need(f"RN1 a repeated {cached['cmd']} shows what a fresh home does", own.get(id) == a[id], cached, f"{id[:12]} {sorted(set(own.get(id, [])) ^ set(a[id]))}"[:1500])
