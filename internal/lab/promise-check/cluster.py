"""A network of real processes, the faults that can be done to it, and the history file."""
import fcntl, hashlib, itertools, json, os, random, shutil, signal, struct, subprocess, threading, time, traceback

from volunteers import VolunteerFaults, make_uneven

BATON = os.environ.get("BATON", "baton")
REGIONS = ["americas", "europe", "asia"]  # `dev up` gives them to the relays in turn
NODE_GID, CLIENT_GID = 5000, 6000  # nft tells processes apart by their group
WALLED_GID = 6100  # commands of this group reach only the gateway
EMPTY_HANDED = ("discard", "garble", "hoard", "gulp", "boast", "replay")  # such a relay fails audits, so its files are no copies


def tree(path):
    """Returns the hash of each file below path, or None if nothing is there."""
    if not os.path.isdir(path):
        return None
    found = {}
    for folder, _, names in os.walk(path):
        for name in names:
            with open(f"{folder}/{name}", "rb") as file:
                found[os.path.relpath(f"{folder}/{name}", path)] = hashlib.file_digest(file, "sha1").hexdigest()[:12]
    return found


def together(*jobs):
    def guarded(job):
        try:
            job()
        except Exception:
            traceback.print_exc()
    threads = [threading.Thread(target=guarded, args=(job,)) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class History:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def log(self, kind, **fields):
        line = json.dumps({"kind": kind, "t": time.time(), **fields})
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Disk:
    """A file system of its own, whose power can be cut. Its image is in memory, and ends with the rig's namespaces."""
    SHUTDOWN, NO_FLUSH = 0x8004587D, 2

    def __init__(self, path, images):
        self.path, self.image = path, f"{images}/{hashlib.sha1(path.encode()).hexdigest()}"
        with open(self.image, "w") as image:
            image.truncate(600 << 20)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=8", self.image], check=True)
        os.makedirs(path, exist_ok=True)
        os.rename(path, path + ".before")
        os.mkdir(path)
        self.mount()
        os.rmdir(path + "/lost+found")
        subprocess.run(["cp", "-a", path + ".before/.", path], check=True)
        shutil.rmtree(path + ".before")
        self.sync()

    def mount(self):  # nothing reaches the disk unless a program syncs it
        subprocess.run(["mount", "-o", "loop,discard,commit=600,noauto_da_alloc", self.image, self.path], check=True)

    def sync(self):
        subprocess.run(["sync", "-f", self.path], check=True)

    def cut(self):
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, self.SHUTDOWN, struct.pack("I", self.NO_FLUSH))
        os.close(folder)

    def unmount(self):
        for _ in range(300):
            if subprocess.run(["umount", self.path], capture_output=True).returncode == 0:
                return
            time.sleep(0.1)
        raise OSError(f"{self.path} stays busy")

    def restore(self):
        self.unmount()
        self.mount()

    def remove(self):
        self.unmount()
        os.remove(self.image)


class Machine:
    """A user's computer. A power cut kills its commands, and loses what they have not synced."""

    def __init__(self, name, folders, cluster):
        self.name, self.history, self.lock, self.running = name, cluster.history, threading.RLock(), {}
        self.disks = [Disk(folder, cluster.images) for folder in folders]

    def cut(self):
        with self.lock:
            running = {process: op for process, op in list(self.running.items()) if process.poll() is None}
            for process in running:
                process.send_signal(signal.SIGSTOP)
            for disk in self.disks:
                disk.cut()
            for process, op in running.items():
                op.update(signal=9, signalled=time.time(), power=True)
                process.kill()
            for disk in self.disks:
                disk.restore()
            self.history.log("user's power cut", user=self.name, killed=len(running))

    def cut_at(self, end, over):
        while time.time() < end and not over():
            time.sleep(0.005)
        self.cut()

    def remove(self):
        for disk in self.disks:
            disk.remove()


