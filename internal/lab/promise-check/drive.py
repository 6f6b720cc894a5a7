#!/usr/bin/env python3
"""Runs users' commands against a faulty network, and writes all that they say to OUT/history.jsonl."""
import argparse, glob, itertools, json, os, random, shutil, signal, subprocess, sys, threading, time, traceback
from random import choice, random as chance, uniform

from cluster import BATON, CLIENT_GID, REGIONS, WALLED_GID, Cluster, History, Nemesis, together, tree
from members import Withdrawal
from moved import BucketUpdate, Renamed
from outside import Bucket
from strain import Disaster, Job, Queue, Update, compare_with_fresh
from unattended import USERS, Dailies, Healing
from volunteers import made_way

SENDERS, PEOPLE, WATCHERS = ["s0", "s1", "s2"], [f"p{i}" for i in range(8)], ["w0", "w1"]
DEPUTIES = ["d0", "p7"]  # the second is a recipient too
LIMITED = ["q0", "q1"]  # senders with --quota
KILLED = (-9, -2, -15, 130)
MARK = b"PLAINTEXT-MARK-7f3a"  # in every file, name and title, and so on no node's disk
LAG_PORT = 9000  # in the rig's own network namespace
LONGEST = 150  # seconds, after which a command counts as hung


class Driver:
    mark = MARK

    def __init__(self, options):
        self.o, self.root = options, os.path.abspath(options.out) + "/work"
        os.makedirs(self.root)
        if options.memory:  # so that other programs' writes stall nothing
            subprocess.run(["mount", "-t", "tmpfs", "work", self.root], check=True)
        self.history, self.stop, self.numbers = History(options.out + "/history.jsonl"), threading.Event(), itertools.count()
        self.ended = threading.Event()
        self.hook = self.root + "/hook"
        with open(self.hook, "w") as hook:
            hook.write('#!/bin/sh\nprintf "%s\\t%s\\n" "$(date +%s.%N)" "$(cat)" >> "$HOOK_LOG"\n')
        os.chmod(self.hook, 0o755)
        self.c = Cluster(self.root, options, SENDERS + PEOPLE + WATCHERS + ["d0", "stranger"] + USERS, self.history)
        for user in LIMITED * bool(options.quota):
            self.c.member(user, "--quota", f"{options.quota}MB")
        self.nemesis = Nemesis(self.c, self.stop, options.faults.split(","), options.rest)
        together(*[lambda i=i: self.nemesis.settle(self.nemesis.join(choice(REGIONS), f"volunteer-{i % 2}")) for i in range(options.twins)])
        self.stories, self.bucket = [], options.buckets and Bucket(self.root)
        self.lag = subprocess.Popen([sys.executable, os.path.dirname(os.path.abspath(__file__)) + "/lag.py", str(LAG_PORT)])

    def run(self, user, args, harm=0.0, span=0.15, after=None, until=None, env=None, direct=False, kind="op", poll=0.1, **facts):
        """Runs one command and logs it. With the chance harm, it is killed or paused within span seconds."""
        home = f"{self.c.dir}/users/{user}"  # guests too, since a liar looks for its callers' keys there
        op = {"n": next(self.numbers), "user": user, "cmd": args[0], "args": args, "pauses": [], "t0": time.time(), **facts}
        group = CLIENT_GID + random.randrange(4)
        if facts.get("browser"):
            pass  # the proxies and the wall stand for the program's ways
        elif not self.stop.is_set() and harm >= 0.15 and not until and chance() < self.o.frail:  # its line fails, and the user gives up
            end, op["frail"], env = time.time() + 1.2, True, {"HTTPS_PROXY": f"http://127.0.0.1:{LAG_PORT + 1}"}
            until = lambda: time.time() > end
        elif not self.stop.is_set() and not direct and args[0] != "watch" and chance() < self.o.walled:
            op["walled"], group = True, WALLED_GID
        elif not self.stop.is_set() and chance() < self.o.lag:
            op["lagged"], span, env = True, span + 0.6, {**(env or {}), "HTTPS_PROXY": f"http://127.0.0.1:{LAG_PORT}"}
        program = self.c.users_program
        op["old"] = program != BATON
        machine = self.c.machines.get(user)
        with machine.lock if machine else threading.Lock():
            process = subprocess.Popen([*self.c.clocks.get(user, []), *([os.environ["BATONLAB"], "as-browser"] if facts.get("browser") else [program]), *args, "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors="replace",
                                       group=group, env={**os.environ, "BATON_HOME": home, "GOMAXPROCS": "2", **(env or {})})
            if machine:
                machine.running[process] = op
        ended = threading.Event()

        def hurt():
            if until:
                while not until() and not ended.wait(poll):
                    pass
            elif ended.wait(uniform(0.01, span)):
                return
            if ended.is_set() and op.get("power"):
                return
            if until or chance() < 0.5:
                op["signal"] = how = int(choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT, signal.SIGTERM]))
                op["signalled"] = time.time()
                process.send_signal(how)
            else:
                began = time.time()
                process.send_signal(signal.SIGSTOP)
                time.sleep(choice([0.1, 0.2, 0.5, 0.5, 1, 1, 3, 12] if args[0] != "send" else [0.5, 1, 3, 3, 12, 25]))
                op["pauses"].append([began, time.time()])
                process.send_signal(signal.SIGCONT)
        harming = threading.Thread(target=hurt if until or self.o.clients and chance() < harm else None)
        harming.start()
        try:
            out, err = process.communicate(timeout=None if until and args[0] != "receive" else LONGEST)
        except subprocess.TimeoutExpired:
            op["hung"] = True
            process.send_signal(signal.SIGQUIT)
            out, err = process.communicate()
            with open(f"{self.o.out}/hung-{op['n']}.txt", "w") as dump:
                dump.write(err)
            err = err.split("SIGQUIT")[0]
        op.update(t1=time.time(), rc=process.returncode, err=err[-1500:], out=[])
        ended.set()
        harming.join()
        if machine:
            del machine.running[process]
            if op.get("power") and op["rc"] == -9:
                op["signal"] = 9
        for line in out.splitlines():
            try:
                op["out"].append(json.loads(line))
            except ValueError:
                op["garbage"] = line[:200]
        if after:
            op.update(after(op) or {})
        self.history.log(kind, **op)
        return op

    def hooked(self, user, args, log, **more):
        return self.run(user, args + ["--exec", self.hook], env={"HOOK_LOG": log}, **more)

    def log_hooks(self, log, kind="hook", **facts):
        for line in open(log) if os.path.exists(log) else []:
            at, _, event = line.rstrip("\n").partition("\t")
            if event.endswith("}"):
                self.history.log(kind, at=float(at), event=json.loads(event), **facts)

    def watch(self, user, once=False):
        def files(op):
            return {"trees": {e["delivery"]: tree(e["path"]) for e in op["out"] if e.get("event") == "received"}}
        end = time.time() + uniform(2, 25)
        self.hooked(user, ["watch", "--from", "s0,s1", "--out", f"{self.root}/{user}-in", "--every", "500ms"] + ["--once"] * once,
                    f"{self.root}/{user}.hooks", after=files, until=None if once else lambda: time.time() > end or self.stop.is_set())

    def repeat(self, job, pause=0.0):
        while not self.stop.wait(pause):
            try:
                job()
            except Exception:
                traceback.print_exc()

    def keep_sampling(self):
        while not self.ended.wait(0.4):
            self.c.sample()

    def list_once(self):
        user = choice(SENDERS + PEOPLE + PEOPLE)
        self.run(user, ["sent" if user in SENDERS else "inbox"], harm=0.1)

    def compare(self):
        user = choice(["s0", "s0", "p0", "p7", "d0"] if self.o.backlog else SENDERS + PEOPLE + DEPUTIES)
        compare_with_fresh(self, user, [choice(["log", "sent" if user in SENDERS or user in DEPUTIES and chance() < 0.7 else "inbox"])])

    def depute(self, sender):
        """Names or removes one of sender's deputies, and then asks both of them."""
        who, how = choice(DEPUTIES), choice(["add", "add", "remove"])
        while self.run(sender, ["deputy", how, who], harm=0.25, span=0.1)["rc"] in KILLED and chance() < 0.9:
            pass
        self.run(sender, ["deputy", "list"])
        self.run(who, ["sent"])

    def tell_story(self):
        plot = choice(self.o.stories.split(","))
        {"series": Version, "rotten": Rotten, "request": Request, "loan": Loan, "withdrawal": Withdrawal, "dailies": Dailies, "heal": Healing, "renamed": Renamed, "prefix": BucketUpdate,
         "rush": Rush, "hoard": lambda driver, _: Rush(driver, "rush", late=self.o.seconds * 3), "crossed": Crossed, "job": Job, "update": Update, "queue": Queue, "disaster": Disaster}.get(plot, Story)(self, plot).play()

    def age(self, i):
        """Leaves an ended delivery in some users' lists. From 128 on, a home keeps its catalog and histories."""
        with open(path := f"{self.root}/old-{i}", "w") as file:
            file.write(path)
        run = lambda *args: subprocess.run([BATON, *args, "--json"], env={**os.environ, "BATON_HOME": self.c.dir + "/users/s0"}, check=True, capture_output=True).stdout
        run("cancel", json.loads(run("send", path, "--to", "p0,p7", "--copies", "1"))["delivery"])

    def main(self):
        together(*[lambda first=first: [self.age(i) for i in range(first, self.o.backlog, 5)] for first in range(5)])
        faults = self.nemesis.threads()
        if self.o.old:
            faults.append(threading.Thread(target=self.c.upgrade, args=(self.o, self.stop)))
        for thread in faults:
            thread.start()
        for user in WATCHERS:  # the first look, before which nothing is owed
            self.watch(user, once=True)
        threading.Timer(self.o.seconds, self.stop.set).start()
        threading.Thread(target=self.keep_sampling, daemon=True).start()
        together(*[lambda: self.repeat(self.tell_story)] * self.o.workers, lambda: self.repeat(self.list_once, 1.5),
                 lambda: self.repeat(lambda: self.history.log("load", load=os.getloadavg()[0]), 5),
                 *[lambda s=s: self.repeat(lambda: self.depute(s), 5) for s in SENDERS if self.o.deputies], *[lambda: self.repeat(self.compare, 1)] * self.o.fresh,
                 *[lambda u=u: self.repeat(lambda: self.watch(u)) for u in WATCHERS], lambda: [t.join() for t in faults] and self.history.log("healed"))
        time.sleep(self.o.settle)
        self.c.sample()
        self.history.log("settled")
        together(*[lambda u=u: self.watch(u, once=True) for u in WATCHERS])
        for refused in False, True:  # those need the others' room
            stories = [s for s in self.stories if (isinstance(s, Rush) and not s.id) == refused]
            together(*[lambda i=i: [s.finish() for s in stories[i::6]] for i in range(6)])
        for user in SENDERS + LIMITED * bool(self.o.quota) + PEOPLE + WATCHERS + ["stranger"]:
            self.run(user, ["sent" if user in SENDERS + LIMITED else "inbox", "--timeout", "60s"], final=True)
        if self.o.linger:  # until the last lease has run out
            time.sleep(max(2700 / self.o.scale, 15) + 10)
            together(*[lambda i=i: [s.run(s.sender, ["status", s.id], final=True) for s in self.stories[i::6] if s.id] for i in range(6)])
        for user in WATCHERS:
            self.log_hooks(f"{self.root}/{user}.hooks", user=user)
        time.sleep(5)
        self.ended.set()
        self.c.sample()
        leaks = subprocess.run(["grep", "-rlF", MARK.decode(), *[path for n in self.c.nodes for path in (n.dir, n.logfile)]], capture_output=True, text=True).stdout
        self.history.log("end", leaks=leaks.split(), ways=[way for relay in self.c.relays + self.c.gone for way in made_way(relay)])


