#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing and shortens no term". Alice's deliveries expire in an hour. Deputy Dora's `expire` of each loses its connection.
# Alice removes Dora with a clock that is two hours fast, on a line that is now and then down for a moment. Right: Bob can still receive.
# CONTROL=1: her clock is right. Needs cc and x86-64.
import json, os, random, shutil, signal, socket, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

BATON, CONTROL = os.environ["BATON"], os.environ.get("CONTROL")
work = tempfile.mkdtemp()
net, started = work + "/net", []


def end(code, text):
    for process in started:
        process.kill()
    subprocess.run([BATON, "dev", "down", "--dir", net], capture_output=True)
    shutil.rmtree(work, ignore_errors=True)
    print(text, flush=True)
    os._exit(code)


sys.excepthook = lambda *error: end(2, f"setup failed: {error[1]!r}")
home = lambda user: {**os.environ, "BATON_HOME": f"{net}/users/{user}"}


def baton(user, *args, must=True, quiet=False):
    done = subprocess.run([BATON, *args, "--json", "--timeout", "30s"], env=home(user), capture_output=True, text=True, cwd=work)
    if args[0] != "status" and not quiet:
        print(f"{user}: baton {' '.join(a[:12] for a in args)}: exit {done.returncode}", *[l for l in done.stderr.splitlines() if l.startswith("baton:")], sep="\n    ")
    assert done.returncode == 0 or not must, done.stderr
    return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None


def failing_line(spared, calls):
    """A proxy with a delay of 0.3 s. From the caller's calls-th turn to speak on, it passes data only to the port spared."""
    server, failed = socket.create_server(("127.0.0.1", 0)), threading.Event()
    turn = {"count": 0, "last": 0}

    def carry(source, sink, port):
        try:
            while data := source.recv(1 << 16):
                if port:
                    turn["count"] += time.time() - turn["last"] > 0.2
                    turn["last"] = time.time()
                    if turn["count"] >= calls:
                        failed.set()
                    if not failed.is_set() or port == spared:
                        sink.sendall(data)
                else:
                    time.sleep(0.3)
                    try:
                        data += source.recv(1 << 20, socket.MSG_DONTWAIT)
                    except BlockingIOError:
                        pass
                    if not failed.is_set():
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
    return f"http://127.0.0.1:{server.getsockname()[1]}", failed


SKEW = r"""// skew SECONDS PROGRAM [ARG...] runs an unchanged program with a wrong date (x86-64 Linux).
// skew -p PID SECONDS steps the date of a program that was started so.
// Go reads the time through the vDSO, where faketime has no effect. So this points that one process's private copy of
// the vDSO's clock_gettime at a stub that adds an offset to CLOCK_REALTIME. The machine's clock and files' times stay true.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static void need(int ok, const char *what) { if (!ok) { perror(what); _exit(98); } }

static void patch(int pid, long seconds, int first) {
	char path[64], line[512];
	unsigned long start = 0, end = 0;
	sprintf(path, "/proc/%d/maps", pid);
	FILE *maps = fopen(path, "r");
	need(maps != NULL, path);
	while (fgets(line, sizeof line, maps)) if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &start, &end);
	sprintf(path, "/proc/%d/mem", pid);
	int mem = open(path, O_RDWR);
	need(mem >= 0 && pwrite(mem, &seconds, 8, end - 32) == 8, "skew: offset");
	if (!first) return;
	// mov eax,228; syscall; test edi,edi; jnz out; mov rcx,[offset]; add [rsi],rcx; out: ret
	unsigned char stub[] = {0xb8,228,0,0,0, 0x0f,0x05, 0x85,0xff, 0x75,10, 0x48,0x8b,0x0d,14,0,0,0, 0x48,0x01,0x0e, 0xc3}, jump[5] = {0xe9};
	unsigned long entry = start + ((unsigned long)dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime") - getauxval(AT_SYSINFO_EHDR));
	int distance = end - 64 - (entry + 5);
	memcpy(jump + 1, &distance, 4);
	need(pwrite(mem, stub, sizeof stub, end - 64) == sizeof stub && pwrite(mem, jump, 5, entry) == 5, "skew: stub");
}

int main(int n, char **arg) {
	if (n == 4 && !strcmp(arg[1], "-p")) return patch(atoi(arg[2]), atol(arg[3]), 0), 0;
	int me = getpid(), ready[2], status;
	char c;
	need(n > 2 && !pipe2(ready, O_CLOEXEC), "usage");
	if (!fork()) {
		if (fork()) _exit(0);
		need(!ptrace(PTRACE_SEIZE, me, 0, PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL), "skew: ptrace");
		need(write(ready[1], "", 1) == 1, "skew");
		while (waitpid(me, &status, 0) == me && WIFSTOPPED(status)) {
			if (status >> 16 == PTRACE_EVENT_EXEC) { patch(me, atol(arg[1]), 1); ptrace(PTRACE_DETACH, me, 0, 0); break; }
			ptrace(PTRACE_CONT, me, 0, status >> 16 ? 0 : WSTOPSIG(status));
		}
		_exit(0);
	}
	close(ready[1]);
	wait(NULL);
	need(read(ready[0], &c, 1) == 1, "skew: no tracer");
	execvp(arg[2], arg + 2);
	need(0, arg[2]);
}
"""
subprocess.run(["cc", "-O", "-x", "c", "-o", work + "/skew", "-"], input=SKEW, text=True, check=True)


