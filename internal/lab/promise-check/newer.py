"""The rules for releases and leases, versions, deputies, protected links, upload links and the log. They are a part of check.py's Checker."""
import collections, functools
from datetime import datetime

NEVER = float("inf")
EDITS = ("add", "revoke", "expire", "widen", "cancel")
RECEIPT_LIFE, SLACK = 10, 1.5
LEASE, GOSSIP = 1800, 10  # record.md, Releases and Catching up; both are divided by the time scale
HELD = 1.5  # leases, for which nodes hold the data after a download's last report
TICK = 1  # in which a node's clock notices that it may run, and its least pause between merges and between tries to release


def when(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() if text else None


def result(op):
    return op["out"][-1] if op["rc"] == 0 and op["out"] else None


def length(key, term):
    return NEVER if key == "expires" and not term else term


def fewest(held, lots):
    return min((sum(mask >> lot & 1 for mask in held.values()) for lot in range(lots)), default=0)


def finished(op):
    """Whether a receive has ended its own lease, which earlier releases never do."""
    return op["rc"] == 0 and not op.get("old")


class NewerRules:
    def ended(self, d):
        """Returns the time by which the delivery had surely ended for its own recipients."""
        return min([v.t1 for v in d.views if v.ended], default=NEVER)

    # Releases and leases.

    @functools.cached_property
    def absences(self):
        """Returns, for each record node, the spans in which its clock may not have run."""
        spans = {f"record-{i}": [] for i in range(self.setup["options"]["records"])}
        for f in self.by["fault"]:
            if f["node"].startswith("record"):
                spans.setdefault(f["node"], []).append((f["t0"] - (f["fault"] == "kill"), f["t1"] + 2 * TICK * (f["fault"] != "blink")))
        every = [span for own in spans.values() for span in own]
        most = [(t0, t1) for t0, t1 in every if sum(a <= t0 < b for a, b in every) >= len(spans) // 2]  # then nobody reaches most other nodes
        return {node: sorted(own + most) for node, own in spans.items()}

    def overdue(self, periods, t):
        """Reports whether a quorum has had the time, before t, to release once each (start, length) of periods has run on their own clocks."""
        n, grace, dues = self.setup["options"]["records"], 2 * max(GOSSIP / self.scale, TICK) + SLACK, {}
        for node, spans in self.absences.items():
            restart = max([f["t1"] + TICK for f in self.by["fault"] if f["t0"] < t and (f["fault"] == "replace" or f["node"] == node and f["fault"] in ("old", "empty"))], default=0)
            for start, length in periods:
                at = max(start, restart)
                for t0, t1 in spans:
                    if t1 > at and t0 <= at + length:
                        at, length = t1, length - max(0, t0 - at)
                dues[node] = max(dues.get(node, 0), at + length)
        quorum = len(dues) if len(dues) > n else n - (n - 1) // 3
        dues |= {f"record-{i}": NEVER for i, _ in enumerate(filter(None, self.setup["options"]["liars"].split(",")))}
        starts = {t - grace} | {due for due in dues.values() if due < t - grace}
        return any(sum(dues[node] <= start and not any(t0 < start + grace and start < t1 and t1 - t0 > 1 for t0, t1 in spans) for node, spans in self.absences.items()) >= quorum for start in starts)

    @functools.cached_property
    def borrowers(self):
        """Returns, for each lender's id, the versions that were seen to borrow from it."""
        found = {}
        for o in self.all.values():
            for id in {v.s.get("borrows_from") for v in o.views} | {result(op).get("borrows_from") for op in o.edits("send") if result(op)}:
                found.setdefault(id, []).append(o)
        return found

    def repaid(self, d, t):
        """Returns the time by which every loan that d can have had before t had surely ended."""
        borrowers = self.borrowers.get(d.id, [])
        def descends(story):
            earlier = self.all.get(story.get("replaces"))
            return earlier is d or bool(earlier and earlier.story) and descends(earlier.story)
        times = [0]
        for n, story in self.stories.items():
            sends = [op for op in self.sends[n] if op["t0"] < t]
            if sends and descends(story) and not story["changes_only"]:
                times.append(sends[-1]["t1"])
                if sends[-1]["rc"] != 0:  # the next list shows any upload that it has left
                    times.append(min([op["t1"] for op in self.lists(story["sender"]) if op["t0"] > sends[-1]["t1"]], default=NEVER))
        for o in borrowers:
            seen = min([v.t1 for v in o.views], default=NEVER)
            unlisted = [op["t1"] for op in self.lists(d.story["sender"]) if op["t0"] > seen and not any(v.op is op for v in o.views)]
            times.append(min([v.t1 for v in o.views if v.s["released"]] + unlisted, default=NEVER))
        return max(times)

    def due_release(self, d):
        """A release comes once its term has run and, unless it is by a cancel, a lease has run since the last download that was cut short.

        Only those add time. A faulty record node may not learn that a download has finished, so after a fault every download counts."""
        revoked = lambda op: {w[2] for w in self.possible(d, op["link"] or op["user"], op["t0"], op["t1"])} == {True}
        downloads = [op for op in d.ops if op["cmd"] == "receive" and not revoked(op)]  # a revoked recipient can't renew its lease
        for v in d.views:
            if not v.whole or v.op["cmd"] not in ("status", "sent", "inbox"):
                continue
            before, loans = [op for op in d.ops if op["t0"] < v.t1], [(self.repaid(d, v.t1), 0)]
            edits = [op for op in before if op["cmd"] in EDITS and op["rc"] != 2 and not self.void(op)]
            handoff = min([o.t1 for o in d.views if o.s.get("handed_off")] + [d.sent["t1"]])
            last = max([op["t1"] for op in edits] + [handoff])
            fetched = [op["t1"] for op in downloads if op["t0"] < v.t1]
            calm = not self.setup["options"].get("liars") and not any(f["t0"] < v.t1 for f in self.by["fault"])
            unended = [op["t1"] for op in downloads if op["t0"] < v.t1 and not (calm and finished(op))]
            for user in (who for who in v.lines if who.startswith("w")):
                fetched.append(max([t for by, e, t, _ in d.events if by == user and e["event"] in ("received", "ended", "untrusted")], default=NEVER))
                unended.append(fetched[-1])
            lease = [(max(unended), HELD * max(LEASE / self.scale, 10))] if unended else []
            if v.s.get("cancelled"):
                if self.overdue([(min(o.t1 for o in d.views if o.s.get("cancelled")), 0)] + loans, v.t0):
                    self.need("C14/LE4 a cancel releases at once" + ", or with the last loan" * bool(loans[0][0]), v.s["released"], v.op, d.id[:12])
            elif all(op["rc"] == 0 for op in edits):  # an unfinished promise holds the data for 72 hours
                ways = [[(max([op["t1"] for op in edits if "expires" in op] + [handoff]), v.s["expires_seconds"]), (last, 0)]] if v.s.get("expires") else []
                ways += [[(max([op["t1"] for op in edits if "who" in op] + [handoff] + fetched), v.s["keep_seconds"]), (last, 0)]] if v.s["standing"] == "delivered" else []
                ways = [way + [(max(fetched, default=0), 0)] for way in ways]
                if any(self.overdue(way + lease, v.t0) for way in ways):
                    if not lease and fetched and v.s["standing"] == "delivered" and not v.s["keep_seconds"]:
                        self.need("C14 --keep 0 releases soon after the last finished download", v.ended, v.op, f"{d.id[:12]} {v.t0 - max(fetched):.0f} s after it")
                    self.need("C14 a due release comes" + ", after the lease" * bool(lease), v.s["released"] if any(self.overdue(way + lease + loans, v.t0) for way in ways) else v.ended, v.op, f"{d.id[:12]} {v.t0 - max([last] + fetched):.0f} s after the last edit or download")

    def leased_until(self, d, v, who):
        """Returns the least time to which the download that v shows holds the data, whichever of who's receives it was.

        Its report came after its start, and a later receive's finish does not end its lease."""
        percent = v.lines[who]["percent"]
        less = max([u.t0 for u in d.views if u.t1 < v.t0 and who in u.lines and u.lines[who]["percent"] < percent], default=0)
        sources = [op for op in d.edits("receive") if (op["link"] or op["user"]) == who and op["t0"] < v.t1 and (op["rc"] != 0 or op["t1"] > less)]
        has_files = lambda op: op["tree"] and (op["only"] or d.story["tree"].items() <= op["tree"].items())  # it may be killed just after its last report
        hold = (1 if self.setup["options"]["old"] else HELD) * max(LEASE / self.scale, 10)
        return min([op["t0"] + hold * (not (finished(op) or op["rc"] != 0 and has_files(op))) for op in sources], default=0)

    def leases(self, d):
        """A download whose progress was on record before anything was due keeps the delivery for a lease, or until it has finished."""
        ended = self.ended(d)
        until = max([self.leased_until(d, v, who) for v in d.views for who, line in v.lines.items()
                     if line["state"] == "receiving" and line["percent"] and not who.startswith("w") and not any(w[2] for w in self.writes(d, who))
                     and v.s["standing"] == "in_custody" and not self.may_release(d, v.t1 + SLACK, signing=False)], default=0)
        last = max([op["t0"] for op in d.edits("receive") if finished(op)], default=0)
        if until > last and ended < NEVER and not self.may_be_cancelled(d, min(ended, until)):
            self.need("LE1/LE2 a lease keeps the data" + ", though a later download has finished" * bool(last), ended >= until, None, f"{d.id[:12]} ended {until - ended:.1f} s too soon")

        for op in d.edits("receive"):
            who = op["link"] or op["user"]
            if self.may_be_cancelled(d, min(ended, op["t1"] + LEASE / self.scale + 10)) or any(w[2] for w in self.writes(d, who)) or op["pauses"]:
                continue
            held = any(v.lines.get(who, {}).get("state") == "receiving" and op["t0"] < v.t1 and not self.may_release(d, v.t1) for v in d.views)
            if op.get("leased") and held:
                self.need("LE1 a running download outlasts the terms", op["rc"] == 0, op, op["err"][-200:])
            if result(op) and result(op)["received_bytes"] > d.story["bytes"] and ended < NEVER and (op.get("leased") and held or not self.may_release(d, op["t1"], signing=False)):
                progress = op["t1"] - SLACK if op.get("leased") and not self.away(op["t1"] - 3, op["t1"] - 3, None) else op["t0"]
                self.need("LE2 the data stays a lease after a download" if op.get("old") else "LE2 the data stays until a download has finished",
                          ended >= progress + max(LEASE / self.scale, 10) * bool(op.get("old")), op, f"ended {ended - op['t1']:.1f} s after it")

    # Versions.

    @functools.cache
    def first_terms(self, d, key):
        """Returns the periods that d's send may have given it. A version has the longer of the earlier one's first period and its present one."""
        if not d.earlier:
            return [d.story["terms"][key]]
        until = min(d.sent["t1"], self.sends[d.story["story"]][-1]["t1"])
        present = self.possible(d.earlier, key, d.first["t0"], until)
        kept = [o for w in present for o in self.writes(d.earlier, key) if key == "expires" and o[0] < w[3]["t1"] and o[2] and o[0] + o[2] <= w[3]["t1"] + w[2] + 1]  # w has not brought o's end forward
        return list({max(first, w[2], key=lambda term: length(key, term)) for first in self.first_terms(d.earlier, key) for w in present + kept})

    def inheritance(self, d):
        handed_off = min([when(v.s["handed_off"]) for v in d.views if v.s.get("handed_off")], default=None)
        for key in ("keep", "expires") if d.earlier and handed_off else ():
            least = min(length(key, w[2]) for w in self.possible(d.earlier, key, handed_off - 1, d.sent["t1"]))
            for v in d.views:
                if v.t0 > d.sent["t1"] and not any(key in op and op["t0"] < v.t1 for op in d.edits("expire")):
                    self.need("VE5 a version has the term that the earlier one had at its handoff", length(key, v.s.get(key + "_seconds", 0)) >= least - 1e-6, v.op, f"{d.id[:12]} {key} {v.s.get(key + '_seconds')}, not {least}")

    def barred_elsewhere(self, d, who):
        """Reports whether a revocation in a version before the one that d replaces may have kept who out of d: no later `add` by the sender has surely undone it."""
        line = d.line
        added = max([op["t0"] for o in line for op in o.edits("add") if who in op["who"] and op["rc"] == 0 and op["user"] == d.story["sender"] and op["t1"] < d.first["t0"]
                     and not any(w[3] is not op and not w[2] for w in self.possible(o, who, op["t0"], op["t1"]))], default=0)
        return any(w[2] and w[1] > added for o in line[1:] for w in self.possible(o, who, d.first["t0"], d.sent["t1"]))

    def relate(self, d):
        """Links a version to the earlier one. Whom it has inherited is taken from its views, and judged by the rule VE5."""
        if not d.story.get("replaces"):
            return
        d.earlier = self.all[d.story["replaces"]]
        d.earlier.later.append(d)
        line = [d.earlier]
        while line[-1].earlier:
            line.append(line[-1].earlier)
        d.line = line
        d.carried = [w[3] for o in line for who in {who for op in o.ops for who in op.get("who", [])} for w in self.writes(o, who)
                     if w[2] and w[0] < self.sends[d.story["story"]][-1]["t1"] and w[1] > d.first["t0"]]
        if d.story["inherits"]:
            people, teams, links = set(), {}, set()
            for v in d.views:
                for line in v.s["recipients"]:
                    for who in (who for who, m in v.lines.items() if m in line.get("team", [line]) and not any(who in op["who"] and op["t0"] < v.t1 for op in d.edits("add"))):
                        (teams.setdefault(line["name"], set()) if "team" in line else links if line.get("link") else people).add(who)
            d.story = {**d.story, "people": sorted(people), "teams": {name: sorted(team) for name, team in teams.items()}, "links": sorted(links)}

    def may_refuse(self, story, op):
        """Reports whether the reason that a correction gives for its exit 2 may be true."""
        old = self.all[story["replaces"]]
        if "without --changes-only" in op["err"]:
            return story["changes_only"]
        if "no recipient left" in op["err"]:
            return story["inherits"] and all(any(w[2] for w in self.possible(old, who, op["t0"], op["t1"])) for who in old.story["people"])
        while old and story["inherits"] and "name the new version's recipients" in op["err"]:
            if any(o["user"] != op["user"] and False in self.deputy(op["user"], o["user"], o["t0"], op["t1"]) for o in old.edits("add") if o["t0"] < op["t1"]):
                return True
            old = old.earlier
        return False

    def versions(self, d):
        old, r = d.earlier, result(d.sent)
        if not old or not r:
            return
        handed_off = min([when(v.s["handed_off"]) for v in d.views if v.s.get("handed_off")], default=0)
        heirs = set(d.story["people"] + d.story["links"] + sum(d.story["teams"].values(), []))
        after = [v for v in d.views if v.t0 > d.sent["t1"] and v.op["cmd"] != "proof"]
        for who in heirs | {who for v in old.views for who in v.lines}:
            may = self.possible(old, who, d.first["t0"], d.sent["t1"])
            if all(w[2] for w in may) and (any(w[1] < NEVER for w in may) or d.story["inherits"]):
                self.need("VE5/S15 a version is not for the revoked, or for strangers", who not in heirs, d.sent, who)
            elif d.story["inherits"] and not d.story["changes_only"] and not any(w[2] for w in may) and any(w[1] < d.first["t0"] for w in may) and self.lapse(old, who)[0] > d.sent["t1"] and not self.barred_elsewhere(d, who):
                for v in after:
                    if v.whole:
                        self.need("VE5/VE6 a version inherits the recipients", who in v.lines, v.op, f"{d.id[:12]} {who}")
            out = self.possible(old, who, handed_off - 1, d.sent["t1"])  # the handoff's time is rounded up
            late = self.possible(old, who, d.sent["t1"] - SLACK, d.sent["t1"])
            if who in heirs and all(w[2] for w in late) and any(w[1] < NEVER for w in late) and not any(who in op["who"] for op in d.edits("add")):
                revoked = min(w[1] for w in late)
                for op in d.ops:
                    if op["cmd"] == "receive" and op["user"] == who and revoked < op["t0"]:
                        self.need("VE8 revoked before the send's end gets nothing", op["rc"] != 0, op, f"{revoked - handed_off:.1f} s after the handoff")
            if who in heirs and all(w[2] for w in out) and any(w[1] < NEVER for w in out):
                again = min([op["t0"] for op in d.edits("add") if who in op["who"]], default=NEVER)
                for v in after:
                    if v.t1 < again and who in v.lines:
                        self.need("VE8 revoked during the upload is revoked in both", v.lines[who].get("revoked") and not v.lines[who]["key_collected"], v.op, f"{d.id[:12]} {who}")
                for op in d.ops:
                    if op["cmd"] == "receive" and (op["link"] or op["user"]) == who and op["t1"] < again:
                        self.need("VE8 revoked during the upload gets nothing", op["rc"] != 0, op)
        for link in r.get("links") or []:
            terms = self.protections(old, link["name"])
            if "owner" not in link and (terms["locked"] or terms["lapse"]):
                self.need("VE6 a new link keeps its protections", bool(link.get("passphrase")) >= terms["locked"] and bool(link.get("lapses")) >= bool(terms["lapse"]), d.sent, link["name"])
        for v in d.views:
            if v.t0 > d.sent["t1"]:
                self.need("VE1/VE17 every view has the version's lineage", v.s.get("replaces") == old.id and all(v.s.get(f) == r.get(f) for f in ("version", "borrows_from", "changes_only")), v.op, d.id[:12])
        for v in old.views:
            if v.t0 > d.sent["t1"] or v.t1 < d.first["t0"]:
                self.need("VE9 replaced from the handoff on, and not before", (v.s.get("replaced_by") == d.id) == (v.t0 > d.sent["t1"]), v.op, old.id[:12])
        for this, other in (d, old), (old, d):
            for op in this.edits("revoke"):
                if op["rc"] == 0 and op["user"] == d.story["sender"] and op["t0"] > d.sent["t1"] and not self.may_release(other, op["t1"]):
                    still = [who for who in op["who"] if who[0] == "p" and any(w[1] < op["t0"] for w in self.writes(other, who)) and not any(w[2] for w in self.possible(other, who, op["t0"], op["t1"]))]
                    if still:
                        self.need("VE8 revoke warns of the other version", f"{other.id[:12]}, is still for" in op["err"], op, still)
        for op in old.ops + d.ops:
            if op["cmd"] == "receive" and result(op) and result(op)["complete"] and not op["link"]:
                number = (result(self.all[op["delivery"]].sent) or {}).get("version", 1)
                for v in d.views + old.views:
                    if v.op["cmd"] == "status" and len(v.op["args"]) == 2 and v.user == d.story["sender"] and v.t0 > max(op["t1"], d.sent["t1"]) and not v.lines.get(op["user"], {"revoked": True}).get("revoked"):
                        self.need("VE12 status has the latest version signed for", v.lines[op["user"]].get("has_version", 0) >= number, v.op, f"{op['user']} after op {op['n']}")
        for v in d.views + old.views:
            for who, line in v.lines.items():
                if line.get("has_delivery"):
                    self.need("VE12 nobody has a version without a receive", any(t < v.t1 for t in self.tries(self.all[line["has_delivery"]], who)), v.op, who)
            if not v.whole:
                self.need("VE12/A4 a recipient sees no other version's signers", not v.s.get("others"), v.op)

    def loans(self, d):
        r = result(d.sent)
        if r and r.get("borrows_from"):
            lender = self.all[r["borrows_from"]]
            for v in lender.views:
                if v.t0 > d.sent["t1"] and (v.ended or v.s.get("cancelled")):
                    self.need("VE10/VE1 a lender is not released before its borrower", not v.s["released"] or self.may_release(d, v.t1) and not any(not o.ended and o.t0 > v.t1 + SLACK for o in d.views), v.op, d.id[:12])
            for t, held in lender.disk:
                if t > d.sent["t1"] and not self.may_release(d, t):
                    self.need("VE10/C3 borrowed lots stay on the disks", held, None, f"{lender.id[:12]} for {d.id[:12]}")
            if self.settled < NEVER and self.scale >= 10 and not self.may_release(d, self.settled):
                self.need("VE1/C4 a lender's lost copies are remade" + ", though it has ended" * (self.ended(lender) < self.settled), fewest(lender.held(self.settled, NEVER), lender.lots) >= r["copies"], None, lender.id[:12])
            if not r["delivered"]:  # which lots it borrows is not known, but all of a.bin is among them
                since = max(d.sent["t0"], d.sent["t1"] - RECEIPT_LIFE - SLACK)
                held = lender.held(since, d.sent["t1"] + SLACK, self.away(since, d.sent["t1"]))
                whole = sum(sum(mask >> lot & 1 for mask in held.values()) >= r["copies"] for lot in range(lender.lots))
                self.need("VE4 borrowed lots have their copies at the handoff", whole >= 0.4 * lender.lots > 0, d.sent, f"{whole} of {lender.lots} lots")
        for v in d.views:
            if v.s.get("kept_for_later_version"):
                self.need("VE10 kept only for a later version", any(s.get("replaces") == d.id and s["t"] < v.t1 for s in self.stories.values()), v.op, d.id[:12])
        borrowers = self.borrowers.get(d.id, [])
        repaid = max([min([v.t1 for v in o.views if v.s["released"]], default=NEVER) for o in borrowers] + [self.ended(d)])
        for v in d.views:
            if borrowers and v.op["cmd"] in ("status", "sent") and v.t0 > repaid and self.overdue([(repaid, 0)], v.t0):
                self.need("VE10/C14 an ended lender goes with its last borrower", v.s["released"], v.op, d.id[:12])

    def update(self, d, op):
        """Judges a receive over an earlier version. Returns the folder's files, without those that it said would stay."""
        want, before, got, r = d.story["tree"], op["before"], op["tree"] or {}, result(op)
        got = {name: sum for name, sum in got.items() if r or ".baton-" not in name}  # only an unfinished update may leave scratch files
        self.need("VE14 an update leaves each file old or new", all(got.get(name) in (want.get(name), before.get(name)) or name not in got and op.get("planned") and before[name] in op["aside"] for name in want | before | got), op, got)
        if "kept" in op and not op["old"]:
            self.cut_files(op, want, got)
        if not r:
            whole = got == {name: sum for name, sum in before.items() if ".baton-" not in name} or want.items() <= got.items()
            if op["rc"] == -9 or op.get("signal") and op["t1"] - op["signalled"] > 1:
                self.need("VE14 a killed update leaves one whole version, or its plan" + " (mixed)" * (not whole), whole or op.get("planned"), op, got)
            elif not op.get("signal") or not op.get("resumes"):
                self.need("VE14 a failed update leaves one whole version", whole, op, got)
            return got
        stay = got.keys() - want.keys()
        self.need("VE15 an update names the files that stay", all(any(path.endswith(name) for path in r.get("extra", [])) for name in stay), op, stay)
        return {name: sum for name, sum in got.items() if name in want}

    def cut_files(self, op, want, got):
        """A file that the new version lacks stays in place or moves to the old files. Only a stopped update may have it in its hidden folder."""
        r, moved = result(op), op["kept"].items() - op["kept_before"].items()
        self.need("VE15 an update leaves the old files alone", op["kept_before"].items() <= op["kept"].items(), op, op["kept"])
        for name, sum in op["before"].items():
            if name not in want and ".baton-" not in name:
                folders = [path.split("/")[0] for path, kept in moved if kept == sum and path.endswith("/" + name)]
                self.need("VE15 an update deletes no cut file", got.get(name) == sum or folders or not r and op["planned"] and sum in op["aside"], op, name)
                if r and folders:
                    self.need("VE15 an update names the folder of old files", r.get("old_files", "").endswith(tuple(folders)), op, folders)
        for sum in op.get("aside_before", []):
            self.need("VE15 a resumed update deletes no cut file", sum in [*got.values(), *op["kept"].values(), *op["aside"]] or self.replaced(op, sum), op, sum)

    def replaced(self, op, sum):
        """Reports whether a version that this folder was updated to has another file under a name that these bytes had."""
        updates = [o for o in self.ops if o.get("before") and o["user"] == op["user"] and o["t0"] <= op["t0"]]
        return any(kept == sum and name in self.stories[o["story"]]["tree"] for o in updates for name, kept in o["before"].items())

    # Deputies.

    def deputy(self, sender, who, t0, t1):
        """Returns what who may have been from t0 to t1: True for a deputy, False for none. A command that failed may take effect at any time."""
        writes = [(0, 0, False)] + [(op["t0"], op["t1"] if op["rc"] == 0 else NEVER, op["args"][1] == "add") for op in self.deputings if op["user"] == sender and op["args"][2:] == [who]]
        last = max(start for start, end, _ in writes if end < t0)
        return {value for start, _, value in writes if last <= start < t1}  # one home's commands follow each other, and the later one must win

    @functools.cached_property
    def deputings(self):
        return [op for op in self.ops if op["cmd"] == "deputy"]

    def deputations(self):
        for op in self.deputings:
            if op["args"][1] == "list" and op["rc"] == 0:
                for who in "d0", "p7":
                    self.need("DE4/DE5 the list of deputies is true", any(line["name"] == who and not line.get("removing") for line in op["out"]) in self.deputy(op["user"], who, op["t0"], op["t1"]), op, who)

    def removals(self, d):
        """After a `deputy remove`, the log has no more edits by the sender than the sender has asked for."""
        sender = d.story["sender"]
        began = min([op["t0"] for op in d.ops if op["cmd"] in EDITS and op["user"] != sender], default=NEVER)
        removed = min([op["t0"] for op in self.deputings if op["user"] == sender and op["args"][1] == "remove" and op["t1"] > began], default=NEVER)
        for log in (op for op in d.edits("log") if op["rc"] == 0 and op["t1"] > removed):
            own = [op for op in d.ops if op["cmd"] in EDITS and op["user"] == sender and op["t0"] < log["t1"]]
            signed = collections.Counter((line["event"], self.users.get(line.get("recipient"))) for line in log["out"] if self.users.get(line.get("by")) == sender)
            asked = collections.Counter(("added", who) for who in d.story["people"] + sum(d.story["teams"].values(), []))
            for op in own:
                events = {"add": ["added"] + ["revoked"] * (op["rc"] != 0), "revoke": ["revoked"], "expire": ["terms_changed"], "cancel": ["cancelled"]}.get(op["cmd"], [])
                asked.update((event, who) for event in events for who in op.get("who", [None]))
            unasked = [(event, who) for event, who in signed - asked if (event in ("terms_changed", "cancelled") or event in ("added", "revoked") and who) and not self.implied(d, event)]
            self.need("DE5 a removal signs nothing in the sender's name", not unasked, log, unasked)

    def deputies(self, d):
        sender = d.story["sender"]
        covered = lambda who, op: self.deputy(sender, who, op["t0"], op["t1"]) == {True} and d.sent["t1"] < op["t0"] and any(not v.ended and not v.s.get("cancelled") and v.t0 > op["t1"] for v in d.views)
        for op in d.ops:
            if op["user"] != sender and op["cmd"] in EDITS + ("status", "log", "proof", "report") and "--wait" not in op["args"] and "request" not in d.story:
                if op["cmd"] in EDITS and self.deputy(sender, op["user"], op["t0"], op["t1"]) == {False}:
                    self.need("DE4 no edit without being a deputy", op["rc"] != 0, op)
                    for v in d.views:
                        if v.t1 > op["t0"] and op.get("keep"):  # its fraction tells it from all others
                            self.need("DE4 a refused edit has no effect", abs(v.s["keep_seconds"] - op["keep"]) > 1e-6, v.op, f"op {op['n']}")
                elif op["cmd"] == "widen":
                    self.need("DE2 a deputy can't widen", op["rc"] != 0, op)
                elif covered(op["user"], op):
                    self.need("DE1 a deputy manages every live delivery", op["rc"] != 3, op, op["err"][-200:])
        for who in "d0", "p7":
            for op in self.lists(who):
                if op["cmd"] == "sent" and covered(who, op):
                    self.need("DE1 a deputy's list has every live delivery", any(v.op is op for v in d.views), op, d.id[:12])
        logs = [op for op in d.ops if op["cmd"] == "log" and op["user"] == sender and op["rc"] == 0]
        for id, who in self.users.items():
            edits = lambda op: sum(line["by"] == id and line["event"] in ("added", "revoked", "terms_changed", "cancelled") for line in op["out"])
            marks = lambda v: {(w, f) for w, line in [*v.lines.items(), (None, v.s)] for f in ("added_by", "revoked_by", "terms_by", "cancelled_by") if line.get(f, {}).get("id") == id}
            if any(op["user"] == who != sender and op["cmd"] in EDITS for op in d.ops):
                views = [v for v in d.views if v.user == sender and v.op["cmd"] != "proof"]
                for a, b, same in [(a, b, edits(b) <= edits(a)) for a, b in zip(logs, logs[1:])] + [(a.op, b.op, marks(b) <= marks(a)) for a, b in zip(views, views[1:])]:
                    if a["t1"] < b["t0"] and self.deputy(sender, who, a["t0"], b["t1"]) == {False}:
                        self.need("DE4/DE5 no edit of hers appears after her removal", same, b, f"{d.id[:12]} {who} since op {a['n']}")
        did = lambda party, cmd, t, who=None: any(op["user"] == self.users.get(party["id"]) and op["t0"] < t and (not who or who in op["who"]) for op in d.edits(cmd))
        for v in d.views:
            if v.whole and v.user != sender:
                self.need("DE4/DE8 only a deputy sees the whole record", True in self.deputy(sender, v.user, v.t0, v.t1), v.op, d.id[:12])
            own = {"id": v.s["from"]}
            signers = [(v.s["terms_by"], "expire", None)] if v.s.get("terms_by") else []
            signers += [(v.s.get("cancelled_by", own), "cancel", None)] if v.s.get("cancelled") and d.sent["t1"] < NEVER and "request" not in d.story else []
            for who, line in v.lines.items():
                first = any(w[3]["cmd"] == "send" for w in self.writes(d, who))
                signers += [(line.get("added_by", own), "add", who)] if line.get("added_by") or not first and not d.story.get("inherits") and not line.get("revoked") else []
                if line.get("revoked") and not any(w[2] and w[3]["cmd"] == "add" for w in self.writes(d, who)) and not any(who in op["who"] for op in d.carried):
                    signers.append((line.get("revoked_by", own), "revoke", who))
            for party, cmd, who in signers:
                self.need("DE3 an edit bears its author's name", did(party, cmd, v.t1, who), v.op, f"{d.id[:12]} {cmd} {who} by {self.users.get(party['id'])}")

    # Links with a passphrase or a time limit.

    def protections(self, d, name):
        """Returns what was asked for a link. A correction's links have at least that of the link that they succeed."""
        asked = [op for op in d.edits("add") if op["who"] == [name]]
        return asked[0] if asked else self.protections(d.earlier, name) if d.earlier else {"locked": False, "lapse": 0} | d.story

    def lapse(self, d, name):
        """Returns the earliest and the latest time at which a link lapses."""
        if name[0] != "L":
            return NEVER, NEVER
        asked = [op for op in d.edits("add") if op["who"] == [name]]
        if d.earlier and not asked:
            shown = [when(link["lapses"]) for link in (result(d.sent) or {}).get("links") or [] if link["name"] == name and "lapses" in link]
            shown += [when(v.lines[name]["link_lapses"]) for v in d.views if "link_lapses" in v.lines.get(name, {})]
            return (min(shown) - 1, max(shown) + 1) if shown else (NEVER, NEVER)
        life, ops = self.protections(d, name).get("lapse") or NEVER, asked + [d.first, d.sent]
        return max(op["t0"] for op in asked + [d.first]) + life, max(op["t1"] for op in ops) + life + 1

    def links(self, d):
        for op in d.ops:
            if op["cmd"] not in ("peek", "receive") or not op["link"] or not any("baton-link" in a for a in op["args"]):
                continue
            name, (earliest, latest) = op["link"], self.lapse(d, op["link"])
            used = min(self.tries(d, name), default=NEVER)
            if op.get("phrase", "right") != "right":
                self.need("LK2 nothing without the passphrase", op["rc"] != 0 and not op["out"] and not op["tree"] and "PLAINTEXT-MARK" not in op["err"], op)
                continue
            if latest < min(used, op["t0"]):
                self.need("LK3 a lapsed link allows neither use nor look", op["rc"] != 0 and not op["out"], op)
            if "has lapsed" in op["err"]:
                self.need("LK3 a link does not lapse early", earliest <= op["t1"], op, f"{earliest - op['t1']:.1f} s")
            if op["cmd"] == "peek":
                revoked = [w[2] for w in self.possible(d, name, op["t0"], op["t1"])]
                taken = any(v.t1 < op["t0"] and v.lines.get(name, {}).get("owner") for v in d.views)
                if all(revoked) or taken or self.ended(d) < op["t0"]:
                    self.need("LK1/LK7 a used, revoked or ended link shows nothing", op["rc"] != 0 and not op["out"], op)
                elif not any(revoked) and min(used, earliest) > op["t1"] and not self.may_release(d, op["t1"]) and op["rc"] != 75:
                    files = {e["path"].split("/", 1)[1] for e in op["out"] if e.get("kind") == "file"}
                    self.need("LK1 an unused link shows the file list", result(op) and result(op).get("unused") and files == d.story["tree"].keys(), op, op["err"][-200:])
        for v in d.views:
            for who, line in v.lines.items():
                if line.get("link") and any(op["cmd"] == "peek" and op["link"] == who and op["t0"] < v.t1 for op in d.ops) and not any(t < v.t1 for t in self.tries(d, who)):
                    self.need("LK1/LK2 a look leaves the link unused", not line.get("owner") and not line["key_collected"], v.op, who)

    # Upload links.

    def requests(self):
        for made in (op for op in self.ops if op["cmd"] == "request" and "lapse" in op and result(op)):
            name, lapses = made["request"], when(result(made)["lapses"])
            sends = sorted((op for n, s in self.stories.items() if s.get("request") == name for op in self.sends[n]), key=lambda op: op["t0"])
            fitting = [op for op in sends if self.stories[op["story"]]["bytes"] <= result(made)["max_bytes"]]
            revokes = [op for op in self.ops if op["cmd"] == "request" and op["request"] == name and "lapse" not in op]
            views = [v for d in self.all.values() for v in d.views if v.s.get("request", {}).get("name") == name]
            came = {v.s["delivery"] for v in views if v.s.get("handed_off")} | {op["delivery"] for op in sends if result(op)}
            spent = min([op["t1"] for op in sends if result(op)], default=NEVER)
            stopped = min([op["t1"] for op in revokes if result(op) and not result(op).get("closing")], default=NEVER)
            self.need("UP1 an upload link gives at most one delivery", len(came) <= 1, made, came)
            self.need("UP2 an upload link has one owner", len({v.s["from"] for v in views}) <= 1 and len({op["user"] for op in sends if result(op)}) <= 1, made)
            if stopped < NEVER:
                self.need("UP5 a revocation without a warning stops the handoff", not came, made, came)
            if fitting and fitting[0]["t0"] > lapses:
                self.need("UP1 a lapsed upload link gives nothing", not views and not came, made)
            for op in revokes:
                if op["rc"] == 1 or spent < op["t0"] and op["rc"] == 0:
                    self.need("UP5 --revoke exits 1 just if the link is spent", op["rc"] == 1 and came, op, op["err"][-200:])
            for op in sends:
                if op not in fitting:
                    self.need("UP4 files that are too large are refused", op["rc"] != 0, op)
                elif op["rc"] in (3, 5):
                    rival = any(o["story"] != op["story"] and o["t0"] < op["t1"] for o in fitting)
                    over = any(d.story["story"] == op["story"] and (self.may_release(d, op["t1"]) or not self.owed(d, op["t0"], op["t1"])) for d in (self.all[id] for id in came) if d.story)
                    self.need("UP3/UP4 an upload is refused only with cause", op["rc"] == 3 and (rival or over or lapses < op["t1"] or any(o["t0"] < op["t1"] for o in revokes)), op, op["err"][-200:])
            for op in (op for id in came for op in self.all[id].edits("cancel")):
                if op["user"] != made["user"] and not op["user"].startswith("guest"):
                    self.need("UP6 the maker's team can't cancel", op["rc"] != 0, op)
            for op in self.ops:
                if op["cmd"] == "requests" and op["user"] == made["user"] and op["rc"] == 0 and op["t0"] > made["t1"]:
                    state, begun = next((line["state"] for line in op["out"] if line["id"] == result(made)["id"]), None), any(o["t0"] < op["t1"] for o in fitting)
                    live = min(spent, stopped) > op["t0"]
                    true = {"open": live and lapses > op["t0"] - 1 and not any(v.t1 < op["t0"] for v in views), "in_use": live and begun, "spent": begun and stopped == NEVER,
                            "revoked": spent > op["t0"] and any(o["t0"] < op["t1"] for o in revokes), "lapsed": spent == NEVER and lapses < op["t1"] + 1}
                    self.need("UP8 requests gives the true state", true.get(state), op, f"{name} {state}")

    # The log.

    def implied(self, d, event):
        """Reports whether the sender may have signed an edit by another command: a version follows the earlier one."""
        return event == "revoked" and d.carried or event == "terms_changed" and any(len(self.first_terms(d, key)) > 1 for key in ("keep", "expires"))

    def logs(self, d):
        sender = d.story["sender"]
        for op in d.ops:
            if op["cmd"] != "log" or op["rc"] != 0:
                continue
            name = lambda line, field: self.users.get(line.get(field), "guest" if line.get(field) else None)
            lines = [(line["event"], name(line, "by"), name(line, "recipient")) for line in op["out"] if line["source"] == "record"]
            has = lambda event, by=None, whom=None: any(e == event and by in (None, b) and whom in (None, w) for e, b, w in lines)
            whole = op["user"] == sender
            mates = {op["user"].split("-")[0]} | {m for team in d.story["teams"].values() if op["user"] in team for m in team}
            if not whole and self.deputy(sender, op["user"], op["t0"], op["t1"]) == {False}:
                others = [(e, b, w) for e, b, w in lines if e in ("added", "revoked") and w not in mates or e in ("collected", "signed", "link_used", "recipient_failed", "fetched_again") and b not in mates or e == "deputy_removed"]
                self.need("LG2 a recipient's log shows no other", not others, op, others)
            for o in d.ops:
                if not result(o) or o["t1"] > op["t0"]:
                    continue
                owed = []
                if o["cmd"] == "send":
                    owed = [("offered",), ("handed_off",)] + [("new_version",)] * bool(d.earlier)
                elif o["cmd"] == "receive" and result(o)["complete"] and (whole or o["user"] == op["user"]):
                    owed = [(event, "guest" if o["link"] else o["user"]) for event in ["collected", "signed"] + ["link_used"] * o["args"][1].startswith("baton-link")]
                elif o["cmd"] in ("add", "revoke"):
                    owed = [({"add": "added", "revoke": "revoked"}[o["cmd"]], None, "guest" if who[0] == "L" else who) for who in o["who"]
                            if (whole or who == op["user"]) and any(not w[2] and (w[1] < o["t0"] or w[3] is o) for w in self.writes(d, who))]
                elif o["cmd"] in ("expire", "widen") or o["cmd"] == "cancel" and result(o).get("cancelled"):
                    owed = [({"expire": "terms_changed", "widen": "widened", "cancel": "cancelled"}[o["cmd"]],)] * bool(o["cmd"] != "expire" or o.get("keep") or o.get("expires"))
                for line in owed:
                    self.need("LG1 the log leaves nothing out", has(*line), op, f"{line} of op {o['n']}")
            for new in d.later:
                if new.sent["t1"] < op["t0"]:
                    self.need("LG1 the log leaves nothing out", has("replaced"), op, "replaced")
            for (event, by, whom), line in zip(lines, (line for line in op["out"] if line["source"] == "record")):
                cmds = {"revoked": ("revoke", "add"), "terms_changed": ("expire",), "widened": ("widen",), "cancelled": ("cancel",), "signed": ("receive",), "collected": ("receive",), "link_used": ("receive",)}.get(event)
                if cmds and by[0] != "w" and not (by == sender and self.implied(d, event)):
                    self.need("LG1/DE3 the log has only what its signer did", any(o["cmd"] in cmds and o["user"].startswith(by) and o["t0"] < op["t1"] for o in d.ops), op, (event, by, whom))
                if event in ("handed_off", "signed"):
                    self.need("LG3 the nodes date handoffs and receipts", line["clock"] == "record_nodes" and d.first["t0"] <= when(line["time"]) <= op["t1"] + 1, op, event)
            keys = [(line["event"], line["by"]) for line in op["out"]]
            for by in (by for event, by in keys if event == "signed"):
                self.need("LG1 collected comes before signed", ("collected", by) in keys[:keys.index(("signed", by))], op)
            if whole:
                for who in {w for e, _, w in lines if e in ("added", "revoked") and w != "guest"}:
                    last = [e for e, _, w in lines if w == who and e in ("added", "revoked")][-1]
                    self.need("LG1 the log ends as the recipient stands", any(w[2] == (last == "revoked") for w in self.possible(d, who, op["t0"], op["t1"])), op, f"{who} {last}")