class Story:
    """One package, and all that its sender and recipients do with it."""
    bucket_share = 0

    def __init__(self, driver, plot, **more):
        self.d, self.plot, self.n = driver, plot, next(driver.numbers)
        self.dir, self.name = f"{driver.root}/story-{self.n}", f"pkg-{MARK.decode()}-{self.n}"
        self.sender, self.id, self.links, self.over = choice(SENDERS), None, {}, threading.Event()
        self.patience = float("inf")  # until when `status --wait` may run
        self.spare = random.sample(PEOPLE, len(PEOPLE))
        self.people, self.teams = [self.spare.pop() for _ in range(choice([1, 1, 2, 3]))], {}
        self.page, self.buckets = None, {}  # the page of the link L; whether each user receives into the bucket
        self.locks, self.houses = {}, {}  # by a link's name: its passphrase, and the home that has used it
        facts = self.prepare(driver, plot, **more)
        self.files = f"{self.dir}/{self.name}"
        driver.history.log("story", story=self.n, plot=plot, sender=self.sender, people=self.people, teams=self.teams, terms=self.terms,
                           tree=tree(self.files), bytes=self.bytes, **facts)
        driver.stories.append(self)

    @staticmethod
    def link_terms():
        """Returns random protections for a link, as facts and as flags."""
        locked, lapse = chance() < 0.5, choice([0, 0, 1, 2, 4, 3600])
        return {"locked": locked, "lapse": lapse}, ["--link-passphrase"] * locked + ["--link-expires", f"{lapse}s"] * bool(lapse)

    def prepare(self, driver, plot):
        size = {"big": choice([30, 80, 200, 700]) * 10**6, "rush": choice([2, 2, 4, 7]) * 10**6, "early": 10**6, "halt": 2 * 10**6, "brief": 10**6, "lease": 3 * 10**6, "park": choice([10**4, 10**6, 3 * 10**6]), "split": 100, "contest": 100, "huge": 1150 * 10**6, "ruin": choice([10**4, 10**6, 8 * 10**6])}.get(plot) or choice([100, 10**4, 10**5, 10**5, 10**6] + [6 * 10**6] * (plot == "life"))
        size = (size if plot == "huge" else min(size, driver.o.largest * 10**6)) + 2 * self.n * (plot == "early")  # by which `sent` tells it
        self.bytes = size // 2 * 2 + 50 + 3 * len(MARK)
        self.span = 0.15 + size / 10**8
        os.makedirs(f"{self.dir}/{self.name}/sub")
        for name, length in ("a.bin", size // 2), ("sub/b.txt", 50), ("sub/c.bin", size // 2):
            with open(f"{self.dir}/{self.name}/{name}", "wb") as file:
                file.write(MARK)
                for at in range(0, length, 1 << 24):
                    file.write(os.urandom(min(1 << 24, length - at)))
        self.terms = {"keep": choice([0, 0, 0, 1, 2] if plot == "race" else [0, 2, 5, 3600]), "expires": 0, "copies": 3, "regions": []}
        links = []
        if plot in ("life", "race", "early"):
            self.terms["expires"] = choice([0, 0, 0, 0, 1, 3, 8])
            if chance() < 0.3:
                self.teams["T"] = [self.spare.pop(), self.spare.pop()]
            if plot != "early" and chance() < driver.o.browsers:
                links, self.page, self.terms["keep"] = ["L"], driver.c.page, 86400
            elif chance() < 0.3:
                links = ["L"]
            if chance() < 0.25:
                self.people.append(choice(WATCHERS))
        if plot == "early":
            self.span = 3
        if plot == "huge":  # two stripes, in under 6 GB of disk
            self.people, self.terms["copies"], self.span = self.people[:1], 2, 8
        if plot == "brief":
            self.terms["keep"] = 0
        if plot == "split":
            self.people, self.terms["keep"] = self.people[:choice([1, 2])], 1
        if plot in ("life", "early"):
            self.terms["copies"] = choice([3, 3, 3, 4])
            if chance() < 0.25 and not driver.o.outbound and driver.o.relays >= 9:
                self.terms.update(regions=[REGIONS[0], choice(REGIONS[1:])] if self.page else random.sample(REGIONS, 2), copies=3)  # its gateway is in the first
        source, self.bucket_share = f"{self.dir}/{self.name}", driver.o.buckets * (plot in ("life", "race"))
        if chance() < self.bucket_share:
            source = driver.bucket.store(source, f"story-{self.n}/{self.name}")
        self.args = ["send", source, "--to", ",".join(self.people), "--title", MARK.decode(), "--copies", str(self.terms["copies"]),
                     "--keep", f"{self.terms['keep']}s", "--expires", f"{self.terms['expires']}s"]
        self.args += ["--to-any", "T=" + ",".join(self.teams["T"])] if self.teams else []
        protections, flags = self.link_terms()
        self.args += ["--to-link", "L", *flags] + ["--browser"] * bool(self.page) if links else []
        self.args += ["--regions", ",".join(self.terms["regions"])] if self.terms["regions"] else []
        self.args += ["--limit", "500kB"] * (plot == "early")
        return {"links": links, "page": self.page, **protections}

    def run(self, user, args, **more):
        return self.d.run(user, args, story=self.n, delivery=more.pop("delivery", self.id), direct=bool(self.terms["regions"]), **more)

    def manager(self):
        """Returns the sender, or someone who is, was or will be its deputy."""
        return choice(DEPUTIES) if chance() < self.d.o.deputies else self.sender

    def send(self, harm, more=(), **facts):
        for left in reversed(range(8)):  # the last run is never killed
            op = self.run(self.sender, [*self.args, *more], harm=harm * bool(left), span=self.span, delivery=None, after=lambda op: self.d.c.sample() and None, **facts)
            if op["rc"] == 0 and op["out"]:
                return op["out"][-1]
            if op["rc"] not in (-9, -2, -15, 130):
                break
        return None

    def readers(self):
        return self.people + [m for team in self.teams.values() for m in team]

    def receive(self, user, link=None, harm=0.3, only=None, timeout=None, **facts):
        out, look = f"{self.dir}/in-{user}", tree
        facts["browser"] = bool(self.page) and user.endswith("-L-0")  # and its rival has the program
        facts["bucket"] = not facts["browser"] and self.buckets.setdefault(user, chance() < self.bucket_share)
        if facts["bucket"]:
            out, look = f"s3://rig/story-{self.n}/in-{user}", self.d.bucket.tree
        args = ["receive", *self.address(link), "--out", out] + ["--only", only] * bool(only) + ["--timeout", timeout] * bool(timeout)
        args += ["--limit", "400kB"] * (10**5 < self.bytes < 2 * 10**6 and not timeout and chance() < 0.4)  # slow enough for a lease
        for _ in range(6):
            op = self.run(user, args, harm=harm, span=self.span, link=link, only=only, after=lambda op: {"tree": look(f"{out}/{self.name}")}, **facts)
            if op["rc"] not in (-9, -2, -15, 130):
                break
        return op

    def address(self, link, phrase="right"):
        """Returns the arguments that name the delivery: its id, or a link with the right passphrase, a wrong one or none."""
        if link not in self.links:
            return [self.id]
        if not self.locks.get(link) or phrase == "none":
            return [self.links[link]]
        path, text = f"{self.dir}/{next(self.d.numbers)}.phrase", self.locks[link]
        with open(path, "w") as file:
            file.write(choice([text, text.upper(), text.replace("-", "")]) if phrase == "right" else "23"[text[0] == "2"] + text[1:])
        return [self.links[link], "--link-passphrase-file", path]

    def peek(self, link):
        """Someone who never uses the link looks at it, or tries it without its passphrase."""
        phrase = choice(["right", "wrong", "none"]) if self.locks.get(link) else "right"
        verb = choice([["show"], ["receive", "--out", f"{self.dir}/in-peeker"]]) if phrase != "right" else ["show"]
        self.run(f"guest-{self.n}-peeker", [*verb, *self.address(link, phrase)], cmd="peek", link=link, phrase=phrase, after=lambda op: {"tree": tree(f"{self.dir}/in-peeker")})

    def recipient(self, user, link=None, delay=1.0):
        if user in WATCHERS or chance() < 0.1:
            return
        time.sleep(uniform(0, delay))
        if link in self.links and chance() < 0.6:
            self.peek(link)
        if chance() < 0.2 and self.plot != "series":
            self.receive(user, link, only=choice(["*.txt", "a.bin"]))
        if not link and self.plot == "race" and chance() < 0.15:  # two receives with one key
            out = f"{self.dir}/twin-{user}"
            twin = lambda: self.run(user, ["receive", self.id, "--out", out, "--limit", "400kB"], link=None, only=None, twin=True, after=lambda op: {"tree": tree(f"{out}/{self.name}")})
            together(twin, lambda: self.receive(user))
        elif self.receive(user, link)["rc"] == 0:
            self.look(user)

    def look(self, user=None):
        user = user or choice([self.sender, self.manager()] + self.readers() * 2 + ["stranger"] * (chance() < 0.1))
        way = choice(["status"] * 4 + ["node"] * 3 + ["proof", "report", "custody", "log", "log"])
        if way in ("status", "custody", "log"):
            self.run(user, [way, self.id], harm=0.05, span=0.04, after=lambda op: way == "custody" and self.d.c.sample() and None)
        elif way == "node":
            self.run(user, ["status", self.id, "--node", choice(self.d.c.records).addr], harm=0.05, span=0.04)
        else:
            getattr(self, way)(user)

    def proof(self, user, files=False):
        path = f"{self.dir}/{next(self.d.numbers)}.proof"
        saved = self.run(user, ["proof", self.id, "--out", path] + ["--with-files"] * files)
        if saved["rc"] != 0:
            return
        verify = ["verify", path, "--network", self.d.c.network] + ["--files", f"{self.dir}/{self.name}"] * files
        self.run("stranger", verify, of=saved["n"])
        if files:
            open(f"{self.dir}/{self.name}/extra", "w").close()
            self.run("stranger", verify, spoiled="files")
            os.remove(f"{self.dir}/{self.name}/extra")
        if chance() < 0.3:
            data = bytearray(open(path, "rb").read())
            data[at := random.randrange(len(data))] ^= 1 << random.randrange(8)
            open(path, "wb").write(data)
            self.run("stranger", verify[:4], spoiled=f"byte {at} of {len(data)}")
        os.remove(path)

    def report(self, user):
        path = f"{self.dir}/{next(self.d.numbers)}"
        self.run(user, ["report", self.id, "--out", path + ".html"], after=lambda op: op["rc"] == 0 and {"csv": open(path + ".csv", encoding="utf-8-sig").read()})
        for file in glob.glob(path + ".*"):
            os.remove(file)

    def edit(self, delay, what=None):
        """Makes one random edit, after which anyone who was added receives."""
        time.sleep(uniform(0, delay))
        what = what or choice(["add"] * 3 + ["revoke"] * 3 + ["readd"] * 2 + ["keep"] * 2 + ["expires"] * 2 + ["link", "cancel"] + ["widen"] * 3 * bool(self.terms["regions"]))
        args, facts, comers = None, {}, []
        if what == "add" and self.spare:
            self.people.append(who := self.spare.pop())
            args, facts, comers = ["add", "--to", who], {"who": [who]}, [(who, None)]
        elif what == "readd" and self.people:
            who = choice(self.people)
            args, facts, comers = ["add", "--to", who], {"who": [who]}, [(who, None)] * (chance() < 0.5)
        elif what == "link":
            name, (protections, flags) = f"L{next(self.d.numbers)}", self.link_terms()
            args, facts, comers = ["add", "--to-link", name, *flags], {"who": [name], **protections}, [(f"guest-{self.n}-{name}-{i}", name) for i in range(choice([1, 2]))]
        elif what == "revoke":
            who = choice(self.readers() + list(self.teams) + list(self.links | self.houses) or ["p0"])
            args, facts = ["revoke", "--to", who], {"who": self.teams.get(who, [who])}
        elif what in ("keep", "expires"):  # the fraction tells edits apart
            value = choice([0, 1, 3, 3600]) * 1000 + random.randrange(1, 999) if chance() < 0.8 else 0
            args, facts = ["expire", "--" + what, f"{value}ms"], {what: value / 1000}
        elif what == "widen":
            args, facts = ["widen", "--regions", ",".join(REGIONS)], {"regions": REGIONS}
        elif what == "cancel":
            args = ["cancel"]
        if args:
            op = self.run(self.manager(), [args[0], self.id, *args[1:]], harm=0.25, span=0.06, **facts)
            if op["rc"] == 0:
                self.note_links(op["out"][-1])
                together(*[lambda c=c: self.recipient(*c, delay=2) for c in comers])

    def note_links(self, result):
        self.locks.update({link["name"]: link.get("passphrase") for link in result.get("links") or []})
        self.links.update({link["name"]: link["link"] for link in result.get("links") or []})

    def poll(self, pause):
        while not self.over.wait(uniform(0, pause)):
            self.look()

    def wait(self):
        log = f"{self.dir}/wait.hooks"
        for last in False, True:
            end = time.time() + uniform(0, 3)
            op = self.d.hooked(self.sender, ["status", self.id, "--wait"], log, story=self.n, delivery=self.id,
                               until=lambda: time.time() > (self.patience if last else min(end, self.patience)))
            if op["rc"] in (0, 1, 3):
                break
        self.d.log_hooks(log, user=self.sender)

    def rerun(self, delay):
        time.sleep(uniform(0, delay))
        self.send(0.2, ["--timeout", "30s"])

    def play(self):
        if self.plot == "early":  # all that is done to a delivery begins during its upload
            sending = threading.Thread(target=lambda: self.note_links(self.send(0.5) or {}))
            sending.start()
            while sending.is_alive() and not self.id:
                listed = self.run(self.sender, ["sent"])["out"]
                self.id = next((line["delivery"] for line in listed if line.get("bytes") == self.bytes), None)
            if self.id:
                self.d.history.log("offered", story=self.n, delivery=self.id)
                self.follow(2.5, sending.join)
        elif self.plot == "halt":
            self.halt()
        elif sent := self.send({"split": 0, "huge": 0.7}.get(self.plot, 0.35)):
            self.id = sent["delivery"]
            self.note_links(sent)
            if self.plot in ("ruin", "split", "contest", "huge", "park", "lease", "brief"):
                return getattr(self, self.plot)()
            self.follow({"race": 0.4, "life": 4, "big": 6}[self.plot])

    def park(self):
        """Leaves the delivery for the end of the run, in some with a receive that was killed half way."""
        if chance() < 0.4:
            out, end = f"{self.dir}/in-{self.people[0]}", time.time() + uniform(0.3, 1.5)
            self.run(self.people[0], ["receive", self.id, "--out", out, "--limit", "1MB"], link=None, only=None, until=lambda: time.time() > end,
                     after=lambda op: {"tree": tree(f"{out}/{self.name}")})
        time.sleep(uniform(0, 2))

    def lease(self):
        """One download takes longer than a lease is held. Meanwhile the others sign, and the terms run out."""
        slow, out, length = self.people[0], f"{self.dir}/slow", max(2700 / self.d.o.scale, 15) * uniform(1.1, 1.6)
        def rush():
            while not self.over.wait(0.5) and not any(line["state"] == "receiving" for s in self.run(slow, ["status", self.id])["out"] for line in s["recipients"]):
                pass
            term = choice(["keep", "expires"])
            self.run(self.sender, ["expire", self.id, "--" + term, "1ms"], **{term: 0.001})
            together(*[lambda u=u: self.receive(u) for u in self.people[chance() < 0.5:]])
        download = lambda: self.run(slow, ["receive", self.id, "--out", out, "--limit", f"{self.bytes / length / 1000:.0f}kB"], link=None, only=None, twin=True, leased=True,
                                    after=lambda op: {"tree": tree(f"{out}/{self.name}")})
        together(lambda: (download(), self.over.set()), rush, lambda: self.poll(6))

    def brief(self):
        """With `--keep 0`, all sign. Before that, one download may be killed once it shows on record. Then the sender looks until the data is gone."""
        first, shown = self.people[0], threading.Event()
        def spot():
            while not shown.wait(0.1) and not self.over.is_set():
                if any(line["percent"] for s in self.run(first, ["status", self.id])["out"] for line in s["recipients"]):
                    shown.set()
        if chance() < 0.4:
            out = f"{self.dir}/{choice(['in', 'twin'])}-{first}"  # it is resumed, or left
            together(spot, lambda: (self.run(first, ["receive", self.id, "--out", out, "--limit", "100kB"], link=None, only=None, until=shown.is_set,
                                             after=lambda op: {"tree": tree(f"{out}/{self.name}")}), self.over.set()))
        elif chance() < 0.4:
            self.receive(first, harm=0, only="a.bin")
        together(*[lambda u=u: self.receive(u, harm=0) for u in self.people])
        for pause in 0, 1, 3:
            time.sleep(pause)
            self.run(self.sender, ["status", self.id])
        def follow():
            while not self.d.stop.wait(1.5) and not any(s["released"] for s in self.run(self.sender, ["status", self.id])["out"]):
                pass
        threading.Thread(target=follow).start()

    def halt(self):
        """Kills a send half way, and leaves it for the end of the run."""
        end = time.time() + uniform(0.5, 3)
        op = self.run(self.sender, [*self.args, "--limit", "500kB"], delivery=None, until=lambda: time.time() > end, after=lambda op: self.d.c.sample() and None)
        self.halted = True

    def huge(self):
        self.rerun(0)
        together(lambda: (self.receive(self.people[0], harm=0.7), self.over.set()), lambda: self.poll(2))
        self.finish()
        time.sleep(10)

    def split(self):
        """Edits as the time to keep runs out, so that the nodes' votes may split."""
        together(*[lambda u=u: self.receive(u, harm=0) for u in self.people])
        time.sleep(0.7)
        together(*[lambda: self.edit(0.4)] * choice([1, 2, 2, 3]), lambda: (time.sleep(uniform(0.1, 0.4)), self.look()))
        self.look(self.sender)
        if chance() < 0.3:
            self.edit(0)

    def contest(self):
        """The sender and its deputies undo each other's edits, one after another."""
        self.people = self.people[:1]
        for _ in range(6):
            self.edit(0, choice(["revoke", "readd", "keep"]))
        self.look(self.sender)

    def follow(self, delay, sending=None):
        jobs = [lambda u=u: self.recipient(u, delay=delay) for u in self.readers()]
        jobs += [lambda i=i: self.recipient(f"guest-{self.n}-L-{i}", "L", delay) for i in range(choice([1, 2])) if "L" in self.links]
        jobs += [lambda: self.edit(delay * 1.3 + self.terms["keep"] % 100)] * choice([0, 1, 2, 3, 4])
        jobs += [sending] if sending else [lambda: self.rerun(delay)] * (chance() < self.d.o.reruns)
        watching = [lambda: self.poll(delay / 3)] * 2 + [self.wait] * (chance() < 0.4)
        together(lambda: (together(*jobs), time.sleep(0.7), self.conclude()), *watching)
        if self.plot == "big":
            self.finish()

    def conclude(self):
        self.over.set()
        released = any(line["released"] for line in self.run(self.sender, ["status", self.id])["out"])
        self.patience = time.time() + 60 * released

    def spoil(self):
        """Spoils or deletes every copy, or all but one copy of each lot. Returns the files that it has spared."""
        how, whole, spared = choice(["delete", "spoil", "mixed"]), chance() < 0.6, {}
        self.d.history.log("ruin", delivery=self.id, how=how, whole=whole)
        files = self.d.c.lot_files(self.id)
        for path in random.sample(files, len(files)):
            lot = os.path.basename(path).split("-")[1]
            if not whole and lot not in spared:
                spared[lot] = path
                continue
            try:
                if how == "delete" or how == "mixed" and chance() < 0.5:
                    os.remove(path)
                else:
                    with open(path, "r+b") as file:
                        file.seek(4096)
                        file.write(os.urandom(os.path.getsize(path) - 4096))
            except FileNotFoundError:
                pass
        return list(spared.values())

    def ruin(self):
        """Ruins the delivery. Then receives, sends again, and receives."""
        whole = not self.spoil()
        self.run(self.sender, ["custody", self.id], ruined=whole)
        self.receive(self.people[0], harm=0, timeout="15s", ruined=whole)
        self.look(self.sender)
        together(self.resend, *[lambda u=u: self.receive(u, harm=0, timeout="45s", ruined=whole) for u in self.people[1:2]])

    def resend(self):
        time.sleep(uniform(0, 8))
        again = self.send(0)
        if again and again["delivery"] == self.id:
            self.d.history.log("resent", delivery=self.id, safe=again["safe"])
            self.receive(self.people[0], harm=0, timeout="40s")

    def finish(self):
        """With the faults over, all who are owed the package receive it, and each node is asked for the record."""
        if self.plot == "halt" and (sent := self.send(0)):
            self.id = sent["delivery"]
        if not self.id or not os.path.isdir(self.dir):
            return
        large = self.plot in ("big", "huge")  # ended at once, to free its space
        final = not large
        status = self.run(self.sender, ["status", self.id], final=final)
        for line in status["out"][-1]["recipients"] if status["rc"] == 0 and not status["out"][-1]["released"] else []:
            if line.get("link") and not line.get("owner") and line["standing"] != "revoked" and line["name"] in self.links:
                self.receive(f"guest-{self.n}-{line['name']}-0", line["name"], harm=0, timeout="60s", final=final)
            for member in line.get("team", [line]):
                if member["standing"] not in ("complete", "revoked") and line["standing"] != "complete" and not line.get("link") and member.get("name") in PEOPLE:
                    self.receive(member["name"], harm=0, timeout="60s", final=final)
            if "team" in line and line["standing"] not in ("complete", "revoked") and line["name"] in [*self.houses, "requesters"]:
                self.receive(self.houses.get(line["name"]) or self.readers()[0], line["name"] if self.houses else None, harm=0, timeout="60s", final=final)
        for node in random.sample(self.d.c.records, 2):
            self.run(self.sender, ["status", self.id, "--node", node.addr], final=final)
        self.run(self.sender, ["log", self.id], final=final)
        if chance() < 0.3:
            self.proof(self.sender, files=True)
        if large or self.plot == "rush" or chance() < 0.5:
            self.run(self.sender, ["cancel", self.id])
        shutil.rmtree(self.dir)


class Rush(Story):
    """A send to a network that is full, or by a user whose quota is. It gives up and tries again. Its recipients come late."""

    def prepare(self, driver, plot, late=40):
        self.sender, self.late = choice(SENDERS + LIMITED * 2 * bool(driver.o.quota)), late
        facts = super().prepare(driver, plot)
        self.terms["keep"] = self.terms["keep"] % 100
        self.args[self.args.index("--keep") + 1] = f"{self.terms['keep']}s"
        self.args.append("--progress-json")
        return facts

    def play(self):
        while not self.d.stop.is_set():
            if sent := self.send(0.2, ["--timeout", choice(["4s", "8s", "20s"])]):
                self.id = sent["delivery"]
                return threading.Thread(target=self.later).start()

    def later(self):
        if not self.d.stop.wait(uniform(0, self.late)):
            together(*[lambda u=u: self.receive(u, harm=0.1) for u in self.people])
            self.look(self.sender)

    def finish(self):
        if not self.id and (sent := self.send(0, last=True)):
            self.id = sent["delivery"]
        super().finish()


class Version(Story):
    """One version of a package. The versions share their source folder, and each recipient's destination."""

    def prepare(self, driver, plot, earlier=None, plain=False):
        self.earlier, self.span = earlier, 0.4
        if not earlier:
            self.shared, self.depth = f"{driver.root}/series-{self.n}", 1
            self.terms = {"keep": choice([0, 0, 2, 3600]), "expires": choice([0, 0, 0, 4, 10]), "copies": 3, "regions": []}
            self.teams = {"T": [self.spare.pop(), self.spare.pop()]} if chance() < 0.3 else {}
            (facts, flags), links = self.link_terms(), ["L"] * (chance() < 0.4)
            flags = ["--to-link", "L", *flags] * len(links) + ["--to-any", "T=" + ",".join(self.teams.get("T", []))] * len(self.teams)
            flags += ["--to", ",".join(self.people), "--title", MARK.decode(), "--keep", f"{self.terms['keep']}s", "--expires", f"{self.terms['expires']}s"]
            os.makedirs(f"{self.shared}/{self.name}/sub")
            changes = {"a.bin": 2_200_000, "sub/b.txt": 50, "sub/c.bin": 1_200_000, "sub/d.bin": 300_000} | {f"sub/cut-in-{depth}": 50 for depth in (2, 3, 4)}
        else:
            self.shared, self.name, self.sender, self.terms, self.depth = earlier.shared, earlier.name, earlier.sender, earlier.terms, earlier.depth + 1
            facts, links = {"replaces": earlier.id, "inherits": plain or chance() < 0.7, "changes_only": not plain and chance() < 0.15}, []
            self.people = [] if facts["inherits"] else list({*earlier.people[:2], self.people[0]})
            flags = ["--replaces", earlier.id] + ["--to", ",".join(self.people)] * bool(self.people) + ["--changes-only"] * facts["changes_only"] + ["--limit", "500kB"] * (not plain and chance() < 0.6)
            changes = dict(random.sample([("sub/b.txt", 50), ("sub/d.bin", choice([0, 300_000])), (f"new-{self.n}", choice([10, 600_000]))], 2)) | {f"sub/cut-in-{self.depth}": 0}
        for name, length in changes.items():  # never in place, since the story's own copy is made of hard links
            if os.path.exists(path := f"{self.shared}/{self.name}/{name}"):
                os.remove(path)
            if length:
                with open(path, "wb") as file:
                    file.write(MARK + os.urandom(length))
        shutil.copytree(f"{self.shared}/{self.name}", f"{self.dir}/{self.name}", copy_function=os.link)
        self.bytes = sum(os.path.getsize(f"{self.dir}/{self.name}/{name}") for name in tree(f"{self.dir}/{self.name}"))
        self.args = ["send", f"{self.shared}/{self.name}", *flags]
        return {"links": links, **facts}

    def receive(self, user, link=None, harm=0.3, only=None, timeout=None, **facts):
        """Updates the user's one folder for the series. If that is in use, or has a later version, it takes a new folder."""
        out = f"{self.shared}/in-{user}"
        folder = FOLDERS.setdefault(out, {"lock": threading.Lock(), "depth": 0})
        if chance() < 0.25 or os.path.isdir(f"{self.dir}/in-{user}") or not folder["lock"].acquire(blocking=False):
            op = super().receive(user, link, harm, only, timeout, **facts)
        elif folder["depth"] >= self.depth:
            folder["lock"].release()
            op = super().receive(user, link, harm, only, timeout, **facts)
        else:
            before = tree(f"{out}/{self.name}")
            args = ["receive", *self.address(link), "--out", out, "--overwrite"] + ["--timeout", timeout] * bool(timeout) + ["--limit", "1500kB"] * (chance() < 0.3)
            planned = lambda: next((name for name in ("plan", "moved", "done") for folder in (out, f"{out}/{self.name}") if glob.glob(f"{folder}/.baton-*/{name}")), False)  # its three names, in turn
            kept = lambda: {name: sum for name, sum in (tree(out) or {}).items() if name.startswith("baton-old-files-")}
            aside = lambda: [sum for name, sum in (tree(out) or {}).items() if ".partial/aside/" in name]
            kept_before = kept()
            found = lambda op: {"kept_before": kept_before, "kept": kept(), "tree": tree(f"{out}/{self.name}"), "planned": planned(), "aside": aside()}
            for left in reversed(range(6)):  # the last run is never killed
                aim = {"until": planned, "poll": 0.0005} if before and harm and left and chance() < 0.4 else {"harm": harm * bool(left)}
                op = self.run(user, args, span=self.span, link=link, only=None, before=before, aside_before=aside(), resumes=planned(), after=found, **aim, **facts)
                if op["rc"] not in KILLED:
                    break
            folder["depth"] = self.depth
            folder["lock"].release()
        if link and op["rc"] == 0:
            self.houses[link] = user
        return op

    def play(self, sent=None):
        if not (sent := sent or self.send(0.2)):
            return
        self.id = sent["delivery"]
        self.note_links(sent)
        jobs = [lambda: self.follow(choice([0.5, 4]))] + [self.correct] * (self.depth < choice([2, 3, 4]))
        if self.earlier:  # whom it has inherited
            lines = [line for s in self.run(self.sender, ["status", self.id, "--timeout", "60s"])["out"] for line in s["recipients"]]
            self.people = [line["name"] for line in lines if line["name"] in PEOPLE]
            self.teams = {"T": [m["name"] for m in line["team"]] for line in lines if line["name"] == "T"}
            self.houses = {line["name"]: self.earlier.houses[line["name"]] for line in lines if "team" in line and line["name"] in self.earlier.houses}
            self.spare = [who for who in random.sample(PEOPLE, len(PEOPLE)) if who not in self.readers()]
            jobs += [lambda h=h: self.recipient(h[1], h[0], 3) for h in self.houses.items()]
        together(*jobs)

    def correct(self):
        """Sends the next version, while this one is edited, cancelled or made to expire, and its recipients wait for the new one."""
        time.sleep(uniform(0, 3))
        new, sent = Version(self.d, "series", earlier=self), []
        kinds = ["revoke"] * 4 + ["cancel", "expires", "keep", "readd", "add"]
        together(lambda: sent.append(new.send(0.35)), *[lambda: self.edit(choice([0.3, 2.5]), choice(kinds))] * choice([0, 1, 2, 3]), *[lambda: new.spy(sent)] * (chance() < 0.4))
        if sent and sent[0]:
            together(lambda: new.play(sent[0]), *[lambda: self.edit(3, choice(["cancel", "expires", "revoke"]))] * choice([0, 1, 2]))

    def spy(self, sent):
        """Finds the version during its upload. Its recipients then look at it, and some wait for it."""
        while not sent and not self.id and not self.d.stop.wait(uniform(0, 0.6)):
            self.id = next((line["delivery"] for line in self.d.run(self.sender, ["sent"])["out"] if line.get("replaces") == self.earlier.id), None) or self.id
        if self.id and not sent:
            self.d.history.log("offered", story=self.n, delivery=self.id)
            together(*[lambda u=u: (self.look(u), self.receive(u, timeout="20s")) for u in self.earlier.readers() if chance() < 0.7])

    def rerun(self, delay):
        """The source may hold the next version by now."""


FOLDERS = {}


class Rotten(Version):
    """A correction of a version that was just ruined. Right after its handoff, the copies that were spared go too."""

    def play(self):
        if not (sent := self.send(0)):
            return
        self.id = sent["delivery"]
        spared = self.spoil()
        new = Version(self.d, "series", earlier=self)
        sent = new.send(0.2)
        self.run(self.sender, ["cancel", self.id])
        if sent:
            for path in spared:
                if os.path.exists(path):
                    os.remove(path)
            new.depth = 9  # the last
            new.play(sent)


class Loan(Version):
    """The lender is cancelled or expires. A newcomer then fetches the borrower, at once or on a lease, and both must go."""

    def play(self):
        if not (sent := self.send(0)):
            return
        self.id = sent["delivery"]
        new, sent = Version(self.d, "series", earlier=self), []
        end = lambda: self.run(self.sender, ["cancel", self.id]) if chance() < 0.5 else self.run(self.sender, ["expire", self.id, "--expires", "1ms"], expires=0.001)
        together(lambda: sent.append(new.send(0.2)), lambda: (time.sleep(uniform(0, 4)), end()))
        if sent[0]:
            new.id, new.people = sent[0]["delivery"], [self.spare.pop()]
            if new.run(self.sender, ["add", new.id, "--to", new.people[0]], who=list(new.people))["rc"] == 0:
                new.lease() if chance() < 0.4 else new.receive(new.people[0])
            new.run(self.sender, ["cancel", new.id])
        for pause in 1, 3, 6:
            time.sleep(pause)
            for version in (v for v in (new, self) if v.id):
                version.run(self.sender, ["status", version.id])


class Crossed(Version):
    """During a correction's upload a deputy revokes someone, and is removed, or the earlier version gets a longer term. Use it without --deputies."""
    turns = {sender: threading.Lock() for sender in SENDERS}

    def prepare(self, driver, plot):
        facts = super().prepare(driver, plot)
        self.args[self.args.index("--expires") + 1], self.terms["expires"] = "0s", 0
        return facts

    def play(self):
        with self.turns[self.sender]:
            self.d.run(self.sender, ["deputy", "add", "d0"])
            if not (sent := self.send(0)):
                return
            self.id, link, extra = sent["delivery"], f"L{next(self.d.numbers)}", self.spare.pop()
            self.note_links(sent)
            self.run("d0", ["add", self.id, "--to-link", link], who=[link], locked=False, lapse=0)
            self.run(self.sender, ["add", self.id, "--to", extra], who=[extra])
            new, sent = Version(self.d, "series", earlier=self, plain=True), []
            def cross():
                time.sleep(uniform(0.5, 2))
                self.run("d0", ["revoke", self.id, "--to", extra], who=[extra])
                if chance() < 0.6:
                    self.d.run(self.sender, ["deputy", "remove", "d0"])
                else:
                    self.edit(1.5, "keep")
            together(lambda: sent.append(new.send(0, ["--limit", "150kB"])), cross)
        if sent[0]:
            new.id = sent[0]["delivery"]
            new.note_links(sent[0])
            for way in "status", "log":
                new.run(self.sender, [way, new.id])


class Upload(Story):
    """What one house sends by an upload link."""

    def prepare(self, driver, plot, request):
        self.sender, self.people, self.teams, self.span = f"guest-{self.n}", [], {"requesters": request.team}, 1
        self.terms, self.bytes = {"keep": 86400, "expires": request.hold, "copies": 3, "regions": []}, choice([100, 400_000, 400_000, 900_000, 900_000, 1_000_001])
        os.makedirs(f"{self.dir}/{self.name}")
        with open(f"{self.dir}/{self.name}/a.bin", "wb") as file:
            file.write(MARK + os.urandom(self.bytes - len(MARK)))
        self.args = ["send", f"{self.dir}/{self.name}", "--request", request.link] + ["--limit", "500kB"] * (chance() < 0.5)
        if request.uploads and chance() < 0.4:  # the same house starts again with other files
            self.sender = request.uploads[0].sender
        return {"links": [], "request": request.name}

    def play(self):
        time.sleep(choice([0, 0, uniform(0, 3)]))
        if sent := self.send(0.35):
            self.id = sent["delivery"]
            cancel = lambda: (time.sleep(uniform(0, 2)), self.run(choice([self.sender] + self.readers()), ["cancel", self.id], harm=0.2, span=0.06))
            jobs = [lambda u=u: (time.sleep(uniform(0, 3)), self.receive(u)) for u in self.readers() if chance() < 0.6]
            together(lambda: (together(*jobs, *[cancel] * (chance() < 0.4), *[lambda: self.rerun(2)] * (chance() < 0.3)), self.conclude()), lambda: self.poll(1))


class Request:
    """An upload link, for which houses race while its maker may revoke it."""

    def __init__(self, driver, plot):
        self.d, self.name, self.team, self.hold, self.uploads = driver, f"U{next(driver.numbers)}", random.sample(PEOPLE, choice([1, 2, 3])), choice([3, 3600, 3600]), []

    def play(self):
        maker, lapse = self.team[0], choice([1, 2, 3600, 3600, 3600])
        args = ["request", self.name, "--max", "1MB", "--hold", f"{self.hold}s", "--expires", f"{lapse}s"] + ["--team", ",".join(self.team[1:])] * (len(self.team) > 1)
        while (op := self.d.run(maker, args, harm=0.2, span=0.05, request=self.name, lapse=lapse))["rc"] in KILLED:
            pass
        if op["rc"] != 0 or "link" not in op["out"][-1]:
            return
        self.link = op["out"][-1]["link"]
        for _ in range(choice([1, 2, 2, 3])):
            self.uploads.append(Upload(self.d, "request", request=self))
        revoke = lambda: (time.sleep(uniform(0, choice([0.3, 2.5]))), self.d.run(maker, ["request", "--revoke", self.name], harm=0.15, span=0.05, request=self.name))
        ask = lambda delay: (time.sleep(uniform(0, delay)), self.d.run(maker, ["requests"]))
        together(*[u.play for u in self.uploads], *[revoke] * (chance() < 0.45), lambda: ask(3))
        ask(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("out")
    for name, default in dict(seconds=120, workers=5, relays=9, outbound=0, records=5, scale=10, rest=3.0, settle=15, largest=200, clients=1, reruns=0.3, lag=0.3,
                              capacity=0, quota=0, churn=0.1, floor=2.2, uneven=0, fresh=0, memory=0, backlog=0, twins=0, clocks=0.0, deputies=0.0, frail=0.0, walled=0.0, browsers=0.0, buckets=0.0, linger=0, seed=0, old="", ended=3, late=0.35, stay=0, liars="", cheats="", faults="records,outage,jitter,relays", stories="life,life,race,race,race").items():
        parser.add_argument("--" + name, type=type(default), default=default, help=" ")
    options = parser.parse_args()
    if os.environ.get("RIG_INSIDE") != "1":  # all cuts stay in a network namespace of its own
        os.execvpe("unshare", ["unshare", "-n", "-m", "-p", "-f", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit $?', "-", sys.executable, *sys.argv], {**os.environ, "RIG_INSIDE": "1"})
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or the commands inherit that a shell ignores it
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    random.seed(options.seed or None)  # threads draw in any order, so a seed does not replay a run
    driver = Driver(options)
    try:
        driver.main()
    finally:
        driver.lag.kill()
        if driver.bucket:
            driver.bucket.server.kill()
            driver.bucket.server.wait()
        driver.c.close()
        for node in driver.c.nodes + driver.c.gone:
            shutil.copy(node.logfile, f"{options.out}/{node.name}.log")
        driver.c.unmount()
        shutil.rmtree(driver.root)


if __name__ == "__main__":
    main()
