#!/usr/bin/env python3
"""selftest.py OUT [OUT...]: shows that the checker can fail. It plants one lie at a time in a real history, and expects a new complaint by the right rule."""
import collections, functools, json, multiprocessing, os, re, sys
from check import EDITS, Checker, load, result


def views(c, wanted):
    return (v for d in c.all.values() if d.story and not d.ruin for v in d.views if v.op["cmd"] == "status" and wanted(d, v))


def ops(c, cmd, wanted=lambda d, op: True):
    return ((d, op) for d in c.all.values() if d.story and not d.ruin for op in d.ops if op["cmd"] == cmd and result(op) and wanted(d, op))


def plain(d):
    return not any(op["cmd"] in ("expire", "cancel", "revoke") and not op.get("final") and op["t0"] < d.sent["t1"] + 30 for op in d.ops) and not d.story["terms"]["expires"]


def after(c, cmd, wanted=lambda d, op: True):
    """Returns a command that succeeded, and a later view of the sender's."""
    return next((op, v) for d, op in ops(c, cmd, wanted) for v in d.views if v.whole and v.op["cmd"] == "status" and v.t0 > op["t1"])


def lost_receipt(c):
    op, v = after(c, "receive", lambda d, op: result(op)["complete"] and not op["link"])
    v.lines[op["user"]].update(state="waiting", standing="waiting")


def forged_receipt(c):
    v = next(views(c, lambda d, v: any(who[0] == "p" and not c.tries(d, who) for who in v.lines)))
    for line in v.lines.values():
        line.update(state="complete")


def later_time(c):
    op, v = after(c, "receive", lambda d, op: result(op)["complete"] and not op["link"])
    v.lines[op["user"]]["time"] = "2999-01-01T00:00:00Z"


def lost_revocation(c):
    op, v = after(c, "revoke", lambda d, op: not any(op["who"][0] in o["who"] for o in d.edits("add")))
    v.lines[op["who"][0]].update(revoked=False)


def lost_term(c):
    op, v = after(c, "expire", lambda d, op: op.get("keep") and len(d.edits("expire")) == 1)
    v.s["keep_seconds"] = c.all[op["delivery"]].story["terms"]["keep"]


def false_unchanged(c):
    op, _ = after(c, "expire", lambda d, op: op.get("keep") and len(d.edits("expire")) == 1)
    op.update(rc=75, err="delivery is not changed", out=[])


def false_expiry(c):
    next(views(c, lambda d, v: not c.may_expire(d, v.t1))).s["standing"] = "expired"


def early_release(c):
    next(views(c, lambda d, v: plain(d) and c.owed(d, v.t1, v.t1) and not c.may_be_cancelled(d, v.t1))).s["released"] = True


def missing_copy(c):
    d, _ = next(ops(c, "send", lambda d, op: op is d.sent and plain(d) and not c.may_release(d, op["t1"] + 2)))
    for _, held in d.disk:
        for relay in list(held)[1:]:
            held[relay] &= ~1


def wrong_region(c):
    d, _ = next(ops(c, "send", lambda d, op: d.story["terms"]["regions"] and not d.edits("widen")))
    d.disk[0][1].update(dict.fromkeys(c.setup["regions"], 1))


def wrong_bytes(c):
    next(ops(c, "receive", lambda d, op: result(op)["complete"]))[1]["tree"]["a.bin"] = "other"


def dropped(c):
    next(ops(c, "receive", lambda d, op: plain(d) and not op["link"] and not c.may_release(d, op["t1"])))[1].update(rc=3, out=[])


def false_loss(c):
    result(next(ops(c, "custody", lambda d, op: result(op)["verdict"] == "safe"))[1])["verdict"] = "lost"


def nosy_recipient(c):
    v = next(views(c, lambda d, v: not v.whole and v.user[0] == "p"))
    v.s["recipients"].append({**v.s["recipients"][0], "id": "somebody", "link": False, "team": [{**v.s["recipients"][0], "id": "somebody"}]})


def short_list(c):
    next(op for op in c.ops if op["cmd"] == "sent" and op.get("final"))["out"].clear()


