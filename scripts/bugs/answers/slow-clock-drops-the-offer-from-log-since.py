#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing". Alice's computer is a day slow. She sends, and at once runs `log --since 12h` on it.
# Right: it has every line of the whole log, as in the last release, or warns. CONTROL=1: the clock is right. Needs cc, on x86-64.
import json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time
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


sys.excepthook = lambda *error: end(2, f"setup failed in line {error[2].tb_lineno}: {error[1]!r}")
home = lambda user: {**os.environ, "BATON_HOME": f"{net}/users/{user}"}


def up(*args):
    subprocess.run([BATON, "dev", "up", "--dir", net, *args], check=True, capture_output=True)
    return json.load(open(net + "/cluster.json"))["nodes"]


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


SKEW_C = r'''
// skew SECONDS PROGRAM [ARG...] runs an unchanged program with a wrong date (x86-64 Linux).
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
'''
subprocess.run(["cc", "-O", "-x", "c", "-o", work + "/skew", "-"], input=SKEW_C, text=True, check=True)
wrong_clock = lambda seconds: [work + "/skew", str(0 if CONTROL else seconds)]

up("--relays", "3")
slow = wrong_clock(-86400)
send("film", "--to", "bob", through=slow)
whole, recent = baton("alice", "log", through=slow), baton("alice", "log", "--since", "12h", through=slow)
missing = [line["event"] for line in whole.lines if line not in recent.lines]
if missing and not recent.stderr:
    end(1, f"--since 12h silently leaves out what happened a second ago: {missing}")
end(0, "the log of the last 12 hours is whole")
