#!/usr/bin/env python3
# A mistaken `cancel` is interrupted when its write has reached one record node, which then restarts. `status` shows the delivery in custody. To be sure, the sender runs
# `expire --expires 30d` and the send again: both exit 0, and the send says "safe". The node returns, and the data is deleted. A15 for a cancel, for which the other nodes hold open votes.
# C15 (a handoff or new term that succeeds never concerns data that is being deleted), BR1. Right: those commands fail or make a new delivery, or the data stays. CONTROL=1: no cancel.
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

node = None
try:
    if sp.run([B, 'dev', 'up', '--dir', W + '/net', '--relays', '4'], capture_output=True).returncode: sys.exit(2)
    first = json.load(open(W + '/net/cluster.json'))['nodes'][0]
    send = lambda i: ['send', f'{W}/f{i}', '--to', 'bob']
    for i in range(12): open(f'{W}/f{i}', 'wb').write(os.urandom(50000))
    ids = [alice(*send(i))['delivery'] for i in range(12)]
    cuts = [] if CONTROL else [Link(first['addr'], 3 + i % 2) for i in range(12)]  # one of these rounds is the write
    cancels = [link.start('cancel', d) for link, d in zip(cuts, ids)]
    until = time.time() + 15
    while time.time() < until and sum(link.round <= link.rounds for link in cuts) > 3: time.sleep(.02)
    time.sleep(.15)
    os.kill(first['pid'], signal.SIGKILL)
    for c in cancels: c.send_signal(signal.SIGINT)
    print('the cancels exit', [c.wait() for c in cancels])
    safe = []
    for i, d in enumerate(ids):
        if alice('status', d)['state'] != 'in_custody': continue
        term, again = run('alice', 'expire', d, '--expires', '30d'), run('alice', *send(i))
        if again.returncode == 0:
            told = json.loads(again.stdout); safe.append(told['delivery']); print(d[:12], 'expire exits', term.returncode, '- send exits 0, safe:', told['safe'], again.stderr.count('cancel'), 'words of a cancel')
    node = sp.Popen(first['command'], stdout=sp.DEVNULL, stderr=sp.DEVNULL); time.sleep(25)
    gone = [(d, p) for d in safe if (p := run('bob', 'receive', d, '--out', f'{W}/{d}')).returncode]
    for d, p in gone: print('Bob: exit', p.returncode, p.stderr.strip().splitlines()[-2], '- released:', alice('status', d)['released'])
    if gone: print(f'FAULT: {len(gone)} deliveries that a send had just called safe were deleted by the earlier, interrupted cancel'); sys.exit(1)
    if not CONTROL and safe and all(d in ids for d in safe): print('the race was missed: no cancel was on that node alone'); sys.exit(2)
    print(f'ok: Bob has all {len(safe)} that were called safe')
finally:
    if node: node.kill()
    sp.run([B, 'dev', 'down', '--dir', W + '/net'], capture_output=True); shutil.rmtree(W, ignore_errors=True)