def false_event(c):
    next(h for h in c.by["hook"] if h["event"]["event"] == "delivered" and not c.may_expire(c.all[h["event"]["delivery"]], h["at"]))["event"]["event"] = "expired"


def forged_proof(c):
    next(op for op in c.ops if op.get("spoiled", "").startswith("byte"))["rc"] = 0


def false_warning(c):
    d, op = next(ops(c, "send", lambda d, op: not c.may_be_cancelled(d, op["t1"])))
    op["err"] += f"baton: warning: the earlier delivery {d.id[:12]} may yet be ended by a cancel that is still running"


def hang(c):
    c.ops[0]["hung"] = True


LIES = {lost_receipt: "BR4", forged_receipt: "R1", later_time: "R2 no less later: time of receipt|R10", lost_revocation: "R8", lost_term: "R8", false_unchanged: "R9",
        false_expiry: "C13", early_release: "C12", missing_copy: "BR1/S1", wrong_region: "C10", wrong_bytes: "V1", dropped: "BR6", false_loss: "C7",
        nosy_recipient: "A4", short_list: "R2 a list", false_event: "U15", forged_proof: "R11", false_warning: "C14 cancelled only", hang: "U5"}



# The newer rules. Each lie changes what was recorded at a place where that rule held: a command, and the rule's note on it.

def statuses(op):
    return [line for line in op["out"] if "recipients" in line]


def shows(**fields):
    return lambda c, op, note: [s.update(fields) for s in statuses(op)]


def lines_show(**fields):
    return lambda c, op, note: [m.update(fields) for s in statuses(op) for line in s["recipients"] for m in [line] + line.get("team", [])]


def ends(rc, err=""):
    return lambda c, op, note: op.update(rc=rc, err=err, out=[])


def succeeds(c, op, note):
    """Gives a failed command the result of one of its kind that succeeded."""
    like = next(o for o in c.ops if o["cmd"] == op["cmd"] and result(o) and not result(o).get("delivered"))
    op.update(rc=0, out=[line for line in like["out"] if "recipients" not in line] or [{"type": "other"}])


def log_is(change):
    return lambda c, op, note: op.update(out=change(op["out"], {name: id for id, name in c.users.items()}))


def noted(c, note):
    return next(d for id, d in c.all.items() if id.startswith(note[:12]))


def early_end(c, op, note):
    for v in noted(c, note).views:
        v.s["released"] = True


def second_upload(**fields):
    def lie(c, op, note):
        s = next(v for d in c.all.values() for v in d.views if v.s.get("request", {}).get("name") == op["request"] and v.s.get("handed_off"))
        s.op["out"].insert(0, {**s.s, "delivery": "f" * 64, **fields})
    return lie


def stray_upload(c, op, note):
    s = next(v for d in c.all.values() for v in d.views if v.s.get("request") and v.s.get("handed_off"))
    s.op["out"].insert(0, {**s.s, "delivery": "f" * 64, "request": {"name": op["request"]}})


def causeless_refusal(c, op, note):
    name = c.stories[op["story"]]["request"]
    for other in c.ops:
        if other.get("request") == name and "lapse" in other and result(other):
            result(other)["lapses"] = "2999-01-01T00:00:00Z"
        elif other is not op and name in (other.get("request"), c.stories.get(other.get("story"), {}).get("request")):
            other["t0"] = other["t1"] = op["t1"] + 1


def causeless_failure(c, op, note):
    next(ops(c, "add", lambda d, op: op["user"] == d.story["sender"] and not c.may_release(d, op["t1"]) and d.sent["t1"] < op["t0"] and
             not any(o["cmd"] in EDITS + ("receive",) and o is not op and o["t0"] < op["t1"] for o in d.ops)))[1].update(rc=1, out=[])


def refused_deputy(c, op, note):
    after(c, "add", lambda d, op: op["user"] != d.story["sender"] and len(c.writes(d, op["who"][0])) == 1)[0].update(rc=3, out=[])


def cut_twin(c, op, note):
    next(ops(c, "receive", lambda d, op: op.get("twin") and plain(d)))[1].update(rc=3, out=[], err="downloading")


