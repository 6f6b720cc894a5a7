"""Volunteers who differ, or change their minds: uneven regions, lowered capacities, and copies that make way. Faults for Nemesis, and rules for Checker."""
import os, random, re, signal, subprocess, time

from newer import NEVER, SLACK, when

SHORTAGE = 12 * 3600  # SN4, which the time scale divides
SHEDDING = 3 * 3600  # for a few MB, where the manual says "half an hour or more"
FAVOURED = "europe"  # the region that the fault `region` takes


def settings(program, relay, *flags):
    subprocess.run([program, "relay", "set", "--dir", relay.dir, *flags], check=True, capture_output=True)


def make_uneven(program, cluster, times):
    """Gives one region's relays so many times the others' line, and the square of that in disk."""
    for relay in cluster.relays:
        factor = times if cluster.regions[relay.name] == FAVOURED else 1
        settings(program, relay, "--capacity", f"{120 * factor**2}MB", "--uplink", f"{20 * factor}Mbit")


def stored(relay):
    return sum(int(name.split("-")[2]) for name in os.listdir(relay.dir + "/store/lots") if name.endswith(".lot"))


def made_way(relay):
    """Returns what a relay's log says of the copies that it gave up for others."""
    with open(relay.logfile, errors="replace") as log:
        found = re.findall(r'^time=(\S+) .*made way" delivery=(\w+) lot=(\d+)', log.read(), re.M)
    return [{"node": relay.name, "at": when(at), "delivery": id, "lot": int(lot)} for at, id, lot in found]


class VolunteerFaults:
    def resize(self, node, _):
        """A volunteer lowers her capacity to a part of what she holds, and raises it again once the excess has gone."""
        capacity, began = int(stored(node) * random.uniform(0.2, 0.7)), time.time()
        if capacity < 2 * 10**6:
            return False
        self.restart_with(node, "--capacity", f"{capacity}B")
        while stored(node) > capacity and time.time() < began + SHEDDING / self.c.options.scale:
            time.sleep(0.2)
        self.c.history.log("resized", node=node.name, t0=began, capacity=capacity, bytes=stored(node))
        self.restart_with(node, "--capacity", f"{self.c.options.capacity or 10000}MB")

    def restart_with(self, node, *flags):
        node.stop(signal.SIGTERM)
        settings(node.command[0], node, *flags)
        node.start()


class VolunteerRules:
    def limits(self):
        for entry in self.by["resized"]:
            if self.calm(entry["t0"], entry["t"], "record"):
                self.need("O1 a relay hands on the excess of a lowered capacity", entry["bytes"] <= entry["capacity"], None, f"{entry['node']} has {entry['bytes']} of {entry['capacity']}")
        for way in (way for entry in self.by["end"] for way in entry.get("ways", [])):
            note = f"{way['delivery']} lot {way['lot']} on {way['node']}"
            self.need("SN4/SN5 a copy makes way only after 12 hours of shortage", way["at"] >= self.short_since + SHORTAGE / self.scale - SLACK, None, note)
            for d in (d for id, d in self.all.items() if id.startswith(way["delivery"]) and d.story):
                others = d.held(way["at"] - SLACK, way["at"], [way["node"]])
                self.need("SN4/SN5 a copy that makes way is beyond its lot's second", d.story["terms"]["copies"] > 2 and sum(mask >> way["lot"] & 1 for mask in others.values()) >= 2, None, note)

    @property
    def short_since(self):
        """Returns the earliest time from which all copies may have needed more than the disks. The ends of the disks may count as promised."""
        return min([entry["left"] for entry in self.by["room"] if entry["copies"] < 4.5 and "left" in entry], default=NEVER)

    def regions(self, d):
        """Judges the copies at the handoff, and after the repair, as if each region then went."""
        options, home = self.setup["options"], self.setup["regions"]
        if not (options.get("uneven") or "region" in options["faults"]) or d.id not in self.package_bytes or d.ruin or d.story["terms"]["copies"] < 3 or d.story["terms"]["regions"]:
            return
        for moment, t in ("at its handoff", d.sent["t1"] + SLACK), ("after the repair", self.settled):
            if t < NEVER and not self.may_release(d, t):
                gone = {f["node"] for f in self.by["fault"] if f["fault"] in ("vanish", "leave", "retire") and f["t0"] < t}
                relays = home.keys() - gone
                for region in set(home.values()):
                    within = {relay for relay in relays if home[relay] == region}
                    if within and 2 * len(within) <= len(relays):
                        self.need(f"RG1 {moment} a delivery can spare any region", not self.beyond_parity(d.id, d.held(t, t, within)), None, f"{d.id[:12]} {region}")