class Node:
    def __init__(self, described, gid, history):
        self.name, self.role, self.dir, self.addr = (described[k] for k in ("name", "role", "dir", "addr"))
        self.command, self.port, self.gid = described["command"], int(self.addr.split(":")[1]), gid
        self.history, self.process, self.busy, self.log_at = history, None, threading.Lock(), 0
        self.lie, self.disk, self.logfile, self.id = None, None, self.dir + ".log", described.get("id")

    def start(self, *more):
        with open(self.logfile, "a") as log:
            self.log_at = log.tell()
            self.process = subprocess.Popen([*self.command, *more], stdout=log, stderr=log, group=self.gid, env={**os.environ, "GOMAXPROCS": "2"})

    def stop(self, how=signal.SIGKILL):
        if self.process.poll() is not None:
            self.history.log("died", node=self.name, rc=self.process.returncode, log=self.log()[-1500:])
        self.process.send_signal(how)
        self.process.send_signal(signal.SIGCONT)
        self.process.wait()

    def log(self):
        with open(self.logfile, errors="replace") as log:
            log.seek(self.log_at)
            return log.read()

    def await_caught_up(self, limit=90):
        until = time.time() + limit
        while "caught up" not in self.log() and time.time() < until:
            time.sleep(0.1)


class Cluster:
    def __init__(self, root, options, users, history):
        self.root, self.dir, self.history = root, root + "/net", history
        self.users_program = first = options.old or BATON
        subprocess.run([first, "dev", "up", "--dir", self.dir, "--relays", str(options.relays), "--records", str(options.records),
                        "--outbound-only", str(options.outbound), "--time-scale", str(options.scale), "--users", ",".join(users)] + ["--capacity", f"{options.capacity}MB"] * bool(options.capacity) + ["--gateway", ":0"] * bool(options.walled),
                       check=True, stdout=subprocess.DEVNULL, env={**os.environ, "BATON_DEV_NO_PAGE": "" if options.browsers else "1"})
        described = json.load(open(self.dir + "/cluster.json"))
        subprocess.run([first, "dev", "down", "--dir", self.dir], check=True, stdout=subprocess.DEVNULL)
        self.network = described["network"]
        self.nodes = [Node(n, NODE_GID + i, history) for i, n in enumerate(described["nodes"])]
        self.records = [n for n in self.nodes if n.role == "record"]
        self.relays = [n for n in self.nodes if n.role == "relay"]
        self.gateways = [n for n in self.nodes if n.role == "gateway"]
        self.faulty = (len(self.records) - 1) // 3
        self.lots, self.sampling, self.options, self.gone, self.fullest = {}, threading.RLock(), options, [], 0
        self.regions, self.images = {r.name: REGIONS[i % 3] for i, r in enumerate(self.relays)}, root + "/images"
        self.machines, self.widest = {}, {}
        if options.uneven:
            make_uneven(first, self, options.uneven)
        os.mkdir(self.images)
        subprocess.run(["mount", "-t", "tmpfs", "images", self.images], check=True)
        for node in self.nodes if {"power", "mains"} & set(options.faults.split(",")) else []:
            node.disk = Disk(node.dir, self.images)
        for user in users if "homes" in options.faults.split(",") else []:
            if user != "stranger":
                self.machines[user] = Machine(user, [f"{self.dir}/users/{user}"], self)
        self.shared = list(self.machines.values())
        history.log("setup", options=vars(options), users={u["id"]: name for name, u in described["users"].items()},
                    regions=self.regions)
        nft("""table inet rig {
            set links { typeof meta skgid . tcp dport; }
            set groups { typeof meta skgid; }
            set ports { typeof tcp dport; }
            chain out { type filter hook output priority 0;
                meta skgid . tcp dport @links drop; meta skgid @groups drop; tcp dport @ports drop; tcp sport @ports drop
            }
        }\n""")
        for gateway in self.gateways:
            nft(f"add rule inet rig out meta skgid {WALLED_GID} tcp dport != {gateway.port} reject with tcp reset\n")
        self.page = described.get("page")
        if self.page:  # its server is the browsers' gateway
            self.gateways.append(Node(described["page_server"], NODE_GID - 1, history))
            self.nodes.append(self.gateways[-1])
        for node, lie in [*zip(self.records, filter(None, options.liars.split(","))), *zip(self.relays, filter(None, options.cheats.split(",")))]:
            node.lie = lie
            node.command = [os.environ.get("BATONLAB", "batonlab"), "lie", "node", lie, "--dir", node.dir]
        self.clocks = {}  # the words that go before a user's command
        if options.clocks:
            subprocess.run(["cc", "-O", "-o", skew := root + "/skew", os.path.dirname(os.path.abspath(__file__)) + "/skew.c"], check=True)
            wrong = lambda: [skew, str(random.choice([-1, 1]) * random.choice([40, 3600, 86400 * 3, 86400 * 20]))]
            self.clocks = {user: wrong() for user in users if random.random() < options.clocks}
            for node in self.records[:self.faulty]:
                node.command = wrong() + node.command
            history.log("clocks", offsets={who: int(words[1]) for who, words in [*self.clocks.items(), *((n.name, n.command) for n in self.records[:self.faulty])]})
        for node in self.nodes:
            node.start()
        self.records[-1].await_caught_up()
        time.sleep(3)

    def upgrade(self, options, stop):
        """Upgrades as the changelog says: record nodes one at a time, relays, users. The share --late of the relays follow the users; --stay never do."""
        def renew(node):
            with node.busy:
                began = time.time()
                node.stop(signal.SIGTERM)
                node.command = [BATON, *node.command[1:]]
                node.start()
                if node.role == "record":
                    node.await_caught_up()
                self.history.log("fault", fault="upgrade", node=node.name, t0=began, t1=time.time())
        zero, relays = time.time(), random.sample(self.relays, len(self.relays))
        at = lambda share: stop.wait(max(0, zero + share * options.seconds - time.time()))
        late = round(options.late * len(relays))
        for i, node in enumerate(self.records):
            at(0.2 + 0.2 * i / len(self.records))
            renew(node)
        for i, node in enumerate(relays[late:]):
            at(0.42 + 0.13 * i / len(relays[late:]))
            renew(node)
        at(0.58)
        self.users_program = BATON
        self.history.log("users upgraded")
        for i, node in enumerate(relays[options.stay:late]):
            at(0.85 + 0.12 * i / late)
            renew(node)

    def close(self):
        for node in self.nodes:
            node.stop()

    def unmount(self):
        for line in reversed(open("/proc/mounts").readlines()):
            if (line.split()[1] + "/").startswith(self.root + "/"):
                subprocess.run(["umount", "-l", line.split()[1]])

    def member(self, name, *flags):
        """Invites a user, who has the contacts of all others."""
        invite = json.loads(subprocess.run([BATON, "network", "invite", "--dir", self.dir, "--user", name, "--json", *flags], check=True, capture_output=True).stdout)["invite"]
        joined = subprocess.run([BATON, "join", invite, "--json"], env={**os.environ, "BATON_HOME": f"{self.dir}/users/{name}"}, check=True, capture_output=True)
        shutil.copy(f"{self.dir}/users/stranger/contacts.json", f"{self.dir}/users/{name}")
        self.history.log("invited", user=name, id=(id := json.loads(joined.stdout)["id"]))
        return id

    def sample(self):
        """Logs, for each delivery whose lot files have changed, which relay has which (as a bit mask)."""
        with self.sampling:
            now, sizes = {}, {}
            for relay in [r for r in self.relays if r.lie not in EMPTY_HANDED]:
                used = 0
                try:
                    names = os.listdir(relay.dir + "/store/lots")
                except FileNotFoundError:
                    continue
                for name in names:
                    if name.endswith(".lot"):
                        held = now.setdefault(name[:64], {})
                        held[relay.name] = held.get(relay.name, 0) | 1 << int(name.split("-")[1])
                        used += (size := int(name.split("-")[2]))
                        sizes[name[:64]] = max(size, sizes.get(name[:64], 0))
                if self.options.capacity and used > self.fullest:
                    self.fullest = used
                    self.history.log("fullest", node=relay.name, bytes=used)
            changed = {d: now.get(d, {}) for d in now.keys() | self.lots.keys() if now.get(d) != self.lots.get(d)}
            self.lots = now
            if changed:
                self.history.log("disk", changed=changed, sizes={d: sizes[d] for d in changed if d in sizes})
            for d, held in changed.items():
                self.widest[d] = max([self.widest.get(d, 0)] + [mask.bit_length() for mask in held.values()])
            return now

    def lot_files(self, delivery):
        return [f"{r.dir}/store/lots/{name}" for r in self.relays if os.path.isdir(r.dir + "/store/lots")
                for name in os.listdir(r.dir + "/store/lots") if name.startswith(delivery) and name.endswith(".lot")]

    def spared(self, relay):
        """Reports whether every lot that would go with relay's disk has a copy elsewhere."""
        liars = [r.name for r in self.relays if r.lie]
        for held in self.sample().values():
            elsewhere = 0
            for name, mask in held.items():
                elsewhere |= mask * (name != relay.name and name not in liars)
            if held.get(relay.name, 0) & ~elsewhere:
                return False
        return True