def revoked_heir(c, op, note):
    d = c.all[op["delivery"]]
    s = next(v.s for v in d.views if v.whole and v.s["recipients"])
    s["recipients"].append({**s["recipients"][0], "link": True, "name": note, "team": [{**s["recipients"][0], "link": True, "name": note}]})
    c.stories[op["story"]]["people"].append(note)


def left_upload(c, op, note):
    d = next(d for d in c.all.values() if d.earlier and result(d.sent))
    for send in c.sends[d.story["story"]]:
        send.update(rc=2, out=[], delivery=None)
    for v in d.views:
        v.s["released"] = False


def half_update(c, op, note):
    op = next(ops(c, "receive", lambda d, op: op.get("before") and len(op["tree"].items() - op["before"].items()) > 1))[1]
    op.update(rc=3, out=[], tree=op["before"] | dict([min(op["tree"].items() - op["before"].items())]))


def operator_ends(step, rc):
    return lambda c, op, note: next(s for s in c.by["operator"] if s["step"] == step).update(rc=rc)


def dropped_copy(c, op, note):
    d = noted(c, note)
    at = next(i for i, (t, _) in enumerate(d.disk) if note.endswith(f"{t:.1f}"))
    d.disk[at][1].update({relay: mask & ~1 for relay, mask in d.disk[at][1].items()})


def ends_with_the_receipt(c, op, note):
    d = noted(c, note)
    signed = max(o["t1"] for o in d.edits("receive") if result(o))
    next(v for v in d.views if v.t0 > signed).s["released"] = True


def restated(lines, ids):
    return lines + [{**lines[0], "event": "terms_changed"}] * 9


