#!/usr/bin/env python3
# A send with `--expires 25s` is handed off. Alice runs it again with a longer term, but her link drops and she presses Ctrl-C. Later she runs `expire --expires 30d`, which exits 0.
# The first command is then run once more, as a script would. It exits 0 with no warning, and puts its 25 s back: the data is deleted before Bob comes.
# S10: "A rerun leaves revoke, expire and widen in force". Right: the 30 days stand. CONTROL=1: no interrupted run.
import json, os, select, shutil, signal, socket, subprocess as sp, sys, tempfile, threading, time
B, W, CONTROL = os.environ['BATON'], tempfile.mkdtemp(), os.environ.get('CONTROL') == '1'
def run(user, *a):
    return sp.run([B, *a, '--json', '--timeout', '30s'], env=dict(os.environ, BATON_HOME=f'{W}/net/users/{user}'), capture_output=True, text=True)
def alice(*a):
    p = run('alice', *a)
    if p.returncode: print(a, p.returncode, p.stderr); sys.exit(2)
    return json.loads(p.stdout.splitlines()[-1])

class Link:
    """The sender's link, as a CONNECT proxy. It goes dead after some rounds of requests, and for one node a round later."""
    def __init__(self, lucky, rounds):
        self.lucky, self.rounds, self.round, self.last, self.lock = lucky, rounds, 0, 0, threading.Lock()
        self.server = socket.create_server(('127.0.0.1', 0))
        threading.Thread(target=self.accept, daemon=True).start()
    def accept(self):
        while True: threading.Thread(target=self.serve, args=(self.server.accept()[0],), daemon=True).start()
    def serve(self, c):
        try:
            to = c.recv(4096).split()[1].decode(); host, port = to.split(':')
            if host != '127.0.0.1': return
            s = socket.create_connection((host, int(port))); c.sendall(b'HTTP/1.1 200 OK\r\n\r\n')
            while True:
                for r in select.select([c, s], [], [])[0]:
                    data = r.recv(65536)
                    if not data: return
                    if r is s: time.sleep(.2); c.sendall(data); continue  # a far link, so that rounds stand apart
                    with self.lock:
                        self.round, self.last = self.round + (time.time() - self.last > .15), time.time()
                    if self.round <= self.rounds or to == self.lucky and self.round == self.rounds + 1: s.sendall(data)
        except (OSError, IndexError): pass
    def start(self, *a):
        env = dict(os.environ, BATON_HOME=W + '/net/users/alice', HTTPS_PROXY='http://127.0.0.1:%d' % self.server.getsockname()[1], NO_PROXY='', no_proxy='')
        return sp.Popen([B, *a], env=env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)

try:
    if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '4'], capture_output=True).returncode: sys.exit(2)
    send = lambda i, term='25s': ['send', f'{W}/f{i}', '--to', 'bob', '--expires', term]
    for i in range(6): open(f'{W}/f{i}', 'wb').write(os.urandom(50000))
    ids = [alice(*send(i))['delivery'] for i in range(6)]
    runs = [] if CONTROL else [Link(None, 2 + i).start(*send(i, '7d')) for i in range(6)]  # the link drops a round later for each
    time.sleep(5)
    for r in runs: r.send_signal(signal.SIGINT)
    print('the interrupted runs exit', [r.wait() for r in runs])
    promised = [alice('expire', d, '--expires', '30d')['expires'] for d in ids]
    for i in range(6):
        p = run('alice', *send(i)); print('the rerun exits', p.returncode, [line for line in p.stderr.splitlines() if 'warning' in line])
    undone = [d for d, until in zip(ids, promised) if alice('status', d)['expires'][:10] < until[:10]]
    if not undone: print('ok: all terms of 30 days stand'); sys.exit(0)
    time.sleep(30); p = run('bob', 'receive', undone[0], '--out', W + '/in'); print('Bob: exit', p.returncode, p.stderr.strip().splitlines()[-2])
    print(f'FAULT: a rerun undid {len(undone)} of 6 terms that `expire` had confirmed'); sys.exit(1)
finally:
    sp.run([B, 'dev', 'down', '--dir', W + '/net'], capture_output=True); shutil.rmtree(W, ignore_errors=True)