class Nemesis(VolunteerFaults):
    """Does faults until stop is set. Only one record node at a time has lost a disk, and only two relays are faulty at once."""

    def __init__(self, cluster, stop, kinds, rest):
        self.c, self.stop, self.kinds, self.rest = cluster, stop, kinds, rest
        self.disks, self.backups, self.ports = threading.Semaphore(1), {}, itertools.count(9101)

    def threads(self):
        c, plans = self.c, []
        if "records" in self.kinds:
            plans += [(c.records, ["kill", "term", "pause", "cut", "links", "backup", "old", "empty"], 1)] * c.faulty
        if "outage" in self.kinds:  # takes the quorum away now and then
            plans += [(c.records, ["kill", "pause", "cut", "links"], 6)]
        if "jitter" in self.kinds:
            plans += [(c.records, ["blink"], 0.03)] * 2
        if "relays" in self.kinds:
            plans += [(c.relays, ["kill", "term", "pause", "cut", "links", "backup", "old", "empty"], 1), (c.relays, ["kill", "pause", "cut"], 1)]
        if "gateway" in self.kinds and c.gateways:
            plans += [(c.gateways, ["kill", "term", "pause", "cut"], 4)]
        if "down" in self.kinds:  # so that every vote needs all the others
            plans += [(c.records, ["absence"], 0.3)] * c.faulty
        if "epochs" in self.kinds:
            plans += [(c.records, ["replace"], 5)]
        if "drains" in self.kinds:
            plans += [(c.relays, ["drain"], 5)]
        if "resize" in self.kinds:
            plans += [(c.relays, ["resize"], 2)]
        if "retire" in self.kinds:
            plans += [(c.relays, ["retire"], 4)]
        if "blackout" in self.kinds:
            plans += [(c.records, ["blackout"], 10)]
        if "power" in self.kinds:
            plans += [(c.records, ["power"], 1)] * c.faulty + [(c.relays, ["power"], 0.7)] * 2
        if "mains" in self.kinds:
            plans += [(c.records, ["mains"], 6)]
        once = [getattr(self, kind) for kind in ("churn", "third", "region", "homes", "shrink", "rolling") if kind in self.kinds]
        return [threading.Thread(target=self.loop, args=plan) for plan in plans] + [threading.Thread(target=job) for job in once]

    def loop(self, nodes, faults, rest):
        while not self.stop.wait(random.expovariate(1 / (self.rest * rest))):
            node, fault = random.choice(nodes), random.choice(faults)
            self.strike(node, fault, random.choice([0.3, 1, 2, 4, 8, 14]))

    def strike(self, node, fault, length):
        if node.busy.acquire(blocking=False) and node in self.c.nodes:
            began = time.time()
            try:
                if getattr(self, fault)(node, length) is not False:
                    self.c.history.log("fault", fault=fault, node=node.name, t0=began, t1=time.time())
            finally:
                node.busy.release()

    def kill(self, node, length, how=signal.SIGKILL):
        node.stop(how)
        self.stop.wait(length)
        node.start()

    def absence(self, node, length):
        self.kill(node, 15 + length)

    def term(self, node, length):
        self.kill(node, length, signal.SIGTERM)

    def pause(self, node, length):
        node.process.send_signal(signal.SIGSTOP)
        self.stop.wait(length)
        node.process.send_signal(signal.SIGCONT)

    def blink(self, node, _):
        self.pause(node, random.choice([0.02, 0.05, 0.15, 0.4]))

    def blocked(self, elements, length):
        nft("".join(f"add element inet rig {e}\n" for e in elements))
        self.stop.wait(length)
        nft("".join(f"delete element inet rig {e}\n" for e in elements))

    def cut(self, node, length):
        self.blocked([f"groups {{ {node.gid} }}", f"ports {{ {node.port} }}"], length)

    def links(self, node, length):
        """Some callers can't reach node, while it reaches all."""
        callers = [n.gid for n in self.c.nodes if n is not node] + list(range(CLIENT_GID, CLIENT_GID + 4))
        self.blocked([f"links {{ {gid} . {node.port} }}" for gid in random.sample(callers, len(callers) // 2)], length)

    def blackout(self, node, length):
        """Kills most record nodes, most relays, or both, at once. They return in any order."""
        began = time.time()
        others = [n for n in random.choice([self.c.records, self.c.relays, self.c.nodes]) if n.busy.acquire(blocking=False)]
        for other in [node] + others:
            other.stop()
        self.stop.wait(length)
        for other in random.sample([node] + others, len(others) + 1):
            time.sleep(random.uniform(0, 0.3))
            other.start()
            if other is not node:
                self.c.history.log("fault", fault="kill", node=other.name, t0=began + 1, t1=time.time())
                other.busy.release()

    def power(self, node, length):
        self.cut_power([node], length)

    def mains(self, node, length):
        """Cuts the power of all record nodes, all relays, or both, in one moment."""
        began = time.time()
        others = [n for n in random.choice([self.c.records, self.c.relays, self.c.nodes, self.c.nodes]) if n.busy.acquire(blocking=False)]
        self.cut_power([node] + others, min(length, 2))
        for other in others:
            self.c.history.log("fault", fault="power", node=other.name, t0=began, t1=time.time())
            other.busy.release()

    def cut_power(self, nodes, length):
        with self.c.sampling:  # no sample sees a disk that is not mounted
            self.c.sample()
            began = time.time()
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            for node in nodes:
                node.disk.cut()
            for node in nodes:
                node.stop()
            together(*[node.disk.restore for node in nodes])
            self.c.sample()
            self.c.history.log("power cut", nodes=[n.name for n in nodes], t0=began, sampled=time.time())
        self.stop.wait(length)
        for node in random.sample(nodes, len(nodes)):
            node.start()

    def homes(self):
        """Cuts the power of a user's computer, mostly of one that runs a command."""
        while not self.stop.wait(random.expovariate(3 / self.rest)):
            random.choice([m for m in self.c.shared if m.running and random.random() < 0.7] or self.c.shared).cut()

    def vanish(self, nodes, how):
        """Relays leave for good, with no drain."""
        began = time.time()
        with self.c.sampling:
            self.c.sample()
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            for node in nodes:
                node.stop()
                self.c.relays.remove(node)
                self.c.nodes.remove(node)
                self.c.gone.append(node)
            self.c.sample()
            for node in nodes:
                self.c.history.log("fault", fault=how, node=node.name, t0=began, t1=time.time())
        for node in nodes:
            shutil.rmtree(node.dir + "/store")

    def churn(self):
        """The share --churn of the relays leave in each scaled hour, and a new volunteer joins for each."""
        o = self.c.options
        while not self.stop.wait(random.uniform(0.5, 1.5) * 3600 / o.scale / (o.churn * o.relays)):
            if (node := random.choice(self.c.relays)).busy.acquire(blocking=False):
                self.vanish([node], "leave")
                threading.Thread(target=lambda node=node: self.settle(self.join(self.c.regions[node.name]))).start()

    def shrink(self):
        """Relays leave one by one, and none joins, until there is room for --floor copies. They are replaced when the faults end."""
        o, left = self.c.options, []
        self.stop.wait(o.seconds * 0.25)
        while not self.stop.wait(max(900 / o.scale, 7)):
            status = subprocess.run([BATON, "network", "status", "--dir", self.c.dir, "--json"], capture_output=True, text=True).stdout
            promised = json.loads(status or "{}").get("room", {}).get("promised", float("inf"))
            if (len(self.c.relays) - 1) * o.capacity * 10**6 >= o.floor / 3 * promised and len(self.c.relays) > o.relays // 2 and (node := random.choice(self.c.relays)).busy.acquire(blocking=False):
                began = time.time()
                self.vanish([node], "leave")
                self.c.history.log("room", left=began, copies=3 * len(self.c.relays) * o.capacity * 10**6 / max(promised, 1))
                left.append(node)
        together(*[lambda node=node: self.settle(self.join(self.c.regions[node.name])) for node in left])

    def rolling(self):
        """Restarts the relays one after another, as an update does."""
        for node in itertools.cycle(list(self.c.relays)):
            if self.stop.wait(1):
                return
            with node.busy:
                began = time.time()
                self.kill(node, 0, random.choice([signal.SIGTERM, signal.SIGKILL]))
                self.c.history.log("fault", fault="restart", node=node.name, t0=began, t1=time.time())

    def third(self, chosen=lambda relays: random.sample(relays, len(relays) // 3)):
        if not self.stop.wait(self.c.options.seconds * random.uniform(0.35, 0.55)):
            self.vanish([node for node in chosen(self.c.relays) if node.busy.acquire()], "vanish")

    def region(self):
        self.third(lambda relays: [r for r in relays if self.c.regions[r.name] == REGIONS[1]])

    def join(self, region, volunteer=None):
        """A new volunteer starts a relay. Its disk is sampled from its first moment."""
        port = next(self.ports)
        folder, addr = f"{self.c.dir}/relay-{port}", f"127.0.0.1:{port}"
        invite = json.loads(self.operator("invite", self.c.records[0], "invite", "--relay", volunteer or f"volunteer-{port}", "--region", region, "--json").stdout)["invite"]
        made = subprocess.run([BATON, "relay", "init", invite, "--dir", folder, "--addr", addr, "--capacity", f"{self.c.options.capacity or 10000}MB", "--uplink", "1Gbit", "--json"], check=True, capture_output=True)
        described = {"name": f"relay-{port}", "role": "relay", "id": json.loads(made.stdout)["id"], "dir": folder, "addr": addr, "command": [BATON, "relay", "run", "--dir", folder]}
        new = Node(described, port, self.c.history)
        with self.c.sampling:
            listed = json.load(open(path := self.c.dir + "/cluster.json"))  # where a liar looks for its callers' keys
            with open(path + ".new", "w") as file:
                json.dump({**listed, "nodes": listed["nodes"] + [described]}, file)
            os.rename(path + ".new", path)
            new.disk = self.c.records[0].disk and Disk(folder, self.c.images)
            self.c.regions[new.name] = region
            self.c.history.log("joined", node=new.name, region=region, beside=volunteer and volunteer.replace("volunteer", "relay"))
            new.busy.acquire()
            new.start()
            self.c.relays.append(new)
            self.c.nodes.append(new)
        return new

    def operator(self, step, node, *args):
        began = time.time()
        done = subprocess.run([BATON, "network", *args, "--dir", self.c.dir, "--timeout", "60s"], capture_output=True, text=True)
        self.c.history.log("operator", step=step, node=node.name, t0=began, rc=done.returncode, err=done.stderr[-600:])
        return done

    def retire(self, node, length):
        """Drains a relay and withdraws it. A new volunteer takes its place."""
        if node.lie:
            return False
        self.operator("undrained", node, "withdraw", node.name.replace("relay", "volunteer"))
        return self.drain(node, length, self.succeed)

    def succeed(self, node):
        self.operator("drained", node, "withdraw", node.name.replace("relay", "volunteer"))
        with self.c.sampling:
            self.c.relays.remove(node)
            self.c.nodes.remove(node)
            self.c.gone.append(node)
        shutil.rmtree(node.dir + "/store")
        self.settle(self.join(self.c.regions[node.name]))

    def settle(self, new):
        """No fault strikes a new relay before it is listed."""
        while not self.stop.wait(1) and new.id not in subprocess.run([BATON, "network", "status", "--dir", self.c.dir, "--json"], capture_output=True, text=True).stdout:
            pass
        new.busy.release()

    def drain(self, node, _, leave=None):
        """Drains a relay, which then leaves, or returns with an empty disk."""
        if node.lie:
            return False
        began = time.time()
        asking = subprocess.Popen([BATON, "relay", "drain", "--dir", node.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until = time.time() + 90
        while node.process.poll() is None and time.time() < until:
            time.sleep(0.05)
        drained = node.process.poll() == 0
        self.c.sample()
        self.c.history.log("drained" if drained else "undrained", node=node.name, t0=began)
        asking.kill()
        asking.wait()
        if drained and leave:
            return leave(node)
        if not drained:
            node.stop()
        subprocess.run([BATON, "relay", "drain", "--cancel", "--dir", node.dir], capture_output=True)
        if drained:
            shutil.rmtree(node.dir + "/store")
            subprocess.run([BATON, "relay", "restore", "--dir", node.dir], check=True, capture_output=True)
        node.start()

    def replace(self, node, _):
        """Replaces a record node by a change of epoch. No disk is lost meanwhile."""
        def baton(*args):
            for _ in range(60):
                done = subprocess.run([BATON, *args], capture_output=True, text=True)
                if done.returncode == 0:
                    return done.stdout
                time.sleep(0.5)
            self.c.history.log("stuck", args=args, err=done.stderr)
        with self.disks:
            port, draft = next(self.ports), self.c.dir + "/next.json"
            folder, addr = f"{self.c.dir}/record-at-{port}", f"127.0.0.1:{port}"
            with open(folder + ".card", "w") as card:
                card.write(baton("record", "init", "--dir", folder, "--addr", addr))
            baton("network", "change", "--dir", self.c.dir, "--remove", node.addr, "--add", folder + ".card")
            new = Node({"name": f"record-{port}", "role": "record", "dir": folder, "addr": addr, "command": [BATON, "record", "run", "--dir", folder]}, port, self.c.history)
            new.start("--network", draft)
            for approver in random.sample(self.c.records, len(self.c.records)):
                subprocess.run([BATON, "record", "approve", "--dir", approver.dir, draft, "--timeout", "20s"], capture_output=True)
                time.sleep(random.uniform(0, 0.5))
            until = time.time() + 60
            while "switch off" not in subprocess.run([BATON, "network", "status", "--dir", self.c.dir], capture_output=True, text=True).stdout:
                if time.time() > until:
                    self.c.history.log("stuck", args=["replace", node.name], err=baton("network", "status", "--dir", self.c.dir))
                    break
                time.sleep(0.5)
            node.stop()
            self.c.nodes[self.c.nodes.index(node)] = self.c.records[self.c.records.index(node)] = new
            self.backups.clear()

    def backup(self, node, _):
        node.stop()
        copy = self.backups[node.name] = node.dir + "/old-store"
        shutil.rmtree(copy, ignore_errors=True)
        subprocess.run(["cp", "-a" if node.role == "record" else "-al", node.dir + "/store", copy], check=True)
        node.start()

    def old(self, node, length):
        return self.lose_disk(node, length, self.backups.pop(node.name)) if node.name in self.backups else self.backup(node, length)

    def empty(self, node, length):
        return self.lose_disk(node, length, None)

    def lose_disk(self, node, length, old):
        if node.role == "record" and not self.disks.acquire(blocking=False):
            return False
        node.stop()
        if node.role == "relay" and not self.c.spared(node):
            node.start()
            return None
        self.c.history.log("wipe", node=node.name)
        os.rename(node.dir + "/store", node.dir + "/wiped")  # a story may be deleting lot files too
        shutil.rmtree(node.dir + "/wiped")
        if old:
            os.rename(old, node.dir + "/store")
        else:
            subprocess.run([BATON if node.lie or self.c.options.clocks else node.command[0], node.role, "restore", "--dir", node.dir], check=True, capture_output=True)
        self.stop.wait(length / 4)
        node.start()
        if node.role == "record":
            node.await_caught_up()
            self.disks.release()
        elif old:  # an old disk with none of the present lots is refused, as documented, and the volunteer follows the hint
            time.sleep(2)
            if node.process.poll() == 5 and "relay restore" in node.log():
                subprocess.run([BATON if node.lie else node.command[0], "relay", "restore", "--dir", node.dir], check=True, capture_output=True)
                node.start()
        return None