NEWER = {
    "BU4/BU5 a key has only the sender's bytes": lambda c, op, note: op.update(tree={"a.bin": "other"}),
    "WB4 a link opens on the sender's page, and on no other": lambda c, op, note: [link.update(link="https://other.example/#" + link["link"]) for link in result(op)["links"]],
    "WB4 the record has the sender's page, and no other": lines_show(page="https://other.example/"),
    "WB6 the record says whether a browser has used a link": lambda c, op, note: [line.update(browser=not line.get("browser")) for s in statuses(op) for line in s["recipients"]],
    "LE1/LE2 a lease keeps the data, though a later download has finished": ends_with_the_receipt,
    "C14 --keep 0 releases soon after the last finished download": shows(released=False, kept_for_later_version=False),
    "C3 no copy makes way on a network with room": dropped_copy,
    "C3 no relay says that a copy made way": lambda c, op, note: c.by["end"][0].update(ways=[{"node": "relay-0", "at": 0, "delivery": "none", "lot": 0}]),
    "DE5 a removal signs nothing in the sender's name": log_is(restated),
    "OF1 an update deletes no cut file": lambda c, op, note: op.update(kept=op["kept_before"], aside=[]),
    "OF1/OF6 a resumed update deletes no cut file": lambda c, op, note: op["aside_before"].append("gone"),
    "OF2 an update leaves the old files alone": lambda c, op, note: op["kept_before"].update(gone="old"),
    "OF1 an update names the folder of old files": lambda c, op, note: result(op).pop("old_files"),
    "C14/LE4 a cancel releases at once, or with the last loan": shows(released=False),
    "LE1 a running download outlasts the terms": ends(3),
    "LE2 the data stays a lease after a download": lambda c, op, note: early_end(c, op, op["delivery"]),
    "LE2 the data stays until a download has finished": lambda c, op, note: early_end(c, op, op["delivery"]),
    "VE5 a version has the term that the earlier one had at its handoff": shows(expires_seconds=1e-5),
    "VE14 a killed update leaves one whole version, or its plan (mixed)": lambda c, op, note: op.update(planned=False),
    "A9/DE7 all others go on": ends(3),
    "A9/DE7 the withdrawn and their unused links do nothing": ends(0),
    "A9 a command beside a withdrawal fails only for that": ends(4),
    "A9/R8 just the edits that were allowed are in effect": shows(keep_seconds=1),
    "O23 withdraw refuses a relay that has not drained": operator_ends("undrained", 0),
    "O23 withdraw takes a relay that has drained": operator_ends("drained", 2),
    "U1 a correction is refused only with cause": lambda c, op, note: op.update(err="no recipient left"),
    "U1 --changes-only refuses only for lack of the earlier version": lambda c, op, note: op.update(err="other"),
    "VE14 a failed update leaves one whole version": half_update,
    "C14 a due release comes": shows(released=False, kept_for_later_version=False),
    "C14 a due release comes, after the lease": shows(released=False, kept_for_later_version=False),
    "C14/LE4 a cancel releases at once": shows(released=False),
    "LE1/LE2 a lease keeps the data": early_end,
    "LE3 a second receive with one key is not cut off": cut_twin,
    "R8/R9 an edit fails only beside another, or once a release was due": causeless_failure,
    "R9 a deputy who is refused has changed nothing": refused_deputy,
    "R11 the proof of a version says the same": shows(replaces="other"),
    "R11 the proof of a deputy's edit says the same": shows(terms_by={"id": "other"}),
    "R11 the proof of an upload by link says the same": shows(request={"name": "other"}),
    "U6 a version shows its own size": shows(bytes=1),
    "S8 a failed correction leaves no upload": left_upload,
    "VE1/VE17 every view has the version's lineage": shows(borrows_from="other"),
    "VE1/C4 a lender's lost copies are remade": lambda c, op, note: [held.clear() for _, held in noted(c, note).disk],
    "VE1/C4 a lender's lost copies are remade, though it has ended": lambda c, op, note: [held.clear() for _, held in noted(c, note).disk],
    "VE4 borrowed lots have their copies at the handoff": lambda c, op, note: [held.pop(r) for _, held in c.all[result(op)["borrows_from"]].disk for r in list(held) if r > "relay-1"],
    "VE5/S15 a version is not for the revoked, or for strangers": revoked_heir,
    "VE5/VE6 a version inherits the recipients": shows(recipients=[]),
    "VE6 a new link keeps its protections": lambda c, op, note: [(link.pop("passphrase", 0), link.pop("lapses", 0)) for link in result(op)["links"]],
    "VE8 revoked during the upload is revoked in both": lines_show(revoked=False),
    "VE8 revoked during the upload gets nothing": succeeds,
    "VE8 revoked before the send's end gets nothing": succeeds,
    "VE8 revoke warns of the other version": lambda c, op, note: op.update(err=""),
    "VE9 replaced from the handoff on, and not before": lambda c, op, note: [s.pop("replaced_by", 0) for s in statuses(op)],
    "VE10 kept only for a later version": lambda c, op, note: next(views(c, lambda d, v: d.story["plot"] != "series")).s.update(kept_for_later_version=True),
    "VE10/VE1 a lender is not released before its borrower": shows(released=True),
    "VE10/C3 borrowed lots stay on the disks": lambda c, op, note: [held.clear() for _, held in noted(c, note).disk],
    "VE10/C14 an ended lender goes with its last borrower": shows(released=False),
    "VE12 status has the latest version signed for": lines_show(has_version=0),
    "VE12 nobody has a version without a receive": lines_show(has_delivery="f" * 64),
    "VE12/A4 a recipient sees no other version's signers": shows(others=[{}]),
    "VE14 an update leaves each file old or new": lambda c, op, note: op["tree"].update({"a.bin": "torn"}),
    "VE15 an update names the files that stay": lambda c, op, note: op["tree"].update(removed="old"),
    "DE1 a deputy manages every live delivery": ends(3),
    "DE1 a deputy's list has every live delivery": ends(0),
    "DE2 a deputy can't widen": ends(0),
    "DE3 an edit bears its author's name": lines_show(added_by={"id": "other"}),
    "DE4 no edit without being a deputy": ends(0),
    "DE4 a refused edit has no effect": lambda c, op, note: shows(keep_seconds=next(o["keep"] for o in c.ops if note == f"op {o['n']}"))(c, op, note),
    "DE4/DE5 no edit of hers appears after her removal": lambda c, op, note: shows(cancelled_by={"id": next(id for id, name in c.users.items() if name == note.split()[1])})(c, op, note),
    "DE4/DE5 the list of deputies is true": lambda c, op, note: op.update(out=[] if op["out"] else [{"type": "deputy", "name": note}]),
    "DE4/DE8 only a deputy sees the whole record": lambda c, op, note: op.update(user="p0"),
    "LK1 an unused link shows the file list": ends(3),
    "LK1/LK2 a look leaves the link unused": lines_show(owner="somebody"),
    "LK1/LK7 a used, revoked or ended link shows nothing": succeeds,
    "LK2 nothing without the passphrase": succeeds,
    "LK3 a lapsed link allows neither use nor look": succeeds,
    "LK3 a link does not lapse early": lambda c, op, note: op.update(t0=op["t0"] - 60, t1=op["t0"] - 60),
    "UP1 an upload link gives at most one delivery": second_upload(),
    "UP1 a lapsed upload link gives nothing": stray_upload,
    "UP2 an upload link has one owner": second_upload(**{"from": "other"}),
    "UP3/UP4 an upload is refused only with cause": causeless_refusal,
    "UP4 files that are too large are refused": ends(0),
    "UP5 a revocation without a warning stops the handoff": stray_upload,
    "UP5 --revoke exits 1 just if the link is spent": lambda c, op, note: op.update(rc=0, out=[], t0=op["t0"] + 60, t1=op["t1"] + 60),
    "UP6 the maker's team can't cancel": ends(0),
    "UP8 requests gives the true state": lambda c, op, note: [line.update(state="open" if line["state"] != "open" else "spent") for line in op["out"]],
    "LG1 the log leaves nothing out": log_is(lambda lines, ids: [line for line in lines if line["event"] != "signed"]),
    "LG1 the log ends as the recipient stands": log_is(lambda lines, ids: lines + [{**line, "event": "revoked"} for line in lines if line["event"] == "added"]),
    "LG1 collected comes before signed": log_is(lambda lines, ids: lines[::-1]),
    "LG1/DE3 the log has only what its signer did": log_is(lambda lines, ids: [{**line, "by": ids["stranger"]} for line in lines]),
    "LG2 a recipient's log shows no other": log_is(lambda lines, ids: lines + [{**lines[0], "event": "added", "recipient": ids["stranger"]}]),
    "LG3 the nodes date handoffs and receipts": log_is(lambda lines, ids: [{**line, "clock": "signer"} for line in lines]),
}