def flaky_line():
    """A proxy that, at one in 40 of the caller's writes, closes all its connections, and takes none for 0.3 s."""
    server, ends, down = socket.create_server(("127.0.0.1", 0)), [], [0]

    def carry(source, sink, outward):
        try:
            while data := source.recv(1 << 16):
                if outward and random.random() < 1 / 40:
                    down[0] = time.time() + 0.3
                    while ends:
                        close(ends.pop())
                sink.sendall(data)
        except (OSError, IndexError):
            pass
        close(sink)

    def close(end):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while True:
            near, _ = server.accept()
            try:
                if not (request := near.recv(4096)) or time.time() < down[0]:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", int(request.split()[1].split(b":")[1])))
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            except OSError:
                near.close()
                continue
            ends.extend([near, far])
            for args in (near, far, True), (far, near, False):
                threading.Thread(target=carry, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return {"HTTPS_PROXY": f"http://127.0.0.1:{server.getsockname()[1]}", "NO_PROXY": "", "no_proxy": ""}


subprocess.run([BATON, "dev", "up", "--dir", net, "--relays", "4", "--users", "alice,bob,dora"], check=True, capture_output=True)
baton("alice", "deputy", "add", "dora")


def prepare(n, calls):
    """Sends a delivery, and returns its id unless Dora's change got through."""
    with open(f"{work}/film{n}", "w") as film:
        film.write(f"film {n}")
    id = baton("alice", "send", f"film{n}", "--to", "bob", "--expires", "1h", quiet=True)["delivery"]
    proxy, failed = failing_line(None, calls)
    started.append(dora := subprocess.Popen([BATON, "expire", id, "--expires", "30d"], env={**home("dora"), "HTTPS_PROXY": proxy, "NO_PROXY": "", "no_proxy": ""}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    failed.wait(6)
    dora.terminate()
    dora.wait()
    return baton("alice", "status", id)["expires_seconds"] == 3600 and id


moments = [3, 4, 5, 6] * 10  # one delivery for each moment at which her line may fail
ids = {n: id for n, id in enumerate(ThreadPoolExecutor(8).map(prepare, range(len(moments)), moments)) if id}
assert ids
removal = subprocess.run([work + "/skew", "0" if CONTROL else "7200", BATON, "deputy", "remove", "dora", "--timeout", "60s"], env=home("alice") | flaky_line(), capture_output=True, text=True)
print(f"deputy remove exits {removal.returncode}, and has overruled {removal.stderr.count('now overruled')} changes; it says of the clock:", [line for line in removal.stderr.splitlines() if "clock" in line][:1])
assert "now overruled" in removal.stderr or any(baton("alice", "status", id)["expires_seconds"] > 3600 for id in ids.values()), removal.stderr
time.sleep(15)
for id in ids.values():
    if (status := baton("alice", "status", id))["expires_seconds"] < 3000:
        print(f"{id[:12]}: expires_seconds {status['expires_seconds']}, {status['state']}, released: {status['released']}")
        if not baton("bob", "receive", id, "--out", "in", must=False):
            end(1, "removing the deputy deleted a delivery that had almost an hour left")
end(0, "every delivery keeps its term")
