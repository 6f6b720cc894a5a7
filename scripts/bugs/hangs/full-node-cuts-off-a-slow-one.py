#!/usr/bin/env python3
# One record node's disk is full: it answers reads and refuses writes. Another's answers take 3.5 s. The other three are sound, so a quorum works.
# Each round takes the full node for one that "is back" and leaves the slow one behind after 3 s, at every try. `status`, `expire` and `receive` never succeed (U5).
# Right: they exit 0, as they do if that node is dead and not just full (CONTROL=1). It mounts a tmpfs, and needs root.
import json, os, queue, shutil, signal, socket, subprocess as sp, sys, tempfile, threading, time
B, W, CONTROL, DELAY = os.environ['BATON'], tempfile.mkdtemp(), os.environ.get('CONTROL') == '1', float(os.environ.get('DELAY', 3.5))
def run(user, *a, **env):
    began = time.time()
    p = sp.run([B, *a], env=dict(os.environ, BATON_HOME=f'{W}/net/users/{user}', **env), capture_output=True, text=True); p.took = time.time() - began
    return p
def spawn(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def pipe(a, b, delay):
    q = queue.Queue()
    def out():
        try:
            while (item := q.get())[1]: time.sleep(max(0, item[0] - time.time())); b.sendall(item[1])
            b.shutdown(socket.SHUT_WR)
        except OSError: pass
    spawn(out)
    try:
        while data := a.recv(65536): q.put((time.time() + delay, data))
    except OSError: pass
    q.put((0, b''))
def serve(c):
    try:
        to = c.recv(4096).split()[1].decode(); host, port = to.split(':')
        if host != '127.0.0.1': return c.close()
        s = socket.create_connection((host, int(port))); c.sendall(b'HTTP/1.1 200 OK\r\n\r\n')
    except (OSError, IndexError): return c.close()
    spawn(pipe, c, s, 0); pipe(s, c, DELAY if to == slow['addr'] else 0)
def accept():
    while True: spawn(serve, server.accept()[0])
node = None
try:
    if run('', 'dev', 'up', '--dir', W + '/net', '--relays', '3').returncode: sys.exit(2)
    full, slow = json.load(open(W + '/net/cluster.json'))['nodes'][:2]
    os.kill(full['pid'], signal.SIGTERM)
    while os.path.exists(f'/proc/{full["pid"]}/exe'): time.sleep(.1)
    os.mkdir(W + '/disk'); time.sleep(.5)
    if sp.run(f'mount -t tmpfs -o size=40m disk {W}/disk && cp -a {W}/net/{full["name"]} {W}/disk/', shell=True).returncode: sys.exit(2)
    node = sp.Popen([B, 'record', 'run', '--dir', f'{W}/disk/{full["name"]}'], stderr=open(W + '/log', 'w'))
    while 'caught up' not in open(W + '/log').read(): time.sleep(.1)
    sp.run(f'cat /dev/zero > {W}/disk/fill', shell=True, stderr=sp.DEVNULL)
    ids = []
    for i in range(6):  # the first ones use up the store's free pages
        open(f'{W}/f{i}', 'wb').write(os.urandom(50000))
        p = run('alice', 'send', f'{W}/f{i}', '--to', 'bob', '--json', '--timeout', '60s')
        if p.returncode: print(p.stderr); sys.exit(2)
        ids.append(json.loads(p.stdout.splitlines()[-1])['delivery'])
    if CONTROL: node.kill()
    server = socket.create_server(('127.0.0.1', 0)); spawn(accept); codes = []
    def attempt(user, *a):
        p = run(user, *a, HTTPS_PROXY='http://127.0.0.1:%d' % server.getsockname()[1], NO_PROXY='', no_proxy=''); codes.append(p.returncode)
        print(f'{a[0]} exits {p.returncode} after {p.took:.0f} s', *[l[:330] for l in p.stderr.splitlines() if l.startswith('baton:')], flush=True)
    for t in [spawn(attempt, 'alice', 'status', ids[-1], '--timeout', '60s'), spawn(attempt, 'alice', 'expire', ids[-2], '--expires', '30d', '--timeout', '60s'),
              spawn(attempt, 'bob', 'receive', ids[-3], '--out', W + '/out', '--timeout', '60s')]: t.join()
    if any(codes): print('FAULT: four record nodes work, and the commands never get their quorum'); sys.exit(1)
finally:
    if node: node.kill(); node.wait()
    sp.run(['umount', '-l', W + '/disk']); sp.run([B, 'dev', 'down', '--dir', W + '/net'], capture_output=True); shutil.rmtree(W, ignore_errors=True)