# The rules for overload, power cuts, verdicts, jobs, the queue, caches, autosend and heal.

def gives(**fields):
    return lambda c, op, note: op["out"][-1].update(fields)


def has(**fields):
    return lambda c, op, note: op.update(fields)


def each_line(kind, **fields):
    return lambda c, op, note: [line.update(fields) for line in op["out"] if line["type"] == kind]


def judged(verdict):
    return lambda c, op, note: [line.update({"verdict" if line["type"] == "custody" else "custody": verdict}) for line in op["out"] if line.get("delivery", "").startswith(note[:12])]


def option(**values):
    return lambda c, op, note: c.setup["options"].update(values)


def recipient_shows(**fields):
    return lambda c, op, note: op["out"][-1]["recipients"][0].update(fields)


def hooks_of(c, op, kind="queue hook"):
    return [h for h in c.by[kind] if h["chore"] == op["chore"]]


def late_hooks(wanted):
    def lie(c, op, note):
        names = {result(o)["delivery"]: o["name"] for o in c.by["chore"] if o["step"] == "queued send" and result(o)}
        for h in hooks_of(c, op):
            h["at"] += 20 * (h["event"]["event"] == "received" and names.get(h["event"]["delivery"]) == wanted)
        for o in c.by["chore"]:
            if o["chore"] == op["chore"] and o["step"] == "queue":
                o["signalled"] = o["t1"] = o["t1"] + 20
    return lie


def early_master(c, op, note):
    master = next(result(o)["delivery"] for o in c.by["chore"] if o["chore"] == op["chore"] and o.get("name") == "master")
    fix = next(h for h in hooks_of(c, op) if h["event"]["event"] == "received" and h["event"]["delivery"] == result(op)["delivery"])
    for h in hooks_of(c, op):
        if h["event"]["event"] == "received" and h["event"]["delivery"] == master:
            h["at"], fix["at"] = fix["at"] + 4, fix["at"] + 4.1
    for o in c.by["chore"]:
        if o["chore"] == op["chore"] and o["step"] == "queue":
            o["signalled"] = o["t1"] = o["t1"] + 10


