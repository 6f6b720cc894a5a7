"""What the Python scripts share. Each begins with `from prelude import *`, and so in an empty folder, `work`.
prelude.sh has the rules, which hold here too. An exception is a failed setup. promises/lib has networks of several hosts."""
import base64, json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback, urllib.request
from concurrent.futures import ThreadPoolExecutor

BATON, CONTROL = os.environ["BATON"], os.environ.get("CONTROL")
ENV = dict(os.environ)
work = tempfile.mkdtemp()
net, started = work + "/net", []
os.chdir(work)


def end(code, text):
    print(text, flush=True)
    os._exit(code)


def crashed(*error):
    traceback.print_exception(*error)
    end(2, f"setup failed in line {error[2].tb_lineno}: {error[1]!r}")


sys.excepthook = crashed


def within(seconds, test):
    """Returns the result of test as soon as that is true, or else after so many seconds."""
    limit = time.time() + seconds
    while not (result := test()) and time.time() < limit:
        time.sleep(0.1)
    return result


def up(*args, program=BATON):
    subprocess.run([program, "dev", "up", "--dir", net, *args], check=True, capture_output=True)
    return json.load(open(net + "/cluster.json"))["nodes"]


def stop(node, sig=signal.SIGTERM):
    """Ends a node of `up`, and waits until every thread has let go of its ports and locks."""
    os.kill(node["pid"], sig)
    assert within(300, lambda: subprocess.run(f"grep -qs '^State:.[^ZX]' /proc/{node['pid']}/task/*/status", shell=True).returncode)


def home(user):
    return {**ENV, "BATON_HOME": f"{net}/users/{user}"}


def run(user, *args, **env):
    return subprocess.run([BATON, *args], env=home(user) | env, input="", capture_output=True, text=True)


def must(*args):
    done = run(*args)
    return done.stdout if done.returncode == 0 else end(2, "setup failed: " + done.stderr)


def start(user, *args):
    """Starts a command, with its output in the file `log`."""
    started.append(subprocess.Popen([BATON, *args], env=home(user), stdin=subprocess.DEVNULL, stdout=open("log", "a"), stderr=subprocess.STDOUT))
    return started[-1]


def baton(user, *args, must=True, env={}, through=[]):
    """Runs a command. The result's `lines` are its JSON objects, and `last` is the last of them."""
    done = subprocess.run([*through, BATON, *args, "--json"] + ["--timeout", "30s"] * ("--timeout" not in args), env=home(user) | env, capture_output=True, text=True, cwd=work)
    assert done.returncode == 0 or not must, done.stderr
    done.lines = [json.loads(line) for line in done.stdout.splitlines()]
    done.last = done.lines[-1] if done.lines else None
    return done


def send(name, *args, **more):
    with open(f"{work}/{name}", "w") as film:
        film.write(name)
    return baton("alice", "send", name, *args, **more).last["delivery"]


def wrong_clock(seconds):
    """Returns the words that go before a command to give it a wrong date. Needs cc, on x86-64."""
    if not os.path.exists(work + "/skew"):
        subprocess.run(["cc", "-O", "-o", work + "/skew", os.environ["BUGS"] + "/skew.c"], check=True)
    return [work + "/skew", str(0 if CONTROL else seconds)]


def serve(session):
    """Calls session for each connection to the port that it returns."""
    server = socket.create_server(("127.0.0.1", 0))
    def one(conn):
        with conn:
            try: session(conn)
            except OSError: pass
    def loop():
        while True: threading.Thread(target=one, args=[server.accept()[0]], daemon=True).start()
    threading.Thread(target=loop, daemon=True).start()
    return server.getsockname()[1]


def bad_line(calls, spared=()):
    """A proxy with a delay of 0.3 s. From the caller's calls-th turn to speak on, it stalls, except towards the ports spared.
    Returns the caller's environment, an event for the stall, and an event that ends the stall."""
    server, stalled, mended = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
    turn = {"count": 0, "last": 0}

    def carry(source, sink, port):
        try:
            while data := source.recv(1 << 16):
                if port:
                    turn["count"] += time.time() - turn["last"] > 0.2
                    turn["last"] = time.time()
                    if turn["count"] >= calls:
                        stalled.set()
                else:
                    time.sleep(0.3)
                    try:
                        data += source.recv(1 << 20, socket.MSG_DONTWAIT)
                    except BlockingIOError:
                        pass
                if stalled.is_set() and port not in spared:
                    mended.wait()
                sink.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            near, _ = server.accept()
            if not (request := near.recv(4096)):
                continue
            port = int(request.split()[1].split(b":")[1])
            far = socket.create_connection(("127.0.0.1", port))
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for args in (near, far, port), (far, near, None):
                threading.Thread(target=carry, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return {"HTTPS_PROXY": f"http://127.0.0.1:{server.getsockname()[1]}", "NO_PROXY": "", "no_proxy": ""}, stalled, mended


class Page:
    """Drives a user's `baton ui` through the calls that its page makes."""

    def __init__(self, user, program=BATON):
        self.ui = subprocess.Popen([program, "ui", "--json"], env=home(user), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.base, key = json.loads(self.ui.stdout.readline())["url"].split("#key=")
        self.token = ""
        self.token = self.api("session", {"key": key})["token"]

    def api(self, path, body=None):
        data = None if body is None else json.dumps(body).encode()
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(self.base + "api/" + path, data, {"Authorization": "Bearer " + self.token}), timeout=30))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def row(self, number):
        return next((row for row in self.api("transfers")["transfers"] if row["number"] == number), None)

    def until(self, number, good):
        """Returns a row once it is good, or None once it is gone."""
        assert within(120, lambda: (row := self.row(number)) is None or good(row)), self.row(number)
        return self.row(number)

    def over(self, number):
        return self.until(number, lambda row: row["state"] not in ("running", "queued"))

    def stop(self, number):
        self.api(f"transfers/{number}/stop", {})
        return self.over(number)