def paused_early(c, op, note):
    next(o for o in c.by["chore"] if o["chore"] == op["chore"] and o["step"] == "queue's status" and result(o))["out"][-1]["recipients"][0]["paused"] = True


def unsynced_lot(c, op, note):
    d, relay, at = noted(c, note), note.split()[1], float(note.split()[-1])
    cut = min(c.by["power cut"], key=lambda cut: abs(cut["t0"] - at))
    c.entries.insert(next(i for i, e in enumerate(c.entries) if e is cut), {"kind": "disk", "t": cut["sampled"], "changed": {d.id: {r: mask for r, mask in d.held(cut["t0"], cut["t0"]).items() if r != relay}}})


def one_volunteer(c, op, note):
    c.entries += [{"kind": "joined", "node": relay, "region": region, "beside": "relay-0"} for relay, region in c.setup["regions"].items()]


def one_copy(c, op, note):
    for _, held in noted(c, note).disk:
        held.update({relay: mask & ~1 for relay, mask in held.items()})


def false_verdict(c, op, note):
    op = next(o for o in c.ops + c.by["chore"] if o["cmd"] == "status" and result(o) and result(o).get("custody") == "safe" and result(o)["delivery"] in c.package_bytes and c.calm(0, o["t1"] + 2, "relay"))
    result(op)["custody"] = "lost"


def false_alarm(c, op, note):
    first = next(o for o in c.by["chore"] if o["step"] == "operator")
    result(first)["in_danger"] = [{"delivery": result(o)["delivery"], "custody": "lost"} for o in c.by["chore"] if o["step"] == "doomed send"]


def twice(c, op, note):
    own = [o for o in c.by["chore"] if o["chore"] == op["chore"] and o["step"] == "fetch version"]
    for o in own:
        o["tree"], o["status"]["replaces"] = own[0]["tree"], None
    c.entries.append({**own[0]})


def one_region(c, op, note):
    for _, held in noted(c, note).disk:
        held.update({relay: 0 for relay in held if c.setup["regions"][relay] != note.split()[1]})


def early_way(c, op, note):
    for way in c.by["end"][0]["ways"]:
        way["at"] = c.short_since


def cards(change):
    return lambda c, op, note: [change(o) for o in c.by["chore"] if o["chore"] == op["chore"] and o["step"] == "fetch card"]


def secret_after(c, op, note):
    op["tree"]["A/secret"], op["status"]["handed_off"] = "secret", "2999-01-01T00:00:00Z"


NEWER |= {
    "C17 a waiting sender is told why": ends(75, "no progress"),
    "L4/SH5 over quota only if it is": option(quota=10**6),
    "C18 the network is full only if it is": option(capacity=10**6),
    "U5/C17 a refused send goes through once there is room": ends(75),
    "L4 a quota holds": option(quota=1),
    "O1 a relay keeps to its capacity": option(capacity=1),
    "C1 a handoff has k different volunteers": one_volunteer,
    "C1/C4 repair ends with k different volunteers": one_volunteer,
    "KS4 a restart draws no repair": lambda c, op, note: c.entries.append({"kind": "disk", "t": c.entries[-1]["t"], "changed": {noted(c, note).id: {"relay-x": 1}}}),
    "VE1/C8 a version is lost with its lender": judged("safe"),
    "HE3 a version's heal ends, or names the version to heal": ends(4),
    "C2 a power cut takes no signed lot": unsynced_lot,
    "C6/C8 safe has all copies, and short two": one_copy,
    "C6/C7 lost only beyond parity": false_verdict,
    "C8/KS6 no loss is called receivable": judged("short"),
    "C8/KS6 no loss is called receivable by a list": judged("endangered"),
    "C8/KS6 a loss is reported": judged("unknown"),
    "C8/KS6 a loss is reported by a list": judged("unknown"),
    "KS8 the operator sees each loss within five minutes": gives(in_danger=[]),
    "O22 the operator sees no false loss": false_alarm,
    "U15/ML1 a hook hears of a loss, and of its end": lambda c, op, note: [h["event"].update(event="other") for h in hooks_of(c, op, "custody hook") if h["event"]["event"] == "lost"],
    "U15/ML1 a hook hears of no false loss": lambda c, op, note: c.entries.append({"kind": "custody hook", "chore": op["chore"], "at": op["t1"], "event": {"event": "lost", "delivery": op["delivery"]}}),
    "HE6 the relays make a healed delivery safe": gives(verdict="short"),
    "RF4 started has the result's id": each_line("started", delivery="other"),
    "RF4 a failure ends with its code": each_line("error", code=0),
    "RF4 progress stays within its total": each_line("progress", done_bytes=2, total_bytes=1),
    "RF2/U5 a job fails only beside its twin": lambda c, op, note: (op.pop("signal", 0), op.update(rc=1)),
    "RF1 a ref has one delivery": gives(delivery="f" * 64),
    "RF2 a repeat exits 3 after the end": ends(75),
    "RF1 a repeat reports the delivery, whatever became of the files": ends(3),
    "RF2 other recipients are refused": ends(0),
    "RF1 one delivery is handed off, and no upload is left": lambda c, op, note: op["out"].append({**op["out"][0], "delivery": "f" * 64, "state": "uploading"}),
    "RF3 a recipient sees no ref": has(err="x-job-1"),
    "U5 a power cut costs a receive only time": lambda c, op, note: (op.pop("signal", 0), op.update(rc=5)),
    "V2 a power cut leaves the whole package or nothing": has(tree={"a": "torn"}),
    "V1/V14 files that are signed for outlast a power cut": has(tree=None),
    "OF6/U5 a power cut costs an update only time": lambda c, op, note: (op.pop("signal", 0), op.update(rc=5)),
    "VE14/OF6 a power cut leaves each file old or new": lambda c, op, note: op["tree"].update(torn="x"),
    "VE15 an update leaves the user's own files": lambda c, op, note: op["before"].update({"a/own-9": "x"}),
    "OF1/OF2 a power cut loses no cut or old file": lambda c, op, note: op["before"].update(cut="x"),
    "V1/OF6 an update that is signed for outlasts a power cut": lambda c, op, note: op["tree"].popitem(),
    "U5 no fault ends a watch": lambda c, op, note: op.pop("signal"),
    "U10/V14 a watch has the files once, also after a power cut": lambda c, op, note: op.update(trees=op["trees"] * 2),
    "U11/U14 the hook hears how each delivery ended": lambda c, op, note: [h["event"].update(event="other") for h in hooks_of(c, op)],
    "U15 a hook hears of no receipt that is not on record": recipient_shows(state="receiving"),
    "U11 a watch receives every live delivery": recipient_shows(state="waiting"),
    "LE1/QU4 a running or paused download outlasts its expiry": recipient_shows(state="receiving"),
    "LE1/LE7 a queued download outlasts its expiry": recipient_shows(state="waiting"),
    "QU3 a small urgent delivery is signed within 15 s": late_hooks("fix"),
    "QU3/U10 an urgent delivery goes first": early_master,
    "QU4/R15 a paused download shows as paused": recipient_shows(paused=False),
    "QU4/R15 only a paused download shows as paused": paused_early,
    "U10 the oldest goes first": late_hooks("next-0"),
    "RN1 a repeated sent shows what a fresh home does": shows(keep_seconds=7),
    "RN1 a repeated inbox shows what a fresh home does": shows(keep_seconds=7),
    "RN1 a repeated log shows what a fresh home does": lambda c, op, note: op.update(out=[line for line in op["out"] if line["event"] != "offered"]),
    "HE3 other files heal nothing": ends(1),
    "U5/HE1 faults cost a heal only time": lambda c, op, note: (op.pop("signal", 0), op.update(rc=1)),
    "HE6 after a heal every lot is on a disk": has(held={}),
    "HE1 a healed delivery has the files": has(tree={}),
    "AS10 no fault ends autosend": lambda c, op, note: op.pop("signal"),
    "AS1 each version can be received": has(rc=3),
    "AS1 a card is one delivery and its corrections": twice,
    "AS1 no files go twice": twice,
    "AS1/AS4 a card arrives whole, or is held for a person's correction": lambda c, op, note: [e["tree"].update({note + "/more": "x"}) for e in c.by["card"] if e["chore"] == op["chore"]],
    "AS2 each version is the card as it once was": lambda c, op, note: op["tree"].update({note + "/torn": "x"}),
    "U14 the hook hears of each handoff": lambda c, op, note: [h["event"].update(event="other") for h in hooks_of(c, op, "card hook")],
    "AS7 what a person has excluded goes out no more": secret_after,
    "AS9 --once exits with 0 unless a card is held": has(rc=1),
    "AS1/AS8 no delivery mixes two cards": lambda c, op, note: op["tree"].update({"card/Z-1": "x"}),
    "AS8 a renamed card keeps its delivery": cards(lambda op: op["status"].update(replaces="other")),
    "AS1/AS8 a renamed card arrives whole": cards(lambda op: op["tree"].update({"card/A-9": "x"})),
    "AS8 a correction replaces its own card": cards(lambda op: op["status"].get("replaces") and op["status"].update(replaces="other")),
    "BU10/U5 a kill costs a bucket's update only time": has(rc=5),
    "BU10 each object is old or new": lambda c, op, note: op["tree"].update({"reel/torn": "x"}),
    "BU10/VE15 an update leaves the user's own objects": lambda c, op, note: op["before"].update({"reel/own-9": "x"}),
    "BU10 no cut or old object is lost": lambda c, op, note: op["before"].update({"reel/cut": "x"}),
    "BU10/V1 a rerun finishes a bucket's update": lambda c, op, note: op["want"].update({"reel/more": "x"}),
    "O1 a relay hands on the excess of a lowered capacity": lambda c, op, note: [entry.update(capacity=-1) for entry in c.by["resized"]],
    "RG1 at its handoff a delivery can spare any region": one_region,
    "RG1 after the repair a delivery can spare any region": one_region,
    "SN4/SN5 a copy makes way only after 12 hours of shortage": early_way,
    "SN4/SN5 a copy that makes way is beyond its lot's second": lambda c, op, note: [held.clear() for _, held in noted(c, note).disk],
    "C3/SN4 a long shortage takes none of a lot's first two copies": lambda c, op, note: min(noted(c, note).disk, key=lambda sample: abs(sample[0] - float(note.split()[-1])))[1].clear(),
    "AS1 no upload is left behind": lambda c, op, note: [line.update(state="uploading") for line in op["out"]],
}


@functools.cache
def history(folder):
    text = json.dumps(load(folder))
    return text, Checker(json.loads(text)).run()


def plant(folder, lie, rules):
    """Returns the new complaints by rules once lie has changed the history, or None if it has no place there."""
    text, honest = history(folder)
    try:
        lie(Checker(entries := json.loads(text)).run())
    except StopIteration:
        return None
    complaints = lambda checker: collections.Counter(rule for rule, _ in checker.broken)
    return [rule for rule in complaints(Checker(entries).run()) - complaints(honest) if rules(rule)]


def attempts(case):
    for folder in sys.argv[1:]:
        if case in LIES:
            yield plant(folder, case, lambda rule: rule.startswith(tuple(LIES[case].split("|"))))
            continue
        places = len(history(folder)[1].places[case])
        for at in range(0, places, places // 4 + 1) if places else [None] * (NEWER[case] in (cut_twin, left_upload)):
            yield plant(folder, lambda c: NEWER[case](c, *(c.places[case][at] if places else (None, None))), case.__eq__)


def judge(case):
    outcome = "skipped"  # no history has a place for it
    for new in attempts(case):
        if new:
            return "caught "
        outcome = outcome if new is None else "MISSED "
    return outcome


if __name__ == "__main__":
    cases, outcomes = [case for case in [*LIES, *NEWER] if re.search(os.environ.get("ONLY", ""), getattr(case, "__name__", case))], []
    with multiprocessing.Pool(4) as pool:
        for case, outcome in zip(cases, pool.imap(judge, cases)):
            outcomes.append(outcome)
            print(outcome, getattr(case, "__name__", case), flush=True)
    print(dict(collections.Counter(outcome.strip() for outcome in outcomes)))
    sys.exit("MISSED " in outcomes)
